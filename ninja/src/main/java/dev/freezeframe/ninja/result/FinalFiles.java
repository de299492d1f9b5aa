package dev.freezeframe.ninja.result;

import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.ChangedPaths;
import dev.freezeframe.ninja.state.HistoryCheck;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The files after a run: the submitted ones, the sources that restarts have replaced, and the
 * outputs. It never reads the source and build directories, which may have been edited since.
 * Thread-safe.
 */
public final class FinalFiles {
  private final Path buildDirectory;
  private final ChangedView roots;
  private final BuildView view;
  private final BuildView submitted;

  /** Every version of a path that a task has written, as an observation of its entry. */
  private final Set<Observation> writtenVersions = new HashSet<>();

  /** The paths whose last writer has failed, or has not run as the manifest says. */
  private final Set<String> irregularPaths = new HashSet<>();

  private final List<String> changedPaths = new ArrayList<>();

  /** Each of {@code results} must follow its dependencies. */
  public FinalFiles(
      BuildGraph graph,
      BuildView submitted,
      List<FileEntry> sourceOverrides,
      List<StagedResult> results)
      throws IOException {
    this.buildDirectory = graph.getBuildDirectory();
    this.submitted = submitted;
    this.roots = new ChangedView(submitted.roots());
    this.view = new BuildView(roots, submitted.host());
    sourceOverrides.forEach(source -> applyChange(makeAbsolute(source)));
    // The publication creates these, which changes the listing of their directory.
    for (Path log : NinjaState.listLogFiles(graph)) {
      if (roots.covers(log.toString()) && roots.findEntry(log.toString()).isEmpty()) {
        applyChange(
            FileEntry.newBuilder()
                .setPath(log.toString())
                .setFile(Digest.getDefaultInstance())
                .build());
      }
    }
    for (StagedResult staged : results) {
      for (FileEntry output : listOutputs(staged)) {
        applyChange(output);
        writtenVersions.add(
            Observations.observePath(roots, output.getPath(), Observation.Kind.ENTRY));
        if (staged.findIrregularity().isPresent()) {
          irregularPaths.add(output.getPath());
        } else {
          irregularPaths.remove(output.getPath());
        }
      }
    }
  }

  /** Compares {@code history} with these files. */
  HistoryCheck checkHistory(BuildHistory history, RunBaseline baseline) {
    return baseline
        .check()
        .map(check -> check.repeatCheck(roots, new ChangedPaths(changedPaths)))
        .orElseGet(() -> new HistoryCheck(history, roots));
  }

  BuildView getSubmittedView() {
    return submitted;
  }

  BuildView getView() {
    return view;
  }

  /** Returns the outputs that outlive the task, with absolute paths. */
  List<FileEntry> listOutputs(StagedResult staged) {
    EdgePlan edge = staged.result().getEdge();
    return staged.result().getOutputsList().stream()
        .filter(output -> !StagedResult.isDiscardedDepfile(output, edge))
        .map(this::makeAbsolute)
        .toList();
  }

  boolean isWrittenVersion(Observation observation) {
    return writtenVersions.contains(observation);
  }

  boolean isIrregular(String path) {
    return irregularPaths.contains(path);
  }

  private void applyChange(FileEntry change) {
    roots.applyChange(change);
    changedPaths.add(change.getPath());
  }

  private FileEntry makeAbsolute(FileEntry entry) {
    return entry.toBuilder()
        .setPath(buildDirectory.resolve(entry.getPath()).normalize().toString())
        .build();
  }
}
