package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreapedAttempt;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says what an unfinished task is waiting on. */
final class WaitExplainer {
  /** A reason, and a phrase that completes "waiting on". */
  record Wait(WaitReason reason, String detail) {}

  private final RunView run;
  private final SchedulingView scheduling;
  private final ClusterView cluster;
  private final Set<Integer> lostTasks;
  private final Map<Integer, BreakpointHit> hitsByTask = new HashMap<>();
  private final Map<Integer, Integer> failedAncestorsByTask = new HashMap<>();
  private final long availableMachineCount;
  private final Set<MachineId> machinesWithSpace;

  WaitExplainer(RunReport report, ClusterView cluster) {
    this.run = report.run();
    this.scheduling = report.scheduling();
    this.cluster = cluster;
    this.lostTasks = report.lostTasks();
    List<WorkerAddress> availableWorkers =
        cluster.workers().values().stream()
            .map(worker -> worker.getRegistration().getAddress())
            .filter(address -> cluster.reachableWorkers().contains(WorkerId.of(address)))
            .filter(address -> !cluster.drainedMachines().contains(MachineId.of(address)))
            .toList();
    this.availableMachineCount = availableWorkers.stream().map(MachineId::of).distinct().count();
    this.machinesWithSpace =
        availableWorkers.stream()
            .filter(
                address ->
                    !report.scheduling().workersLowOnDiskSpace().contains(WorkerId.of(address)))
            .map(MachineId::of)
            .collect(Collectors.toSet());
    run.header().getHitsList().forEach(hit -> hitsByTask.put(hit.getAttempt().getTask(), hit));
    report.tasksWithDiagnostics().stream()
        .filter(task -> getPhase(task) == TaskState.Phase.FAILED)
        .forEach(this::markDescendants);
  }

  private void markDescendants(int failedTask) {
    Deque<Integer> queue = new ArrayDeque<>(List.of(failedTask));
    while (!queue.isEmpty()) {
      for (int dependent : run.graph().getDependents(queue.remove())) {
        if (getPhase(dependent) == TaskState.Phase.PENDING
            && failedAncestorsByTask.putIfAbsent(dependent, failedTask) == null) {
          queue.add(dependent);
        }
      }
    }
  }

  Optional<Wait> explainWait(int task) {
    return switch (getPhase(task)) {
      case PENDING -> explainDependencies(task).or(() -> explainPlacement(task));
      case ASSIGNED -> explainAssignedTask(task);
      case SUCCEEDED, FAILED, UNRECOGNIZED -> Optional.empty();
    };
  }

  private Optional<Wait> explainDependencies(int task) {
    Integer failedAncestor = failedAncestorsByTask.get(task);
    if (failedAncestor != null) {
      return createWait(
          WaitReason.FAILED_DEPENDENCY, "failed task " + run.graph().getTaskName(failedAncestor));
    }
    if (TaskStates.isStale(run.tasks().get(task))) {
      return createWait(WaitReason.REVALIDATION, "revalidation of its result");
    }
    List<Integer> unfinished =
        run.graph().getTask(task).getDependenciesList().stream()
            .filter(dependency -> getPhase(dependency) != TaskState.Phase.SUCCEEDED)
            .toList();
    if (unfinished.isEmpty()) {
      return Optional.empty();
    }
    return createWait(
        WaitReason.DEPENDENCY,
        formatFirst(run.graph().getTaskName(unfinished.getFirst()), unfinished.size()));
  }

  private Optional<Wait> explainPlacement(int task) {
    TaskState state = run.tasks().get(task);
    if (RunStates.isFinished(run.header())) {
      return Optional.empty();
    }
    if (TaskStates.hasUnreapedAttempt(state)) {
      UnreapedAttempt unreaped = TaskStates.listUnreapedAttempts(state).getFirst();
      return createWait(
          WaitReason.PREVIOUS_ATTEMPT,
          "the end of attempt " + unreaped.getNumber() + " on " + unreaped.getWorker().getWorker());
    }
    if (!RunStates.mayAdvance(run.header(), task)) {
      return createWait(WaitReason.RESUME, "a resume");
    }
    if (state.hasRevalidation()) {
      return createWait(WaitReason.REVALIDATION, "a search for a result to reuse");
    }
    if (scheduling.isDeferred().test(task)) {
      return createWait(
          WaitReason.CAPACITY, "the start of its senders, which may need its resources");
    }
    Requirements requirements = run.graph().getTask(task).getRequirements();
    return switch (scheduling
        .blockingReasons()
        .getOrDefault(requirements, SchedulingView.BlockingReason.FREE_CAPACITY)) {
      case FREE_CAPACITY ->
          createWait(WaitReason.CAPACITY, "free capacity for " + formatRequirements(requirements));
      case MATCHING_WORKER ->
          createWait(
              WaitReason.MATCHING_WORKER,
              "a worker that offers " + formatRequirements(requirements));
      case CYCLE_MEMORY ->
          createWait(
              WaitReason.MATCHING_WORKER,
              "another worker that offers "
                  + formatRequirements(requirements)
                  + ", because the tasks on a cycle of channels do not fit in memory at once");
      case POOL -> createWait(WaitReason.POOL, "a slot in pool " + requirements.getPool());
      case QUOTA ->
          createWait(
              WaitReason.POOL, "a slot within the quota of " + run.header().getSubmittedBy());
      case JOB_LIMIT -> createWait(WaitReason.POOL, "a slot within the -j limit of the build");
    };
  }

  private Optional<Wait> explainAssignedTask(int task) {
    if (TaskStates.isSuspended(run.tasks().get(task))) {
      return createWait(WaitReason.REVALIDATION, "revalidation of its inputs");
    }
    Incarnation incarnation = run.tasks().get(task).getCurrent().getWorker();
    WorkerState worker = cluster.workers().get(WorkerId.of(incarnation));
    if (worker == null || !cluster.reachableWorkers().contains(WorkerId.of(incarnation))) {
      return createWait(WaitReason.WORKER, "unreachable worker " + incarnation.getWorker());
    }
    if (!worker.getRegistration().getIncarnation().equals(incarnation)) {
      return createWait(WaitReason.WORKER, "restarted worker " + incarnation.getWorker());
    }
    if (lostTasks.contains(task)) {
      return createWait(
          WaitReason.RESUME,
          "a resume, since " + incarnation.getWorker() + " has lost the attempt");
    }
    BreakpointHit hit = hitsByTask.get(task);
    if (hit != null) {
      return createWait(
          WaitReason.BREAKPOINT,
          "a breakpoint at " + BreakpointDocuments.formatLocation(hit.getLocation()));
    }
    List<WorkerId> unreachablePeers =
        scheduling.unreachablePeers().getOrDefault(WorkerId.of(incarnation), List.of());
    return explainActivity(task, incarnation)
        .map(
            wait ->
                unreachablePeers.isEmpty() || wait.reason() == WaitReason.CAPACITY
                    ? wait
                    : new Wait(
                        wait.reason(),
                        "%s; %s cannot connect to %s"
                            .formatted(
                                wait.detail(),
                                incarnation.getWorker(),
                                formatFirst(
                                    unreachablePeers.getFirst().value(),
                                    unreachablePeers.size()))));
  }

  private static String formatFirst(String firstName, int totalCount) {
    return firstName + (totalCount > 1 ? " and " + (totalCount - 1) + " more" : "");
  }

  private Optional<Wait> explainActivity(int task, Incarnation incarnation) {
    return switch (scheduling.activities().get(task)) {
      case FETCHING_INPUTS -> createWait(WaitReason.INPUTS, describeMissingInputs(task));
      case WAITING_FOR_SLOT ->
          createWait(WaitReason.CAPACITY, "a free slot on " + incarnation.getWorker());
      case RECEIVING -> createWait(WaitReason.RECEIVE, "a message");
      case SAVING_OUTPUTS ->
          availableMachineCount < 2
              ? createWait(WaitReason.SECOND_MACHINE, "a second machine to save its outputs on")
              : createWait(
                  WaitReason.SAVE,
                  (run.tasks().get(task).getCurrent().getUncommittedInputsCount() > 0
                          ? "its inputs and outputs"
                          : "its outputs")
                      + " being saved on two machines"
                      + describeSpaceShortage(incarnation));
      case EXECUTING, POLLING, UNRECOGNIZED -> Optional.empty();
    };
  }

  private String describeSpaceShortage(Incarnation producer) {
    WorkerState worker =
        cluster.workers().getOrDefault(WorkerId.of(producer), WorkerState.getDefaultInstance());
    MachineId machine = MachineId.of(worker.getRegistration().getAddress());
    if (machinesWithSpace.stream().allMatch(machine::equals)) {
      return "; every other machine is low on disk space";
    }
    return scheduling.workersLowOnDiskSpace().contains(WorkerId.of(producer))
        ? "; " + producer.getWorker() + " is low on disk space"
        : "";
  }

  private String describeMissingInputs(int task) {
    TaskPlan plan = run.graph().getTask(task);
    boolean readsSources = plan.getSourcesCount() > 0 || run.graph().hasSharedWorkspace();
    List<SavedBundle> uploads =
        plan.getUploadId().isEmpty()
            ? run.header().getSourceBundlesList()
            : List.of(run.getSourceBundle(plan.getUploadId()));
    if (readsSources && !uploads.stream().allMatch(this::isReachable)) {
      return "the run's sources, of which no copy is reachable; if their workers are lost, cancel the run and submit it again";
    }
    return "its inputs";
  }

  private boolean isReachable(SavedBundle saved) {
    return saved.getHoldersList().stream()
        .anyMatch(holder -> cluster.reachableWorkers().contains(WorkerId.of(holder)));
  }

  private static String formatRequirements(Requirements requirements) {
    StringJoiner text = new StringJoiner(", ");
    text.add(
        "cpus="
            + BigDecimal.valueOf(requirements.getMilliCpus(), 3)
                .stripTrailingZeros()
                .toPlainString());
    if (requirements.getMemoryBytes() > 0) {
      text.add("memory=" + Math.ceilDiv(requirements.getMemoryBytes(), 1 << 20) + "MiB");
    }
    if (requirements.getOverlays()) {
      text.add("overlay mounts");
    }
    if (requirements.getToolchainId() != 0) {
      text.add("the build's toolchain");
    }
    new TreeMap<>(requirements.getLabelsMap())
        .forEach((name, value) -> text.add(name + "=" + value));
    return text.toString();
  }

  private TaskState.Phase getPhase(int task) {
    return run.tasks().get(task).getPhase();
  }

  private static Optional<Wait> createWait(WaitReason reason, String detail) {
    return Optional.of(new Wait(reason, detail));
  }
}
