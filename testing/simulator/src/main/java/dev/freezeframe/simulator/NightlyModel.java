package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.worker.channel.endpoint.Request;
import dev.freezeframe.workflow.WorkflowPlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A build with the proportions, durations and sizes of the nightly benchmark, on one-slot machines.
 * Its tests send to one collector. Transfers have a fixed rate, and do not compete.
 */
final class NightlyModel {
  private static final int TASKS_PER_MACHINE = 15;
  private static final double MEDIAN_CPU_MS = 1_700;
  private static final double MAX_CPU_MS = 60_000;
  private static final double MEDIAN_LARGE_OUTPUT_BYTES = 145e6;
  private static final double MAX_SIZE_FACTOR = 10;
  private static final long SMALL_OUTPUT_BYTES = 60_000;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** What the slow machines lack. */
  enum Slowness {
    NONE,
    /** They compute, save and fetch at a fifth of the speed, and report stolen CPU time. */
    CPU,
    /** They save and fetch at a tenth of the speed, and report nothing. */
    TRANSFERS
  }

  /** What the scheduler may do with a late attempt. */
  enum Policy {
    WAIT,
    MOVE,
    /** Every task has {@code speculate: true}. Tests are still moved, since they have channels. */
    DUPLICATE
  }

  /**
   * @param tailSeconds from when 90% of the machines had ended their last attempt
   */
  record Outcome(double totalSeconds, double tailSeconds, int extraAttemptCount) {}

  private final SplittableRandom random;
  private final Simulation simulation;
  private final List<TaskPlan.Builder> tasks = new ArrayList<>();
  private final List<List<Instruction>> programs = new ArrayList<>();

  NightlyModel(long seed, int machineCount, Policy policy, boolean hasEstimates) {
    random = new SplittableRandom(seed);
    Interceptor interceptor =
        new Interceptor() {
          @Override
          public boolean replacesLateAttempts() {
            return policy != Policy.WAIT;
          }
        };
    simulation =
        new Simulation(
            new EventQueue(seed),
            new ClusterShape(machineCount, machineCount, 1, false),
            interceptor);
    addTasks(machineCount * TASKS_PER_MACHINE);
    for (TaskPlan.Builder task : tasks) {
      task.setSpeculate(policy == Policy.DUPLICATE);
      if (!hasEstimates) {
        task.clearEstimatedDurationMs();
      }
    }
  }

  /** The slow machines are slow from the start. */
  Outcome runBuild(Slowness slowness, int slowMachineCount) {
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedWorker> workers = new ArrayList<>(simulation.getWorkers());
    Collections.shuffle(workers, random);
    for (SimulatedWorker worker : workers.subList(0, slowMachineCount)) {
      switch (slowness) {
        case NONE -> {}
        case CPU -> worker.setCpuPercent(20);
        case TRANSFERS -> worker.setTransferPercent(10);
      }
    }
    WorkflowPlan plan =
        WorkflowPlanner.planWorkflow(
            WorkflowPlan.newBuilder()
                .addAllTasks(tasks.stream().map(TaskPlan.Builder::build).toList())
                .build());
    simulation.client.submitRun(
        new Workload(
            plan.getTasksList(),
            Map.of(),
            RunCreated.getDefaultInstance(),
            attempt -> programs.get(attempt.getTask())));
    Property.PROGRESS.check(
        simulation.runUntil(() -> findFinishedRun().isPresent(), TIMEOUT),
        () -> "the build has not succeeded");
    return measureRun(findFinishedRun().orElseThrow());
  }

  private Optional<RunSnapshot> findFinishedRun() {
    return simulation.state.getRunIds().stream()
        .map(simulation.state::getRun)
        .filter(run -> run.getHeader().getState() == RunHeader.State.SUCCEEDED)
        .findFirst();
  }

  private static Outcome measureRun(RunSnapshot run) {
    Map<String, Long> endsMs = new HashMap<>();
    int extraAttemptCount = 0;
    for (TaskState task : run.getTasksList()) {
      AttemptState attempt = task.getCurrent();
      endsMs.merge(attempt.getWorker().getWorker(), attempt.getEndedAtRunningTimeMs(), Math::max);
      extraAttemptCount += Math.max(attempt.getNumber(), task.getLastDuplicateNumber()) - 1;
    }
    List<Long> sortedMs = endsMs.values().stream().sorted().toList();
    long percentile90Ms = sortedMs.get(Math.ceilDiv(sortedMs.size() * 9, 10) - 1);
    return new Outcome(
        sortedMs.getLast() / 1000.0,
        (sortedMs.getLast() - percentile90Ms) / 1000.0,
        extraAttemptCount);
  }

  private void addTasks(int taskCount) {
    int linkCount = taskCount / 20;
    int testCount = 3 * linkCount;
    int compileCount = taskCount - linkCount - testCount - 1;
    int smallCount = taskCount * 17 / 30;
    int collector = taskCount - 1;
    for (int compile = 0; compile < compileCount; compile++) {
      addTask(List.of(), compile >= smallCount);
    }
    addTask(IntStream.range(0, smallCount).boxed().toList(), true);
    for (int link = 1; link < linkCount; link++) {
      addTask(
          IntStream.iterate(
                  smallCount + link - 1,
                  compile -> compile < compileCount,
                  compile -> compile + linkCount - 1)
              .boxed()
              .toList(),
          true);
    }
    for (int test = 0; test < testCount; test++) {
      addTask(List.of(compileCount + test % linkCount), true);
      tasks.getLast().addReceivers(collector);
      programs
          .getLast()
          .addAll(
              0,
              List.of(
                  new Instruction.Call(new Request.Connect(false)),
                  new Instruction.Send(collector, 1, 0)));
    }
    tasks.add(Workload.createTask(collector).setCommand("collect"));
    programs.add(
        List.of(new Instruction.Call(new Request.Connect(false)), new Instruction.Drain(16)));
  }

  private void addTask(List<Integer> dependencies, boolean hasLargeOutput) {
    long cpuMs = (long) Math.min(MEDIAN_CPU_MS * Math.exp(random.nextGaussian()), MAX_CPU_MS);
    long sizeBytes =
        hasLargeOutput
            ? (long)
                (MEDIAN_LARGE_OUTPUT_BYTES
                    * Math.min(Math.exp(random.nextGaussian()), MAX_SIZE_FACTOR))
            : SMALL_OUTPUT_BYTES;
    long inputBytes =
        dependencies.stream()
            .mapToLong(task -> simulation.outputBytes.getOrDefault(task, 0L))
            .sum();
    long transferMs = (inputBytes + sizeBytes) / SimulatedWorker.TRANSFER_BYTES_PER_MS;
    simulation.outputBytes.put(tasks.size(), sizeBytes);
    // As in the benchmark, an estimate is off by about 20%.
    long estimatedMs =
        1 + (long) ((double) (cpuMs + transferMs) * Math.exp(0.2 * random.nextGaussian()));
    tasks.add(
        Workload.createTask(tasks.size())
            .setCommand("build")
            .addAllDependencies(dependencies)
            .setEstimatedDurationMs(estimatedMs));
    programs.add(new ArrayList<>(List.of(new Instruction.Compute(Duration.ofMillis(cpuMs)))));
  }
}
