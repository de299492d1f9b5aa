package dev.freezeframe.workflow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Checks everything that the coordinator's state machine and the workers assume about a plan. */
public final class PlanVerifier {
  private static final Pattern VARIABLE_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  private final WorkflowPlan plan;

  private PlanVerifier(WorkflowPlan plan) {
    this.plan = plan;
  }

  /** Returns the graph of a valid plan, or throws {@link InvalidWorkflowException}. */
  static PlanGraph verifyPlan(WorkflowPlan plan) {
    PlanGraph graph = verifyExceptFileFlow(plan);
    if (plan.getSettings().hasWorkspace()) {
      WorkspaceVerifier.verifyWorkspace(plan);
    } else {
      new PlanVerifier(plan).checkFileFlow();
    }
    return graph;
  }

  /** Omits the checks that hold by construction once a reader has linked inputs to outputs. */
  static PlanGraph verifyExceptFileFlow(WorkflowPlan plan) {
    PlanVerifier verifier = new PlanVerifier(plan);
    verifier.checkSettings();
    verifier.checkTasks();
    PlanGraph graph = new PlanGraph(plan.getTasksList());
    AncestorChannelCheck.checkChannels(graph);
    return graph;
  }

  /** Throws {@link InvalidWorkflowException} if a run of {@code plan} cannot gain these tasks. */
  public static void verifyAddedTasks(WorkflowPlan plan, List<TaskPlan> added) {
    PlanVerifier verifier = new PlanVerifier(plan.toBuilder().addAllTasks(added).build());
    verifier.checkSettings();
    verifier.checkTasks();
  }

  /** Throws {@link IllegalArgumentException} if a task cannot have this command. */
  public static void checkCommand(String command) {
    checkCondition(!command.isBlank(), "the command is empty");
    WorkflowLimits.checkText("the command", command, WorkflowLimits.MAX_COMMAND_BYTES);
  }

  /** Throws {@link IllegalArgumentException} if a task cannot have this environment variable. */
  public static void checkVariable(String name, String value) {
    String subject = "environment variable " + Diagnostics.quoteValue(name);
    // Some shells, such as dash, silently drop every other name from the command's environment.
    checkCondition(
        VARIABLE_NAME.matcher(name).matches(),
        subject + " must consist of letters, digits and \"_\", and not start with a digit");
    WorkflowLimits.checkText(subject, name + "=" + value, WorkflowLimits.MAX_VARIABLE_BYTES);
  }

  private void checkSettings() {
    try {
      WorkflowSettings settings = plan.getSettings();
      WorkflowLimits.checkText("the name", settings.getName(), WorkflowLimits.MAX_NAME_BYTES);
      checkSerializedSize("the settings", settings);
      checkRange("the number of tasks", plan.getTasksCount(), 1, WorkflowLimits.MAX_TASKS);
      settings
          .getPoolDepthsMap()
          .forEach(
              (pool, depth) ->
                  checkRange(
                      "the depth of pool " + Diagnostics.quoteValue(pool),
                      depth,
                      1,
                      Integer.MAX_VALUE));
    } catch (IllegalArgumentException e) {
      throw new InvalidWorkflowException(requireNonNull(e.getMessage()));
    }
  }

  private void checkTasks() {
    Set<String> names = HashSet.newHashSet(plan.getTasksCount());
    for (int index = 0; index < plan.getTasksCount(); index++) {
      checkKey(index, "name", task -> checkName(task.getName(), names));
    }
    ParallelRanges.forEachTask(plan.getTasksCount(), this::checkTask);
  }

  private void checkTask(int index) {
    checkKey(index, "run", task -> checkCommand(task.getCommand()));
    checkKey(index, "env", task -> task.getEnvironmentMap().forEach(PlanVerifier::checkVariable));
    checkKey(index, "host_paths", task -> checkHostPaths(task.getHostPathsList()));
    checkKey(index, "name", task -> checkSerializedSize("the task", task));
    checkKey(
        index,
        "inputs",
        task ->
            checkCondition(
                task.getUploadId().isEmpty() && task.getSourceBundleIdsCount() == 0,
                "upload_id and source_bundle_ids are set only by the coordinator"));
    checkKey(index, "name", this::checkRemoteAction);
    checkKey(index, "timeout", PlanVerifier::checkDurations);
    checkKey(
        index,
        "retries",
        task -> checkRange("retries", task.getRetries(), 0, WorkflowLimits.MAX_RETRIES));
    checkKey(index, "resources", task -> checkRequirements(task.getRequirements()));
    checkKey(
        index, "needs", task -> checkIndexes("a dependency index", task.getDependenciesList()));
    checkKey(index, "needs", task -> checkIndexes("a needed index", task.getNeedsList()));
    checkKey(
        index,
        "sends_to",
        task ->
            checkRange(
                "the receiver count", task.getReceiversCount(), 0, WorkflowLimits.MAX_RECEIVERS));
    checkKey(index, "sends_to", task -> checkIndexes("a receiver index", task.getReceiversList()));
    if (!plan.getSettings().hasWorkspace()) {
      checkKey(index, "outputs", task -> task.getOutputsList().forEach(PlanVerifier::checkPath));
      checkKey(
          index, "outputs", task -> task.getNestedOutputsList().forEach(PlanVerifier::checkPath));
    }
  }

  private void checkRemoteAction(TaskPlan task) {
    checkCondition(
        task.hasRemoteAction() == plan.getSettings().getIsRemoteBuild(),
        "remote_action must be set exactly in a remote build");
    checkCondition(
        !task.hasRemoteAction()
            || !(task.getCacheable()
                || task.hasPreviousResult()
                || task.hasEdge()
                || plan.getSettings().hasWorkspace()
                || task.getArtifactInputsCount() + task.getReceiversCount() > 0),
        "a remote action has only sources as inputs, and only cache_keys for its reuse");
  }

  private void checkFileFlow() {
    OutputIndex outputs = new OutputIndex(plan.getTasksList());
    ParallelRanges.forEachTask(
        plan.getTasksCount(),
        index -> {
          checkKey(index, "inputs", PlanVerifier::checkSources);
          checkKey(index, "inputs", task -> checkArtifactInputs(task, outputs));
        });
  }

  private void checkKey(int index, String key, Consumer<TaskPlan> check) {
    TaskPlan task = plan.getTasks(index);
    try {
      check.accept(task);
    } catch (IllegalArgumentException e) {
      throw new InvalidTaskException(index, task.getName(), key, requireNonNull(e.getMessage()));
    }
  }

  private static void checkName(String name, Set<String> earlierNames) {
    checkCondition(!name.isEmpty(), "the task ID is empty");
    WorkflowLimits.checkText("the task ID", name, WorkflowLimits.MAX_NAME_BYTES);
    checkCondition(earlierNames.add(name), "duplicate task");
  }

  private static void checkSerializedSize(String subject, MessageLite message) {
    if (message.getSerializedSize() > WorkflowLimits.MAX_SERIALIZED_BYTES) {
      throw new IllegalArgumentException(
          "the serialized size of %s exceeds the limit of %d bytes"
              .formatted(subject, WorkflowLimits.MAX_SERIALIZED_BYTES));
    }
  }

  private static void checkHostPaths(List<String> paths) {
    checkRange("the number of host paths", paths.size(), 0, WorkflowLimits.MAX_HOST_PATHS);
    for (String path : paths) {
      WorkflowLimits.checkText("a host path", path, WorkflowLimits.MAX_PATH_BYTES);
      checkCondition(
          path.startsWith("/"),
          "the host path " + Diagnostics.quoteValue(path) + " is not absolute");
    }
  }

  private static void checkDurations(TaskPlan task) {
    long maxMs = Quantities.MAX_DURATION.toMillis();
    if (task.hasTimeoutMs()) {
      checkRange("the timeout in milliseconds", task.getTimeoutMs(), 1, maxMs);
    }
    checkRange("the test's timeout in milliseconds", task.getTestTimeoutMs(), 0, maxMs);
    checkRange("the estimated duration in milliseconds", task.getEstimatedDurationMs(), 0, maxMs);
  }

  private void checkRequirements(Requirements requirements) {
    checkRange("milli_cpus", requirements.getMilliCpus(), 0, WorkflowLimits.MAX_MILLI_CPUS);
    checkRange("memory_bytes", requirements.getMemoryBytes(), 0, 1L << 50);
    if (requirements.hasPool() && !plan.getSettings().containsPoolDepths(requirements.getPool())) {
      throw new IllegalArgumentException(
          "unknown pool " + Diagnostics.quoteValue(requirements.getPool()));
    }
  }

  private void checkIndexes(String subject, List<Integer> indexes) {
    for (int index : indexes) {
      checkRange(subject, index, 0, plan.getTasksCount() - 1);
    }
    if (indexes.size() > 1 && new HashSet<>(indexes).size() < indexes.size()) {
      throw new IllegalArgumentException(subject + " is listed twice");
    }
  }

  private static void checkSources(TaskPlan task) {
    Set<String> paths = new HashSet<>();
    for (FileEntry source : task.getSourcesList()) {
      checkPath(source.getPath());
      checkCondition(paths.add(source.getPath()), "a source is listed twice");
      checkCondition(
          source.getContentCase() != FileEntry.ContentCase.CONTENT_NOT_SET,
          "a source has no content");
    }
    // A source below a symbolic link would be written outside the task's directory.
    checkCondition(
        WorkflowPaths.removeNested(paths).size() == paths.size(),
        "a source is inside another source");
  }

  private static void checkArtifactInputs(TaskPlan task, OutputIndex outputs) {
    Set<Integer> dependencies = new HashSet<>(task.getDependenciesList());
    for (ArtifactInput input : task.getArtifactInputsList()) {
      checkPath(input.getPath());
      if (!dependencies.contains(input.getProducer())
          || !outputs.findProducer(input.getPath()).equals(Optional.of(input.getProducer()))) {
        throw new IllegalArgumentException(
            "input %s is not an output of a dependency with index %d"
                .formatted(Diagnostics.quoteValue(input.getPath()), input.getProducer()));
      }
    }
  }

  private static void checkPath(String path) {
    if (path.equals(WorkflowPaths.ROOT) || !WorkflowPaths.normalizePath(path).equals(path)) {
      throw new IllegalArgumentException(
          "path "
              + Diagnostics.quoteValue(path)
              + " is not a normalized path inside the directory");
    }
  }

  private static void checkRange(String subject, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d, outside the limits of %d to %d".formatted(subject, value, minimum, maximum));
    }
  }

  static void checkCondition(boolean condition, String cause) {
    if (!condition) {
      throw new IllegalArgumentException(cause);
    }
  }
}
