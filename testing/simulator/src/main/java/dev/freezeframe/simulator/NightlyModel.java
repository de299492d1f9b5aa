package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.NightlyWorkloadGenerator;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.OutputConsumers;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.WorkflowPlanner;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One build of the nightly benchmark's own workflow, by the production coordinator and worker
 * controllers, on {@link NightlyHardware}. It checks no invariant, so the full size takes seconds.
 */
final class NightlyModel {
  static final int FULL_MACHINE_COUNT = 496;

  private static final double ESTIMATED_BYTES_PER_SECOND = 89e6;
  private static final double SLOWDOWN_FACTOR = 5;
  private static final int MIN_HOT_DEPENDENT_COUNT = 32;
  private static final Duration START_DELAY = Duration.ofSeconds(5);
  private static final Duration VIEW_INTERVAL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofMinutes(6);

  /**
   * @param slowPercent the machines that are five times slower
   * @param lostPercent the machines that are lost at {@code lossTime}
   * @param hasNotice whether their workers get SIGTERM
   */
  record Settings(
      int machineCount,
      boolean hasEstimates,
      boolean replacesLateAttempts,
      boolean mayLowerNice,
      double slowPercent,
      double lostPercent,
      Duration lossTime,
      boolean hasNotice) {}

  final NightlyLeader leader;
  final NightlyHardware hardware;
  final List<NightlyMachine> machines = new ArrayList<>();
  final List<NightlyAttempt> attempts = new ArrayList<>();

  private final Settings settings;
  private final EventQueue events;
  private final List<GeneratedTask> tasks;
  private final WorkflowPlan plan;
  private final Map<WorkerId, NightlyWorker> workers = new HashMap<>();
  private @Nullable RunView view;

  NightlyModel(long seed, Settings settings) {
    this.settings = settings;
    events = new EventQueue(seed);
    int taskCount =
        NightlyWorkloadGenerator.FULL_TASK_COUNT * settings.machineCount() / FULL_MACHINE_COUNT;
    var workload =
        new NightlyWorkloadGenerator(
                taskCount,
                NightlyWorkloadGenerator.FULL_MEAN_OUTPUT_BYTES,
                1,
                Duration.ofSeconds(1))
            .generateWorkload(seed)
            .omitProgram();
    if (settings.hasEstimates()) {
      workload.addDurationEstimates(ESTIMATED_BYTES_PER_SECOND, new SplittableRandom(seed).split());
    }
    tasks = workload.getTasks();
    try {
      Path file = workload.writeFile(Path.of(System.getProperty("java.io.tmpdir")));
      plan = WorkflowPlanner.planWorkflow(WorkflowReader.read(file).toPlan(List.of()));
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    leader = new NightlyLeader(this, events, settings.replacesLateAttempts());
    hardware = new NightlyHardware(events, machines);
    for (int index = 0; index < settings.machineCount(); index++) {
      addMachine(new MachineId("machine-" + index));
    }
  }

  private void addMachine(MachineId id) {
    var machine = new NightlyMachine(id, new SplittableRandom(events.drawLong()));
    machines.add(machine);
    for (int index = 0; index < NightlyMachine.CORE_COUNT; index++) {
      var workerId = new WorkerId(id.value() + "-" + index);
      var worker = new NightlyWorker(this, machine, workerId);
      workers.put(workerId, worker);
      machine.workers.add(worker);
      events.schedule(Duration.ofMillis(events.drawInt(0, 1000)), worker::start);
    }
  }

  /** Returns the succeeded run. */
  RunView runBuild() {
    injectFaults();
    reportCpuShares();
    events.schedule(
        START_DELAY,
        () ->
            whenDone(
                getService().submitRun(plan, RunCreated.getDefaultInstance()), this::refreshView));
    while (view == null || !RunStates.isFinished(view.header())) {
      Property.PROGRESS.check(
          events.getNanoTime() < TIMEOUT.toNanos(), this::describeUnfinishedBuild);
      events.runNextEvent();
    }
    Property.PROGRESS.check(
        view.header().getState() == RunHeader.State.SUCCEEDED, () -> "the build has failed");
    return view;
  }

  private String describeUnfinishedBuild() {
    return IntStream.range(0, tasks.size())
        .filter(task -> getView().tasks().get(task).getPhase() != TaskState.Phase.SUCCEEDED)
        .limit(10)
        .mapToObj(task -> tasks.get(task).getId() + ": " + getView().tasks().get(task))
        .collect(
            Collectors.joining("", "seed " + events.getSeed() + " has unfinished tasks:\n", ""));
  }

  private void injectFaults() {
    List<NightlyMachine> shuffled = new ArrayList<>(machines);
    Collections.shuffle(shuffled, new SplittableRandom(events.drawLong()));
    shuffled.stream()
        .limit(Math.round(settings.slowPercent() * machines.size() / 100))
        .forEach(machine -> machine.setSlowdownFactor(SLOWDOWN_FACTOR));
    shuffled.reversed().stream()
        .limit(Math.round(settings.lostPercent() * machines.size() / 100))
        .forEach(
            machine ->
                events.schedule(START_DELAY.plus(settings.lossTime()), () -> loseMachine(machine)));
  }

  private void loseMachine(NightlyMachine machine) {
    if (settings.hasNotice()) {
      machine.workers.forEach(NightlyWorker::terminate);
    } else {
      machine.isAlive = false;
    }
  }

  private void reportCpuShares() {
    machines.stream().filter(machine -> machine.isAlive).forEach(NightlyMachine::reportCpuShare);
    events.schedule(Duration.ofSeconds(1), this::reportCpuShares);
  }

  private void refreshView(String run) {
    whenDone(
        getService().getRun(run),
        latest -> {
          view = latest;
          latest.graph().getHighFanInTasks().forEach(task -> planWorker(task, _ -> {}));
          events.schedule(VIEW_INTERVAL, () -> refreshView(run));
        });
  }

  private CoordinatorService getService() {
    return leader.coordinator.getService();
  }

  /** Runs {@code action} as an event, so that no future swallows an exception. */
  private <T> void whenDone(CompletableFuture<T> future, Consumer<T> action) {
    var _ = future.whenComplete((_, _) -> leader.execute(() -> action.accept(future.join())));
  }

  /** Returns the time since the run's creation. */
  double getSeconds() {
    return (double) (events.getNanoTime() - START_DELAY.toNanos()) / 1e9;
  }

  NightlyWorker getWorker(WorkerId id) {
    return requireNonNull(workers.get(id));
  }

  GeneratedTask getTask(int task) {
    return tasks.get(task);
  }

  private RunView getView() {
    return requireNonNull(view);
  }

  double getCommandWeight(AttemptId attempt) {
    if (!plan.getTasks(attempt.getTask()).getCritical()) {
      return NightlyHardware.IDLE_WEIGHT;
    }
    return settings.mayLowerNice()
        ? NightlyHardware.CRITICAL_WEIGHT
        : NightlyHardware.NORMAL_WEIGHT;
  }

  boolean isHot(int producer) {
    return getView().graph().getDependentCount(producer) >= MIN_HOT_DEPENDENT_COUNT;
  }

  boolean haveSendersSucceeded(int receiver) {
    return Arrays.stream(getView().graph().getSenders(receiver))
        .allMatch(sender -> getView().tasks().get(sender).getPhase() == TaskState.Phase.SUCCEEDED);
  }

  /** Finds the planned worker of the task that joins the output of {@code producer} with others. */
  void locateConsumer(int producer, Consumer<Optional<NightlyWorker>> onLocated) {
    OutputConsumers.findJoiningTask(getView().graph(), producer)
        .ifPresentOrElse(
            consumer -> planWorker(consumer, onLocated), () -> onLocated.accept(Optional.empty()));
  }

  private void planWorker(int task, Consumer<Optional<NightlyWorker>> onPlanned) {
    whenDone(
        getService().planWorker(getView().header().getId(), task),
        planned -> onPlanned.accept(planned.map(address -> getWorker(WorkerId.of(address)))));
  }

  /** Concurrent fetches of one output are merged. */
  void fetchOutput(int producer, NightlyMachine target, Runnable onFetched) {
    if (target.storedOutputs.get(producer)) {
      onFetched.run();
      return;
    }
    List<Runnable> waiters = target.downloads.computeIfAbsent(producer, _ -> new ArrayList<>());
    waiters.add(onFetched);
    if (waiters.size() == 1) {
      startDownload(producer, target);
    }
  }

  /** Earlier consumers forward the output while they receive it. */
  private void startDownload(int producer, NightlyMachine target) {
    List<NightlyMachine> sources =
        machines.stream()
            .filter(machine -> machine.isAlive && !machine.equals(target))
            .filter(
                machine ->
                    machine.storedOutputs.get(producer) || machine.downloads.containsKey(producer))
            .sorted(Comparator.comparingInt(machine -> machine.outboundCount))
            .limit(2)
            .toList();
    Runnable retry = () -> startDownload(producer, target);
    if (machines.stream()
        .noneMatch(machine -> machine.isAlive && machine.storedOutputs.get(producer))) {
      events.schedule(VIEW_INTERVAL, retry);
      return;
    }
    // The next step counts the streams again, and until then other targets must see this one.
    sources.forEach(source -> source.outboundCount++);
    hardware.startTransfer(
        sources,
        target,
        NightlyAttempt.getSizeBytes(tasks.get(producer)),
        isComplete -> {
          if (isComplete) {
            target.storedOutputs.set(producer);
            requireNonNull(target.downloads.remove(producer)).forEach(Runnable::run);
          } else if (target.isAlive) {
            retry.run();
          }
        });
  }
}
