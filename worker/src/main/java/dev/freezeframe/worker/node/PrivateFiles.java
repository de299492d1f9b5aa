package dev.freezeframe.worker.node;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.worker.sandbox.LauncherOptions;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What tasks must not read: the worker's own directory and join token, and beside that directory
 * other nodes, a cluster's credentials, and the names that match {@code siblingMatcher}.
 */
record PrivateFiles(
    Path nodeDirectory, Optional<PathMatcher> siblingMatcher, Optional<Path> joinTokenFile)
    implements LauncherOptions.HiddenPaths {
  private static final String JOIN_TOKEN_NAME = "join-token";
  private static final Set<String> CREDENTIAL_NAMES = Set.of(JOIN_TOKEN_NAME, "client.json");

  static PrivateFiles create(
      Path nodeDirectory, Optional<String> siblingGlob, Optional<Path> joinTokenFile) {
    return new PrivateFiles(
        nodeDirectory,
        siblingGlob.map(glob -> nodeDirectory.getFileSystem().getPathMatcher("glob:" + glob)),
        joinTokenFile);
  }

  @Override
  public List<Path> listPaths() throws IOException {
    return Stream.concat(
            listPrivateDirectoryEntries().stream(),
            joinTokenFile.filter(Files::isRegularFile).stream())
        .toList();
  }

  private List<Path> listPrivateDirectoryEntries() throws IOException {
    Path directory = nodeDirectory.toRealPath();
    Path parent = directory.getParent();
    if (parent == null) {
      return List.of(directory);
    }
    List<Path> entries;
    try {
      entries = LocalFiles.listChildren(parent);
    } catch (AccessDeniedException _) {
      // Tasks cannot list it either.
      return List.of(directory);
    }
    List<Path> privateEntries =
        entries.stream().filter(entry -> entry.equals(directory) || isPrivate(entry)).toList();
    // Each path costs a mount in each sandbox, so one covers all unless the user has files there.
    return siblingMatcher.isPresent() && privateEntries.size() == entries.size()
        ? List.of(parent)
        : privateEntries;
  }

  private boolean isPrivate(Path entry) {
    Path name = entry.getFileName();
    if (siblingMatcher.filter(matcher -> matcher.matches(name)).isPresent()) {
      return true;
    }
    if (CREDENTIAL_NAMES.contains(name.toString())) {
      return Files.isRegularFile(entry);
    }
    var sibling = new NodeDirectory(entry);
    return Files.exists(sibling.getAuthorityCertificateFile())
        && (Files.exists(sibling.getKeyFile()) || Files.exists(entry.resolve(JOIN_TOKEN_NAME)));
  }
}
