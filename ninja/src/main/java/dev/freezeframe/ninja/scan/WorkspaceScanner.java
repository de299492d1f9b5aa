package dev.freezeframe.ninja.scan;

import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.FileView;
import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.ninja.state.RestrictedOutputs;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;

/**
 * Scans the directories of one submission. It can start before the manifest has been loaded, with
 * the directories that are known without it. Not thread-safe.
 */
public final class WorkspaceScanner {
  /**
   * {@code digests} names every blob that the trees of {@code roots} refer to, and {@code
   * directoryBlobs} are those that list a directory.
   */
  public record Scan(
      List<FileEntry> roots,
      ScannedBlobs blobs,
      Set<Digest> digests,
      Set<Digest> directoryBlobs,
      CredentialFilter filter) {
    /** Throws if one of {@code edges} has an input that the scan has omitted. */
    public void checkInputs(List<BuildEdge> edges, Path buildDirectory) throws IOException {
      if (filter.describeOmissions().isEmpty()) {
        return;
      }
      Set<String> inputs = new HashSet<>();
      edges.forEach(edge -> inputs.addAll(edge.statement().getPaths().listInputs()));
      for (String input : inputs) {
        Path path = buildDirectory.resolve(input).normalize();
        if (filter.isOmitted(path)) {
          filter.checkNamedPath(path);
        }
      }
    }
  }

  private record EarlyScan(SourceRoots roots, CompletableFuture<Scan> result) {}

  /** Outlives a scanner, so that a repeated scan knows what has changed during the command. */
  private static final AtomicReference<Instant> FIRST_SCAN_TIME =
      new AtomicReference<>(Instant.MAX);

  private final StateDirectory stateDirectory;
  private final BuildOptions options;
  private final FileDigests digests;
  private List<Path> declaredSecrets = List.of();
  private Optional<EarlyScan> earlyScan = Optional.empty();

  public WorkspaceScanner(
      StateDirectory stateDirectory, BuildOptions options, FileDigests digests) {
    this.stateDirectory = stateDirectory;
    this.options = options;
    this.digests = digests;
  }

  /** Approximates a scan, which also omits credentials and files that are not part of the build. */
  public FileView hideExcludedPaths(FileView localFiles) throws IOException {
    return ChangedView.hidePaths(localFiles, listExcludedPaths(stateDirectory, options));
  }

  /** The caller must not use this scanner or its digests after running a local command. */
  public void startEarlyScan() {
    // A scan that is abandoned would not restore their modes.
    if (RestrictedOutputs.hasRecord(stateDirectory.getPath())) {
      return;
    }
    try {
      SourceRoots roots =
          SourceRoots.predictRoots(getBuildDirectory(), options.sourceDirectories());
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

  /** Omits secrets, except those that {@code graph} declares. */
  public Scan scanRoots(SourceRoots roots, BuildGraph graph) throws IOException {
    Scan scan = finishScan(roots);
    declaredSecrets = OmittedSecrets.selectDeclaredPaths(scan.filter().listOmittedSecrets(), graph);
    return declaredSecrets.isEmpty() ? scan : scanNow(roots);
  }

  private Scan finishScan(SourceRoots roots) throws IOException {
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

  /** Returns real paths. */
  public static List<Path> listExcludedPaths(StateDirectory stateDirectory, BuildOptions options)
      throws IOException {
    List<Path> paths = new ArrayList<>(List.of(stateDirectory.getPath()));
    for (Path path : options.excludedPaths()) {
      paths.add(path.toRealPath());
    }
    return paths;
  }

  private Path getBuildDirectory() {
    return stateDirectory.getPath().resolveSibling("");
  }

  private Scan scanNow(SourceRoots roots) throws IOException {
    Instant firstScanTime =
        FIRST_SCAN_TIME.accumulateAndGet(Instant.now(), BinaryOperator.minBy(Instant::compareTo));
    // A file whose mode changes after that time is copied, so the upload need not read it.
    try (RestrictedOutputs restricted = new RestrictedOutputs(stateDirectory.getPath())) {
      return scanAccessibleFiles(roots, firstScanTime, restricted);
    }
  }

  private Scan scanAccessibleFiles(
      SourceRoots roots, Instant firstScanTime, RestrictedOutputs restricted) throws IOException {
    Set<Path> excludedPaths = roots.listUnrelatedPaths();
    if (!excludedPaths.isEmpty()) {
      // As with Ninja, an edge finds what an earlier build has written, and may keep or extend it.
      excludedPaths =
          roots
              .addFiles(
                  PublishedVersions.listWrittenFiles(stateDirectory.getPath()).stream()
                      .map(file -> Path.of(file.getPath()))
                      .toList())
              .listUnrelatedPaths();
    }
    excludedPaths.addAll(listExcludedPaths(stateDirectory, options));
    // A build generates or downloads what is in its own directory.
    List<Path> includedPaths = new ArrayList<>(List.of(getBuildDirectory()));
    includedPaths.addAll(declaredSecrets);
    for (Path path : options.includedPaths()) {
      includedPaths.add(path.toRealPath());
    }
    ScannedBlobs blobs = new ScannedBlobs();
    CredentialFilter filter =
        new CredentialFilter(
            getBuildDirectory(), path -> includedPaths.stream().anyMatch(path::startsWith));
    RootScanner scanner =
        new RootScanner(
            digests,
            excludedPaths,
            filter,
            blobs,
            new FileSnapshots(stateDirectory.getPath(), firstScanTime, blobs),
            restricted);
    List<FileEntry> entries = new ArrayList<>();
    for (Path root : roots.roots()) {
      filter.checkNamedPath(root);
      entries.add(scanner.scanRoot(root));
    }
    return new Scan(
        entries, blobs, scanner.getReferencedBlobs(), scanner.getDirectoryBlobs(), filter);
  }
}
