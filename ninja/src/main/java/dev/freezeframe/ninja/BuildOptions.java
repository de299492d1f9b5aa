package dev.freezeframe.ninja;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What to build, and how.
 *
 * @param targets none means the manifest's default targets
 * @param sourceDirectories none means that they are detected
 * @param excludedPaths files and directories that are not uploaded
 * @param includedPaths files and directories that are uploaded even if they look like secrets
 * @param labels labels that the worker of every task must have
 * @param hostPaths the absolute paths that every task shares with the host of its worker
 * @param fixedPath the path by which compilers name the directory of the project
 * @param rebuild whether edges that are up to date run too
 * @param testPattern a regular expression that selects CTest or Meson tests to run after the
 *     targets
 * @param maxJobCount the limit on concurrent tasks, or 0 for none
 * @param pinnedNames the files of which earlier runs of the command have mixed versions, named as
 *     in {@code Toolchain.digests}
 */
public record BuildOptions(
    List<String> targets,
    List<Path> sourceDirectories,
    List<Path> excludedPaths,
    List<Path> includedPaths,
    Map<String, String> environment,
    Map<String, String> labels,
    List<String> hostPaths,
    Optional<String> fixedPath,
    boolean rebuild,
    Optional<String> testPattern,
    int maxJobCount,
    Set<String> pinnedNames,
    Set<Mode> modes) {
  /** Ninja's {@code -n}, {@code -v} and {@code -d explain}, and {@code --detach}. */
  public enum Mode {
    DRY_RUN,
    VERBOSE,
    EXPLAIN,
    DETACHED,
    /** The run has a task for every needed edge, however many of them are up to date. */
    ALL_EDGES,
    /** The plan is for an existing run, which needs one even if no edge is outdated. */
    REVISION
  }

  /**
   * Returns a text that two commands share if they find the same edges outdated in the same files.
   */
  public String createSummaryKey(Path buildDirectory, String manifestName) {
    return String.join(
        "\0\0",
        buildDirectory.toString(),
        manifestName,
        targets.size() + String.join("\0", targets),
        createTaskKey());
  }

  /**
   * Returns a text that two commands share if their tasks have the same variables, labels and host
   * paths.
   */
  public String createTaskKey() {
    // No key of the first three releases is equal, whose sandboxes could spoil an output.
    Map<String, String> paths = new TreeMap<>(Map.of("host paths", String.join("\0", hostPaths)));
    fixedPath.ifPresent(path -> paths.put("fixed path", path));
    return Stream.of(environment, labels, paths)
        .flatMap(
            values ->
                Stream.concat(
                    Stream.of(Integer.toString(values.size())),
                    new TreeMap<>(values)
                        .entrySet().stream()
                            .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))))
        .map(field -> field.length() + ":" + field)
        .collect(joining());
  }

  /** Returns whether there is a run even if every edge is up to date. */
  public boolean alwaysNeedsRun() {
    return rebuild || testPattern.isPresent() || modes.contains(Mode.REVISION);
  }

  /** Returns a digest that two commands share if they submit the same run from the same files. */
  public Digest computeCommandDigest(String manifestPath, SubmitOptions submitOptions) {
    List<Object> parts =
        List.of(
            manifestPath,
            String.join("\0", targets),
            createTaskKey(),
            rebuild,
            testPattern,
            maxJobCount,
            submitOptions.paused(),
            submitOptions.onFailure(),
            submitOptions.noCache());
    return Digests.computeDigest(
        ByteString.copyFromUtf8(parts.stream().map(Object::toString).collect(joining("\0\0"))));
  }

  public TaskPlan.Builder createPhonyTask(String name) {
    return createTask(name, "true")
        .setEdge(EdgePlan.newBuilder().setPhony(true))
        .setEstimatedDurationMs(1)
        .setIsDurationGuessed(true);
  }

  /** Returns a task with the environment and the labels. */
  public TaskPlan.Builder createTask(String name, String command) {
    return TaskPlan.newBuilder()
        .setName(name)
        .setCommand(command)
        .putAllEnvironment(environment)
        .addAllHostPaths(hostPaths)
        .setRequirements(Requirements.newBuilder().putAllLabels(labels).setOverlays(true));
  }
}
