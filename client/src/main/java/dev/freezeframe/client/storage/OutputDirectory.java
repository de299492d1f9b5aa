package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.client.storage.DownloadRecord.Output;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.PathAliases;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves staged outputs into an output directory, which it locks until it is closed. Everything old
 * leaves before anything new arrives, so outputs are never mixed. A failed publication is undone,
 * and the next one first finishes one whose process was killed or whose machine lost power. Each
 * stage is durable before the next begins. Not thread-safe.
 */
final class OutputDirectory implements Closeable {
  /**
   * @param backupDirectory holds the displaced files that the download has not made obsolete
   * @param otherRuns the runs whose outputs remain beside those of a partial download
   * @param supersededPaths the remaining outputs of its own run that are not known to be current
   */
  record Publication(
      Optional<Path> backupDirectory, List<String> otherRuns, List<String> supersededPaths) {}

  private final LongPaths files = new LongPaths();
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

  /** Returns what the writers of staged files need for long paths, until this is closed. */
  PathAliases getAliases() {
    return files;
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
      String run,
      StagingDirectory staging,
      Set<String> paths,
      boolean isComplete,
      OutputVersions versions)
      throws IOException {
    while (!killedPublications.isEmpty()) {
      try (StagingDirectory abandoned = killedPublications.removeFirst()) {
        finishPublication(abandoned);
      }
    }
    return replaceOutputs(run, staging, paths, isComplete, versions);
  }

  private Publication replaceOutputs(
      String run,
      StagingDirectory staging,
      Set<String> paths,
      boolean isComplete,
      OutputVersions versions)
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
    List<String> supersededPaths =
        outputs.entrySet().stream()
            .filter(kept -> kept.getValue().run().equals(run))
            .filter(
                kept ->
                    versions
                        .findVersion(kept.getKey())
                        .filter(version -> version.equals(kept.getValue().version()))
                        .isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    FileSyncs.syncEntries(files.listTree(staging.getPath()), files);
    for (String path : paths) {
      outputs.put(
          path,
          new Output(
              run,
              DownloadRecord.readSignatures(staging.getPath(), path, files),
              versions.findVersion(path).orElse(null)));
    }
    PendingPublication pending =
        new PendingPublication(
            PendingPublication.FORMAT_VERSION,
            run,
            paths,
            isComplete,
            String.valueOf(Files.createTempDirectory(root, BackupDirectory.PREFIX).getFileName()),
            obsoleteSignatures);
    BackupDirectory backup = new BackupDirectory(root, pending, files);
    Renames renames = new Renames(files);
    CompletableFuture<Void> renamesEnded = new CompletableFuture<>();
    // SIGINT and SIGTERM end the process only between publications.
    Thread shutdownHook = new Thread(renamesEnded::join);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      staging.writePendingPublication(pending);
      for (String path : listDisplacedPaths(paths, stalePaths)) {
        renames.moveEntry(root.resolve(path), backup.getPath().resolve(path));
      }
      renames.syncSteps();
      DownloadRecord.writeOutputs(getRecordFile(), outputs);
      for (String path : paths) {
        renames.moveEntry(staging.getPath().resolve(path), root.resolve(path));
      }
      renames.syncSteps();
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
            .toList(),
        supersededPaths);
  }

  @Override
  public void close() throws IOException {
    DownloadLock heldLock = lock;
    lock = null;
    try (files) {
      if (heldLock != null) {
        heldLock.close();
      }
    }
  }

  private void lockDirectory() throws IOException {
    Path existingAncestor = directory.toAbsolutePath();
    while (!Files.exists(existingAncestor) && existingAncestor.getParent() != null) {
      existingAncestor = existingAncestor.getParent();
    }
    root = Files.createDirectories(directory).toRealPath();
    for (Path parent = root.getParent();
        parent != null && parent.startsWith(existingAncestor.toRealPath());
        parent = parent.getParent()) {
      FileSyncs.syncDirectory(parent);
    }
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
    Set<String> remainingPaths = new HashSet<>();
    for (String path : pending.paths()) {
      if (hasEntry(abandoned.getPath(), path)) {
        remainingPaths.add(path);
      }
    }
    // Once an output has arrived, all stale ones have left.
    boolean withdrawsStaleOutputs = pending.isComplete() && remainingPaths.equals(pending.paths());
    replaceOutputs(
            pending.run(), abandoned, remainingPaths, withdrawsStaleOutputs, OutputVersions.UNKNOWN)
        .backupDirectory()
        .ifPresent(inheritedBackups::add);
    BackupDirectory backup = new BackupDirectory(root, pending, files);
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
    try {
      renames.syncSteps();
    } catch (IOException e) {
      cause.addSuppressed(e);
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
  private List<String> listDisplacedPaths(Set<String> paths, List<String> stalePaths)
      throws IOException {
    Set<String> displaced = new TreeSet<>(stalePaths);
    for (String path : paths) {
      // Also a file or symbolic link at the path of a parent, since nothing is written through one.
      displaced.add(findLastReachablePrefix(root, path));
    }
    List<String> existingPaths = new ArrayList<>();
    for (String path : displaced) {
      if (listPrefixes(path).filter(displaced::contains).count() == 1 && hasEntry(root, path)) {
        existingPaths.add(path);
      }
    }
    return existingPaths;
  }

  private boolean hasUnchangedEntry(Output output) throws IOException {
    for (Map.Entry<String, String> entry : output.signatures().entrySet()) {
      if (hasEntry(root, entry.getKey())
          && DownloadRecord.hasSameStatus(
              files.shortenPath(root.resolve(entry.getKey())), entry.getValue())) {
        return true;
      }
    }
    return false;
  }

  private void deleteEmptyParents(String path) throws IOException {
    for (String prefix : listPrefixes(path).toList().reversed()) {
      Path directory = files.shortenPath(root.resolve(prefix));
      if (!prefix.equals(path)
          && hasEntry(root, prefix)
          && Files.isDirectory(directory, NOFOLLOW_LINKS)
          && LocalFiles.listChildren(directory).isEmpty()) {
        Files.delete(directory);
      }
    }
  }

  /** Returns false for a path behind a symbolic link. */
  private boolean hasEntry(Path directory, String path) throws IOException {
    return findLastReachablePrefix(directory, path).equals(path)
        && Files.exists(files.shortenPath(directory.resolve(path)), NOFOLLOW_LINKS);
  }

  /** Returns the first prefix of {@code path} that is no real directory, or else {@code path}. */
  private String findLastReachablePrefix(Path directory, String path) throws IOException {
    for (String prefix : listPrefixes(path).toList()) {
      if (!files.isDirectory(directory.resolve(prefix))) {
        return prefix;
      }
    }
    return path;
  }

  /** Returns {@code a}, {@code a/b} and {@code a/b/c} for {@code a/b/c}. */
  static Stream<String> listPrefixes(String path) {
    return IntStream.rangeClosed(1, path.length())
        .filter(end -> end == path.length() || path.charAt(end) == '/')
        .mapToObj(end -> path.substring(0, end));
  }
}
