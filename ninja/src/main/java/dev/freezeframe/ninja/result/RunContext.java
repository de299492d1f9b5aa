package dev.freezeframe.ninja.result;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.action.UnknownAnswerException;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.ninja.local.LocalEdges;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.DyndepFiles;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What the results of one run are compared with.
 *
 * @param dyndepFiles as the run has left them
 * @param submitted the source and build directories at the submission
 * @param isGraphOfRun false if the manifest of a detached or interrupted run has changed since
 * @param omitsEdges the edges that were up to date have no results
 * @param selection if present, only these outputs have been downloaded
 */
public record RunContext(
    BuildGraph graph,
    DyndepFiles dyndepFiles,
    BuildHistory history,
    LocalEdges localEdges,
    FileView submitted,
    PublishedVersions published,
    boolean isGraphOfRun,
    boolean omitsEdges,
    Optional<OutputGlobs> selection) {

  /** Returns whether {@code submitted} has the present files of the manifest. */
  public static boolean hasManifest(BuildGraph graph, FileView submitted, LocalFileView current)
      throws IOException {
    for (Path file : graph.getManifestFiles()) {
      for (String step : PathResolver.tracePath(current, file)) {
        Observation entry = Observations.observePath(current, step, Observation.Kind.ENTRY);
        if (Observations.findDifference(List.of(entry), submitted).isPresent()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns nothing for a test or a phony edge. */
  Optional<BuildEdge> findEdge(StagedResult staged) {
    return graph
        .findProducer(staged.result().getTaskName())
        .filter(edge -> !edge.isPhony())
        .map(dyndepFiles::completeEdge);
  }

  Optional<EdgeExecution> findExecution(StagedResult staged) {
    return staged.result().getSkipped()
        ? Optional.empty()
        : findEdge(staged).map(edge -> new EdgeExecution(this, staged, edge));
  }

  /** Returns the outputs that outlive the task, with absolute paths. */
  List<FileEntry> listOutputs(StagedResult staged) {
    EdgePlan edge = staged.result().getEdge();
    return staged.result().getOutputsList().stream()
        .filter(output -> !StagedResult.isDiscardedDepfile(output, edge))
        .map(output -> output.toBuilder().setPath(resolvePath(output.getPath())).build())
        .toList();
  }

  String resolvePath(String path) {
    return graph.getBuildDirectory().resolve(path).normalize().toString();
  }

  boolean isInBuildDirectory(String absolutePath) {
    return FileTrees.isWithin(absolutePath, graph.getBuildDirectory().toString());
  }

  /** Returns whether a declared output of {@code edge} is absent from {@code roots}. */
  boolean lacksOutput(BuildEdge edge, FileView roots) throws IOException {
    FileView files = new BuildView(roots, new LocalFileView(new DigestCache()));
    try {
      for (String output : edge.outputs()) {
        List<String> steps =
            PathResolver.tracePath(files, graph.getBuildDirectory().resolve(output));
        if (files.findEntry(steps.getLast()).isEmpty()) {
          return true;
        }
      }
    } catch (UnknownAnswerException _) {
      // Its absence is not certain.
    }
    return false;
  }
}
