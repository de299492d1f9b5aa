package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The first phase of a lookup. Tasks with equal keys do the same if they read the same. The digests
 * of declared sources are in the key only so that it selects fewer candidates.
 */
final class CacheKeys {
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

  static ByteString computeKey(TaskGraph graph, int task) {
    TaskPlan plan = graph.getTask(task);
    EdgePlan edge = plan.getEdge();
    BuildWorkspace workspace = graph.getPlan().getSettings().getWorkspace();
    String text =
        joinFields(
            Stream.of(
                plan.getName(),
                plan.getCommand(),
                joinMap(plan.getEnvironmentMap()),
                joinFields(plan.getHostPathsList().stream()),
                joinMap(plan.getRequirements().getLabelsMap()),
                joinFields(
                    Stream.concat(
                        plan.getOutputsList().stream(), plan.getNestedOutputsList().stream())),
                joinFields(
                    Stream.concat(
                            plan.getSourcesList().stream().map(CacheKeys::describeSource),
                            plan.getArtifactInputsList().stream().map(ArtifactInput::getPath))
                        .sorted()),
                workspace.getBuildDirectory(),
                joinFields(workspace.getRootsList().stream().map(FileEntry::getPath)),
                edge.getDepfile(),
                edge.getResponseFile(),
                edge.getResponseFileContent(),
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

  private static String joinMap(Map<String, String> values) {
    return joinFields(
        new TreeMap<>(values)
            .entrySet().stream().flatMap(entry -> Stream.of(entry.getKey(), entry.getValue())));
  }

  /** The lengths make the text unambiguous. */
  private static String joinFields(Stream<String> fields) {
    return fields.map(field -> field.length() + ":" + field).collect(Collectors.joining());
  }
}
