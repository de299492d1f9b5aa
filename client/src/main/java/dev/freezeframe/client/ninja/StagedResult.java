package dev.freezeframe.client.ninja;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The result of one task, whose files have been downloaded to a staging directory.
 *
 * @param discoveredInputs empty if the depfile is unusable, so that the inputs are unknown
 */
record StagedResult(
    EdgeResult result, Path stagingDirectory, Optional<List<String>> discoveredInputs) {
  /** Deletes the depfile after reading it if Ninja would. */
  static StagedResult readResult(EdgeResult result, Path stagingDirectory, BuildGraph graph)
      throws IOException {
    EdgePlan plan = result.getEdge();
    Optional<BuildEdge> edge = graph.findProducer(result.getTaskName());
    // Like Ninja, take a missing depfile for an empty one if the edge has "deps".
    Optional<List<String>> inputs =
        !plan.hasDepfile() || plan.getDiscardsDepfile() ? Optional.of(List.of()) : Optional.empty();
    StagedResult staged = new StagedResult(result, stagingDirectory, inputs);
    int depfileIndex =
        result.getOutputsList().stream()
            .map(FileEntry::getPath)
            .toList()
            .indexOf(plan.getDepfile());
    if (edge.isEmpty() || depfileIndex < 0) {
      return staged;
    }
    Path depfile = staged.getOutputFile(depfileIndex);
    inputs = Depfiles.readInputs(depfile, edge.get(), graph);
    if (plan.getDiscardsDepfile()) {
      Files.deleteIfExists(depfile);
    }
    return new StagedResult(result, stagingDirectory, inputs);
  }

  Path getOutputFile(int outputIndex) {
    return stagingDirectory.resolve(result.getTask() + "." + outputIndex);
  }

  Path getLogFile() {
    return stagingDirectory.resolve(result.getTask() + ".log");
  }
}
