package dev.freezeframe.client.ninja;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What to build, and how.
 *
 * @param targets none means the manifest's default targets
 * @param sourceDirectories none means that they are detected
 * @param excludedPaths files and directories that are not uploaded
 * @param labels labels that the worker of every task must have
 * @param rebuild whether edges that are up to date run too
 * @param testPattern a regular expression that selects CTest tests to run after the targets
 */
public record BuildOptions(
    List<String> targets,
    List<Path> sourceDirectories,
    List<Path> excludedPaths,
    Map<String, String> environment,
    Map<String, String> labels,
    boolean rebuild,
    Optional<String> testPattern) {
  TaskPlan.Builder createPhonyTask(String name) {
    return createTask(name, "true")
        .setEdge(EdgePlan.newBuilder().setPhony(true))
        .setEstimatedDurationMs(1);
  }

  /** Returns a task with the environment and the labels. */
  TaskPlan.Builder createTask(String name, String command) {
    return TaskPlan.newBuilder()
        .setName(name)
        .setCommand(command)
        .putAllEnvironment(environment)
        .setRequirements(Requirements.newBuilder().putAllLabels(labels).setOverlays(true));
  }
}
