package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.linux.LandlockRuleset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps tasks without namespaces from reading the hidden paths.
 *
 * <p>Landlock has no rule that denies, so each other entry of a hidden path's ancestors is
 * permitted. A file that a task created directly in such an ancestor would be unreadable. A path is
 * therefore protected only if the worker's user can write to none of them.
 */
final class ReadRestriction {
  /** A restricted task cannot use the worker's descriptors to shorten the address of its socket. */
  private static final int MAX_DATA_DIRECTORY_BYTES = 70;

  private final LauncherOptions.HiddenPaths hiddenPaths;

  private ReadRestriction(LauncherOptions.HiddenPaths hiddenPaths) {
    this.hiddenPaths = hiddenPaths;
  }

  /** Returns nothing if no path can be protected. */
  static Optional<ReadRestriction> tryCreate(LauncherOptions options) throws IOException {
    var restriction = new ReadRestriction(options.hiddenPaths());
    String dataDirectory = options.dataDirectory().toRealPath().toString();
    return LandlockRuleset.isSupported()
            && dataDirectory.getBytes(UTF_8).length <= MAX_DATA_DIRECTORY_BYTES
            && !restriction.listProtectedPaths().isEmpty()
        ? Optional.of(restriction)
        : Optional.empty();
  }

  /** Returns real paths, none of which is below another. */
  List<Path> listProtectedPaths() throws IOException {
    Set<Path> paths = new HashSet<>();
    for (Path path : hiddenPaths.listPaths()) {
      try {
        paths.add(path.toRealPath());
      } catch (NoSuchFileException _) {
        // The join token can be deleted at any time.
      }
    }
    return paths.stream()
        .filter(
            path ->
                listAncestors(path)
                    .allMatch(
                        ancestor ->
                            !paths.contains(ancestor)
                                && !Files.isWritable(ancestor)
                                && Files.isReadable(ancestor)))
        .sorted()
        .toList();
  }

  LandlockRuleset createRuleset(SandboxSpecification specification) throws IOException {
    List<Path> protectedPaths = listProtectedPaths();
    Set<Path> ancestors =
        protectedPaths.stream().flatMap(ReadRestriction::listAncestors).collect(Collectors.toSet());
    var ruleset = new LandlockRuleset();
    try {
      if (ancestors.isEmpty()) {
        ruleset.permitPath(Path.of("/"));
      }
      for (Path ancestor : ancestors) {
        for (Path child : LocalFiles.listChildren(ancestor)) {
          if (!ancestors.contains(child) && !protectedPaths.contains(child)) {
            ruleset.permitPath(child);
          }
        }
      }
      ruleset.permitPath(specification.hostWorkingDirectory());
      for (ExposedDirectory directory : specification.exposedDirectories()) {
        ruleset.permitPath(directory.hostDirectory());
      }
      return ruleset;
    } catch (IOException | RuntimeException e) {
      ruleset.close();
      throw e;
    }
  }

  private static Stream<Path> listAncestors(Path path) {
    return Stream.iterate(path.getParent(), Objects::nonNull, Path::getParent);
  }
}
