package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.client.storage.DownloadRecord.Output;
import dev.freezeframe.files.LocalFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves staged outputs into an output directory, which it locks until it is closed. Everything old
 * leaves before anything new arrives, so outputs are never mixed. A failed publication is undone,
 * and the next one first finishes one whose process was killed. Not thread-safe.
 */
final class OutputDirectory implements Closeable {
  /**
   * @param backupDirectory holds the displaced files that the download has not made obsolete
   * @param otherRuns the runs whose outputs remain beside those of a partial download
   */
  record Publication(Optional<Path> backupDirectory, List<String> otherRuns) {}

  private final Path directory;
  private final Path recordDirectory;
  private Path root;
  private @Nullable DownloadLock lock;

  /** The staging directories of killed publications, which a failed download leaves as they are. */
  private final List<StagingDirectory> killedPublications = new ArrayList<>();

  /** What the publications that this instance has finished for others have displaced. */
  private final List<Path> inheritedBackups = new ArrayList<>();

  /** Waits for any other download into {@code directory}, which it does not create yet. */
  OutputDirectory(Path directory, Path recordDirectory) throws IOException {
    this.directory = directory;
    this.recordDirectory = recordDirectory;
    this.root = directory;
    if (Files.isDirectory(directory)) {
      lockDirectory();
    }
  }

  StagingDirectory createStagingDirectory() throws IOException {
    if (lock == null) {
      lockDirectory();
    }
    return StagingDirectory.createDirectory(root);
  }

  /**
   * Replaces whatever is at each of {@code paths} with its version in {@code staging}.
   *
   * @param paths relative and disjoint
   * @param isComplete whether these are all outputs of {@code run}, so that any other is stale
   */
  Publication publishOutputs(
      String run, StagingDirectory staging, Set<String> paths, boolean isComplete)
      throws IOException {
    while (!killedPublications.isEmpty()) {
      try (StagingDirectory abandoned = killedPublications.removeFirst()) {
        finishPublication(abandoned);
      }
    }
    return replaceOutputs(run, staging, paths, isComplete);
  }

  private Publication replaceOutputs(
      String run, StagingDirectory staging, Set<String> paths, boolean isComplete)
      throws IOException {
    Map<String, Output> oldOutputs = DownloadRecord.readOutputs(getRecordFile());
    Map<String, Output> outputs = new TreeMap<>();
    Map<String, String> obsoleteSignatures = new HashMap<>();
    List<String> stalePaths = new ArrayList<>();
    for (Map.Entry<String, Output> old : oldOutputs.entrySet()) {
      if (listPrefixes(old.getKey()).anyMatch(paths::contains)) {
        obsoleteSignatures.putAll(old.getValue().signatures());
      } else if (hasUnchangedEntry(old.getValue())) {
        if (isComplete) {
          stalePaths.add(old.getKey());
        } else {
          outputs.put(old.getKey(), old.getValue());
        }
      }
    }
    for (String path : paths) {
      outputs.put(path, new Output(run, DownloadRecord.readSignatures(staging.getPath(), path)));
    }
    PendingPublication pending =
        new PendingPublication(
            PendingPublication.FORMAT_VERSION,
            run,
            paths,
            isComplete,
            String.valueOf(Files.createTempDirectory(root, BackupDirectory.PREFIX).getFileName()),
            obsoleteSignatures);
    BackupDirectory backup = new BackupDirectory(root, pending);
    Renames renames = new Renames();
    CompletableFuture<Void> renamesEnded = new CompletableFuture<>();
    // SIGINT and SIGTERM end the process only between publications.
    Thread shutdownHook = new Thread(renamesEnded::join);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      staging.writePendingPublication(pending);
      for (String path : listDisplacedPaths(paths, stalePaths)) {
        renames.moveEntry(root.resolve(path), backup.getPath().resolve(path));
      }
      DownloadRecord.writeOutputs(getRecordFile(), outputs);
      for (String path : paths) {
        renames.moveEntry(staging.getPath().resolve(path), root.resolve(path));
      }
    } catch (IOException e) {
      throw undoPublication(renames, oldOutputs, backup.getPath(), e);
    } finally {
      renamesEnded.complete(null);
      removeShutdownHook(shutdownHook);
    }
    for (String path : stalePaths) {
      deleteEmptyParents(path);
    }
    backup.deleteObsoleteFiles();
    while (!inheritedBackups.isEmpty()) {
      Path inherited = inheritedBackups.removeLast();
      renames.moveEntry(inherited, backup.getPath().resolve(inherited.getFileName()));
    }
    return new Publication(
        Optional.of(backup.getPath()).filter(Files::exists),
        outputs.values().stream()
            .map(Output::run)
            .distinct()
            .filter(id -> !id.equals(run))
            .toList());
  }

  @Override
  public void close() throws IOException {
    DownloadLock heldLock = lock;
    lock = null;
    if (heldLock != null) {
      heldLock.close();
    }
  }

  private void lockDirectory() throws IOException {
    root = Files.createDirectories(directory).toRealPath();
    lock = new DownloadLock(root);
    try {
      for (StagingDirectory abandoned : StagingDirectory.listDirectories(root)) {
        if (abandoned.readPendingPublication().isPresent()) {
          killedPublications.add(abandoned);
        } else {
          abandoned.close();
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private Path getRecordFile() {
    return DownloadRecord.locateRecord(recordDirectory, root);
  }

  private void finishPublication(StagingDirectory abandoned) throws IOException {
    PendingPublication pending = abandoned.readPendingPublication().orElseThrow();
    Set<String> remainingPaths =
        pending.paths().stream()
            .filter(path -> hasEntry(abandoned.getPath(), path))
            .collect(Collectors.toSet());
    // Once an output has arrived, all stale ones have left.
    boolean withdrawsStaleOutputs = pending.isComplete() && remainingPaths.equals(pending.paths());
    replaceOutputs(pending.run(), abandoned, remainingPaths, withdrawsStaleOutputs)
        .backupDirectory()
        .ifPresent(inheritedBackups::add);
    BackupDirectory backup = new BackupDirectory(root, pending);
    backup.deleteObsoleteFiles();
    if (Files.exists(backup.getPath())) {
      inheritedBackups.add(backup.getPath());
    }
  }

  private IOException undoPublication(
      Renames renames, Map<String, Output> oldOutputs, Path backup, IOException cause) {
    String outcome = "it is unchanged";
    try {
      renames.undoAll();
      DownloadRecord.writeOutputs(getRecordFile(), oldOutputs);
      Files.delete(backup);
    } catch (IOException e) {
      cause.addSuppressed(e);
      outcome = "what was moved out of their way is in " + backup;
    }
    return new IOException(
        "cannot replace the outputs in %s (%s); %s".formatted(root, cause, outcome), cause);
  }

  private static void removeShutdownHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process is exiting.
    }
  }

  /** Returns existing paths, none of which is below another. */
  private List<String> listDisplacedPaths(Set<String> paths, List<String> stalePaths) {
    Set<String> displaced = new TreeSet<>(stalePaths);
    for (String path : paths) {
      // Also a file or symbolic link at the path of a parent, since nothing is written through one.
      displaced.add(
          listPrefixes(path)
              .filter(prefix -> !Files.isDirectory(root.resolve(prefix), NOFOLLOW_LINKS))
              .findFirst()
              .orElse(path));
    }
    return displaced.stream()
        .filter(path -> listPrefixes(path).filter(displaced::contains).count() == 1)
        .filter(path -> hasEntry(root, path))
        .toList();
  }

  private boolean hasUnchangedEntry(Output output) throws IOException {
    for (Map.Entry<String, String> entry : output.signatures().entrySet()) {
      if (hasEntry(root, entry.getKey())
          && DownloadRecord.hasSameStatus(root.resolve(entry.getKey()), entry.getValue())) {
        return true;
      }
    }
    return false;
  }

  private void deleteEmptyParents(String path) throws IOException {
    for (String prefix : listPrefixes(path).toList().reversed()) {
      Path directory = root.resolve(prefix);
      if (!prefix.equals(path)
          && hasEntry(root, prefix)
          && Files.isDirectory(directory, NOFOLLOW_LINKS)
          && LocalFiles.listChildren(directory).isEmpty()) {
        Files.delete(directory);
      }
    }
  }

  /** Returns false for a path behind a symbolic link. */
  private static boolean hasEntry(Path directory, String path) {
    return listPrefixes(path)
        .allMatch(
            prefix ->
                prefix.equals(path)
                    ? Files.exists(directory.resolve(prefix), NOFOLLOW_LINKS)
                    : Files.isDirectory(directory.resolve(prefix), NOFOLLOW_LINKS));
  }

  /** Returns {@code a}, {@code a/b} and {@code a/b/c} for {@code a/b/c}. */
  static Stream<String> listPrefixes(String path) {
    return IntStream.rangeClosed(1, path.length())
        .filter(end -> end == path.length() || path.charAt(end) == '/')
        .mapToObj(end -> path.substring(0, end));
  }
}
