package dev.freezeframe.workflow;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a workflow file. It caches lookups, since many tasks share their sources.
 * Thread-safe.
 */
final class SourceDirectory {
  private final Path directory;
  private final Map<String, List<String>> outputsByAncestor = new HashMap<>();
  private final Map<String, List<String>> existingOutputsByAncestor = new ConcurrentHashMap<>();
  private final Map<String, Boolean> existenceByPath = new ConcurrentHashMap<>();
  private final Map<String, Optional<Path>> linkTargets = new ConcurrentHashMap<>();
  private @Nullable List<String> children;

  SourceDirectory(Path directory, Set<String> outputs) {
    this.directory = directory;
    for (String output : outputs) {
      String ancestor = output;
      while (!ancestor.equals(WorkflowPaths.ROOT)) {
        ancestor = WorkflowPaths.getParent(ancestor);
        outputsByAncestor.computeIfAbsent(ancestor, _ -> new ArrayList<>()).add(output);
      }
    }
  }

  /** A symbolic link exists even if its target does not. */
  boolean containsPath(String path) {
    return existenceByPath.computeIfAbsent(
        path, _ -> Files.exists(directory.resolve(path), LinkOption.NOFOLLOW_LINKS));
  }

  Optional<Path> findLinkTarget(String path) {
    return linkTargets.computeIfAbsent(
        path,
        _ -> {
          Path file = directory.resolve(path);
          try {
            return Files.isSymbolicLink(file)
                ? Optional.of(Files.readSymbolicLink(file))
                : Optional.empty();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Returns the declared outputs inside {@code path}. */
  List<String> listOutputs(String path) {
    return outputsByAncestor.getOrDefault(path, List.of());
  }

  /** Returns the declared outputs inside {@code path} that also exist on disk. */
  List<String> listExistingOutputs(String path) {
    List<String> outputs = listOutputs(path);
    return outputs.isEmpty()
        ? outputs
        : existingOutputsByAncestor.computeIfAbsent(
            path, _ -> outputs.stream().filter(this::containsPath).toList());
  }

  synchronized List<String> listChildren() {
    if (children == null) {
      try (Stream<Path> entries = Files.list(directory)) {
        children = entries.map(entry -> entry.getFileName().toString()).sorted().toList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return children;
  }
}
