package dev.freezeframe.client.ninja;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The result of one task, whose files have been downloaded to a staging directory.
 *
 * @param discoveredInputs empty if the depfile is unusable, so that the inputs are unknown
 */
record StagedResult(
    EdgeResult result, Path stagingDirectory, Optional<List<String>> discoveredInputs) {
  /** Gives the files their times, and deletes the depfile after reading it if Ninja would. */
  static StagedResult readResult(EdgeResult result, Path stagingDirectory, BuildGraph graph)
      throws IOException {
    EdgePlan plan = result.getEdge();
    Optional<BuildEdge> edge = graph.findProducer(result.getTaskName());
    // Like Ninja, take a missing depfile for an empty one if the edge has "deps".
    Optional<List<String>> inputs =
        !plan.hasDepfile() || plan.getDiscardsDepfile() ? Optional.of(List.of()) : Optional.empty();
    StagedResult staged = new StagedResult(result, stagingDirectory, inputs);
    staged.applyModifiedTimes();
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

  private void applyModifiedTimes() throws IOException {
    for (int index = 0; index < result.getOutputsCount(); index++) {
      FileEntry output = result.getOutputs(index);
      if (output.hasFile()) {
        // A worker's clock may be ahead, and a file from the future would look up to date to make.
        FileTime modifiedTime = FileTime.from(output.getModifiedTimeNs(), TimeUnit.NANOSECONDS);
        Files.setLastModifiedTime(
            getOutputFile(index),
            Collections.min(List.of(modifiedTime, FileTime.from(Instant.now()))));
      }
    }
  }

  Path getOutputFile(int outputIndex) {
    return stagingDirectory.resolve(result.getTask() + "." + outputIndex);
  }

  Path getLogFile() {
    return stagingDirectory.resolve(result.getTask() + ".log");
  }
}
