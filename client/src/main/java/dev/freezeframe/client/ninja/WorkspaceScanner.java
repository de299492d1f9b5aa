package dev.freezeframe.client.ninja;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.files.ScannedBlobs;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Scans the directories of one submission. It can start before the manifest has been loaded, with
 * the directories that are known without it. Not thread-safe.
 */
final class WorkspaceScanner {
  /** {@code digests} names every blob that the trees of {@code roots} refer to. */
  record Scan(List<FileEntry> roots, ScannedBlobs blobs, Set<Digest> digests) {}

  private record EarlyScan(List<Path> roots, CompletableFuture<Scan> result) {}

  private final StateDirectory stateDirectory;
  private final BuildOptions options;
  private final FileDigests digests;
  private Optional<EarlyScan> earlyScan = Optional.empty();

  WorkspaceScanner(StateDirectory stateDirectory, BuildOptions options, FileDigests digests) {
    this.stateDirectory = stateDirectory;
    this.options = options;
    this.digests = digests;
  }

  BuildOptions getOptions() {
    return options;
  }

  /** The caller must not use this scanner or its digests after running a local command. */
  void startEarlyScan(Path buildDirectory) {
    try {
      List<Path> roots = SourceRoots.predictRoots(buildDirectory, options.sourceDirectories());
      earlyScan =
          Optional.of(
              new EarlyScan(
                  roots,
                  CompletableFuture.supplyAsync(
                      () -> {
                        try {
                          return scanNow(roots);
                        } catch (IOException e) {
                          throw new UncheckedIOException(e);
                        }
                      })));
    } catch (IOException | InvalidWorkflowException _) {
      // The selection of the roots reports this, unless there is no work to do.
    }
  }

  Scan scanRoots(List<Path> roots) throws IOException {
    Optional<EarlyScan> matching = earlyScan.filter(scan -> scan.roots().equals(roots));
    earlyScan = Optional.empty();
    if (matching.isPresent()) {
      try {
        return matching.get().result().join();
      } catch (CompletionException _) {
        // The second scan reports a failure that persists.
      }
    }
    return scanNow(roots);
  }

  private Scan scanNow(List<Path> roots) throws IOException {
    Set<Path> excludedPaths = new HashSet<>(List.of(stateDirectory.getPath()));
    for (Path path : options.excludedPaths()) {
      excludedPaths.add(path.toRealPath());
    }
    ScannedBlobs blobs = new ScannedBlobs();
    RootScanner scanner = new RootScanner(digests, excludedPaths, blobs);
    List<FileEntry> entries = new ArrayList<>();
    for (Path root : roots) {
      entries.add(scanner.scanRoot(root));
    }
    return new Scan(entries, blobs, scanner.getReferencedBlobs());
  }
}
