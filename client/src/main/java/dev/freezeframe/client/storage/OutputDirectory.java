package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.client.storage.DownloadRecord.Output;
import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves staged outputs into an output directory. Everything old leaves before anything new arrives,
 * so an interruption can leave outputs missing but never mixed. Not thread-safe.
 */
final class OutputDirectory {
  private static final String BACKUP_PREFIX = ".freezeframe-replaced-";

  /**
   * @param backupDirectory holds the displaced files that the download has not made obsolete
   * @param otherRuns the runs whose outputs remain beside those of a partial download
   */
  record Publication(Optional<Path> backupDirectory, List<String> otherRuns) {}

  private final Path root;
  private final Path recordFile;
  private final Map<String, Output> outputs;

  /** The signatures of earlier downloads' files whose outputs have new versions. */
  private final Map<String, String> obsoleteSignatures = new HashMap<>();

  OutputDirectory(Path directory, Path recordDirectory) throws IOException {
    root = directory.toRealPath();
    recordFile = DownloadRecord.locateRecord(recordDirectory, root);
    outputs = new TreeMap<>(DownloadRecord.readOutputs(recordFile));
  }

  /**
   * Replaces whatever is at each of {@code paths} with its version in {@code staging}.
   *
   * @param paths relative and disjoint
   * @param isComplete whether these are all outputs of {@code run}, so that any other is stale
   */
  Publication publishOutputs(String run, Path staging, Set<String> paths, boolean isComplete)
      throws IOException {
    Path backup = Files.createTempDirectory(root, BACKUP_PREFIX);
    try {
      withdrawOldOutputs(paths, isComplete, backup);
      for (String path : paths) {
        outputs.put(path, new Output(run, readSignatures(staging, path)));
      }
      DownloadRecord.writeOutputs(recordFile, outputs);
      for (String path : paths) {
        moveEntry(path, staging, root);
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot replace the outputs in %s (%s); what was moved out of their way is in %s"
              .formatted(root, e, backup),
          e);
    }
    deleteObsoleteFiles(backup, backup);
    return new Publication(
        Optional.of(backup).filter(Files::exists),
        outputs.values().stream()
            .map(Output::run)
            .distinct()
            .filter(id -> !id.equals(run))
            .toList());
  }

  private void withdrawOldOutputs(Set<String> paths, boolean isComplete, Path backup)
      throws IOException {
    for (Map.Entry<String, Output> old : new TreeMap<>(outputs).entrySet()) {
      String path = old.getKey();
      Output output = old.getValue();
      if (listPrefixes(path).anyMatch(paths::contains)) {
        obsoleteSignatures.putAll(output.signatures());
        outputs.remove(path);
      } else if (!hasUnchangedEntry(output)) {
        outputs.remove(path);
      } else if (isComplete) {
        withdrawEntry(path, backup);
        deleteEmptyParents(path);
        outputs.remove(path);
      }
    }
    for (String path : paths) {
      // Also a file or symbolic link in the place of a parent, since nothing is written through
      // one.
      withdrawEntry(
          listPrefixes(path)
              .filter(prefix -> !Files.isDirectory(root.resolve(prefix), NOFOLLOW_LINKS))
              .findFirst()
              .orElse(path),
          backup);
    }
  }

  private boolean hasUnchangedEntry(Output output) throws IOException {
    for (Map.Entry<String, String> entry : output.signatures().entrySet()) {
      Path file = root.resolve(entry.getKey());
      if (Files.exists(file, NOFOLLOW_LINKS)
          && DownloadRecord.readSignature(file).equals(entry.getValue())) {
        return true;
      }
    }
    return false;
  }

  private void withdrawEntry(String path, Path backup) throws IOException {
    Path source = root.resolve(path);
    if (!Files.exists(source, NOFOLLOW_LINKS)) {
      return;
    }
    if (Files.isDirectory(backup.resolve(path), NOFOLLOW_LINKS)) {
      // A stale output inside this directory has left first.
      for (Path child : LocalFiles.listChildren(source)) {
        withdrawEntry(path + "/" + child.getFileName(), backup);
      }
      Files.delete(source);
    } else {
      moveEntry(path, root, backup);
    }
  }

  private void deleteEmptyParents(String path) throws IOException {
    for (String prefix : listPrefixes(path).toList().reversed()) {
      Path directory = root.resolve(prefix);
      if (Files.isDirectory(directory, NOFOLLOW_LINKS)
          && LocalFiles.listChildren(directory).isEmpty()) {
        Files.delete(directory);
      }
    }
  }

  /** Deletes the superseded outputs and the files that have come back identical. */
  private void deleteObsoleteFiles(Path path, Path backup) throws IOException {
    String relativePath = backup.relativize(path).toString();
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      for (Path child : LocalFiles.listChildren(path)) {
        deleteObsoleteFiles(child, backup);
      }
      if (LocalFiles.listChildren(path).isEmpty()) {
        Files.delete(path);
      }
    } else if (DownloadRecord.readSignature(path).equals(obsoleteSignatures.get(relativePath))
        || haveSameContent(path, root.resolve(relativePath))) {
      Files.delete(path);
    }
  }

  private static boolean haveSameContent(Path first, Path second) throws IOException {
    return Files.isRegularFile(first, NOFOLLOW_LINKS)
        && Files.isRegularFile(second, NOFOLLOW_LINKS)
        && Files.isReadable(first)
        && Files.mismatch(first, second) < 0;
  }

  private static void moveEntry(String path, Path sourceRoot, Path targetRoot) throws IOException {
    Path target = targetRoot.resolve(path);
    Files.createDirectories(target.resolveSibling(""));
    Files.move(sourceRoot.resolve(path), target, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Map<String, String> readSignatures(Path staging, String path) throws IOException {
    Map<String, String> signatures = new HashMap<>();
    try (Stream<Path> entries = Files.walk(staging.resolve(path))) {
      for (Path entry : entries.toList()) {
        signatures.put(staging.relativize(entry).toString(), DownloadRecord.readSignature(entry));
      }
    }
    return signatures;
  }

  /** Returns {@code a}, {@code a/b} and {@code a/b/c} for {@code a/b/c}. */
  static Stream<String> listPrefixes(String path) {
    return IntStream.rangeClosed(1, path.length())
        .filter(end -> end == path.length() || path.charAt(end) == '/')
        .mapToObj(end -> path.substring(0, end));
  }
}
