package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.CommandPortability;
import dev.freezeframe.action.ProjectDirectory;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The first phase of a lookup. Tasks with equal keys do the same if they read the same. The digests
 * of declared sources are in the key only so that it selects fewer candidates.
 */
final class CacheKeys {
  /** A result from another directory than {@code project} may be valid only after a probe. */
  record SharedKey(ByteString key, ProjectDirectory project, boolean needsProbe) {}

  private CacheKeys() {}

  /** Returns why a cacheable task neither uses the cache nor adds to it. */
  static Optional<String> findExclusion(RunView run, int task) {
    TaskPlan plan = run.graph().getTask(task);
    if (run.tasks().get(task).hasOverride()) {
      return Optional.of("a restart has changed its command or environment");
    }
    if (run.graph().hasChannels(task)) {
      return Optional.of("a task with channels is not cached");
    }
    return plan.getNeedsCount() > 0
        ? Optional.of("a task with needs is not cached")
        : Optional.empty();
  }

  /** Returns the key of the results from the same path. */
  static ByteString computeKey(TaskGraph graph, int task) {
    BuildWorkspace workspace = graph.getPlan().getSettings().getWorkspace();
    return computeKey(
        graph.getTask(task),
        workspace.getBuildDirectory(),
        joinFields(workspace.getRootsList().stream().map(FileEntry::getPath)),
        text -> text);
  }

  /** Returns the key that an edge shares with other checkouts, unless its command forbids that. */
  static Optional<SharedKey> computeSharedKey(TaskGraph graph, int task) {
    BuildWorkspace workspace = graph.getPlan().getSettings().getWorkspace();
    Optional<ProjectDirectory> project =
        graph.hasSharedWorkspace() ? ProjectDirectory.findDirectory(workspace) : Optional.empty();
    TaskPlan plan = graph.getTask(task);
    CommandPortability portability =
        project
            .map(directory -> CommandPortability.classifyTask(plan, directory))
            .orElse(CommandPortability.BOUND);
    if (portability == CommandPortability.BOUND) {
      return Optional.empty();
    }
    ProjectDirectory directory = project.orElseThrow();
    int pathLength = CommandPortability.dependsOnPathLength(plan) ? directory.path().length() : 0;
    return Optional.of(
        new SharedKey(
            computeKey(
                plan,
                workspace.getBuildDirectory(),
                portability + " " + pathLength,
                directory::maskPath),
            directory,
            portability == CommandPortability.NEEDS_PROBE));
  }

  private static ByteString computeKey(
      TaskPlan plan, String buildDirectory, String scope, UnaryOperator<String> maskPath) {
    EdgePlan edge = plan.getEdge();
    String text =
        joinFields(
            Stream.of(
                maskPath.apply(plan.getName()),
                maskPath.apply(plan.getCommand()),
                joinMap(plan.getEnvironmentMap(), maskPath),
                joinFields(plan.getHostPathsList().stream()),
                joinMap(plan.getRequirements().getLabelsMap(), value -> value),
                joinFields(
                    Stream.concat(
                            plan.getOutputsList().stream(), plan.getNestedOutputsList().stream())
                        .map(maskPath)),
                joinFields(
                    Stream.concat(
                            plan.getSourcesList().stream().map(CacheKeys::describeSource),
                            plan.getArtifactInputsList().stream().map(ArtifactInput::getPath))
                        .map(maskPath)
                        .sorted()),
                maskPath.apply(buildDirectory),
                scope,
                maskPath.apply(edge.getDepfile()),
                Boolean.toString(edge.getDiscardsDepfile()),
                edge.getResponseFile(),
                maskPath.apply(edge.getResponseFileContent()),
                Boolean.toString(edge.getObservesTimestamps())));
    return Digests.computeDigest(ByteString.copyFromUtf8(text)).getSha256();
  }

  /** The output of an edge that the plan omits has no digest, and counts like an artifact. */
  private static String describeSource(FileEntry source) {
    return source.hasFile() || source.hasDirectory()
        ? source.getPath()
            + "\0"
            + Digests.toHex(source.hasFile() ? source.getFile() : source.getDirectory())
        : source.getPath();
  }

  private static String joinMap(Map<String, String> values, UnaryOperator<String> maskPath) {
    return joinFields(
        new TreeMap<>(values)
            .entrySet().stream()
                .flatMap(entry -> Stream.of(entry.getKey(), maskPath.apply(entry.getValue()))));
  }

  /** The lengths make the text unambiguous. */
  private static String joinFields(Stream<String> fields) {
    return fields.map(field -> field.length() + ":" + field).collect(Collectors.joining());
  }
}
