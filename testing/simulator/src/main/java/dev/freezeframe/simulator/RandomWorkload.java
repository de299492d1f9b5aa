package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Generates workflows that can always finish. Tasks come in groups, which are cycles of channels;
 * every other edge leads to a later group; and a task on a cycle closes its channels before it
 * waits for the end of its stream. Each attempt runs a different program.
 */
final class RandomWorkload {
  static final String SAFEPOINT_LABEL = "label";

  private static final int MAX_TASK_COUNT = 10;
  private static final int MAX_BUILD_TASK_COUNT = 40;
  private static final int MAX_COMPUTE_MS = 1500;
  private static final int LARGE_PADDING_BYTES = 50_000;
  private static final Duration TASK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final EventQueue events;
  private final BooleanSupplier mayFail;
  private final int maxProgramLength;
  private final Contention contention;
  private final Map<String, Integer> poolDepths = new HashMap<>();
  private final List<TaskPlan.Builder> tasks = new ArrayList<>();

  private RandomWorkload(
      EventQueue events, BooleanSupplier mayFail, int maxProgramLength, Contention contention) {
    this.contention = contention;
    this.events = events;
    this.mayFail = mayFail;
    this.maxProgramLength = maxProgramLength;
  }

  /** Returns a workload whose attempts sometimes fail if they start while {@code mayFail} holds. */
  static Workload generateWorkload(
      EventQueue events, BooleanSupplier mayFail, Contention contention) {
    return generateWorkload(events, mayFail, contention, /* extraTaskCount= */ 0);
  }

  /** The last {@code extraTaskCount} tasks have no channels. */
  static Workload generateWorkload(
      EventQueue events, BooleanSupplier mayFail, Contention contention, int extraTaskCount) {
    // Many short tasks without channels, as in a Ninja build, fill the queues of the workers.
    boolean isBuild = events.drawBoolean(0.25);
    var generator =
        new RandomWorkload(
            events, mayFail, isBuild ? 2 : events.drawElement(List.of(4, 12, 60)), contention);
    int taskCount = events.drawInt(1, isBuild ? MAX_BUILD_TASK_COUNT : MAX_TASK_COUNT);
    while (generator.tasks.size() < taskCount) {
      if (isBuild) {
        generator.addBuildTask();
      } else {
        generator.addGroup(events.drawBoolean(0.25) ? events.drawInt(2, 3) : 1);
      }
    }
    for (int count = 0; count < extraTaskCount; count++) {
      generator.addBuildTask();
    }
    for (TaskPlan.Builder task : generator.tasks) {
      if (events.drawBoolean(0.3)) {
        task.addOutputs("output");
      }
      task.setSpeculate(Workload.getTaskIndex(task.getName()) % 3 != 2);
    }
    if (contention != Contention.NONE) {
      generator.tasks.forEach(generator::reserveMemory);
    }
    if (contention == Contention.ALL) {
      generator.tasks.forEach(generator::requireCpusAndPool);
      generator.shufflePriorities();
    }
    RunCreated options =
        RunCreated.newBuilder()
            .setFailurePolicyValue(events.drawInt(0, FailurePolicy.FAILURE_POLICY_FREEZE_VALUE))
            .setPaused(events.drawBoolean(0.1))
            .build();
    return new Workload(
        generator.tasks.stream().map(TaskPlan.Builder::build).toList(),
        generator.poolDepths,
        options,
        generator::createProgram);
  }

  /** A whole cycle fits on one worker. Any other task may need all of a worker's memory. */
  private void reserveMemory(TaskPlan.Builder task) {
    int quarterCount = events.drawInt(0, task.hasChannelCycle() ? 1 : 4);
    task.getRequirementsBuilder()
        .setMemoryBytes(ClusterShape.WORKER_MEMORY_BYTES / 4 * quarterCount);
  }

  private void requireCpusAndPool(TaskPlan.Builder task) {
    task.getRequirementsBuilder()
        .setMilliCpus(events.drawElement(List.of(500, 1000, 1000, 2000, 4000, 8000)));
    if (events.drawBoolean(0.6)) {
      String pool = "pool-" + events.drawInt(1, 2);
      poolDepths.computeIfAbsent(pool, _ -> events.drawInt(1, 2));
      task.getRequirementsBuilder().setPool(pool);
    }
  }

  /** Priorities that ignore the channels let receivers start before their senders. */
  private void shufflePriorities() {
    tasks.forEach(task -> task.setPriority(events.drawInt(1, 1000)));
  }

  private void addBuildTask() {
    TaskPlan.Builder task = Workload.createTask(tasks.size()).setRetries(events.drawInt(0, 1));
    if (!tasks.isEmpty() && events.drawBoolean(0.3)) {
      task.addDependencies(events.drawInt(0, tasks.size() - 1));
    }
    tasks.add(task);
  }

  private void addGroup(int size) {
    int first = tasks.size();
    for (int index = first; index < first + size; index++) {
      TaskPlan.Builder task = Workload.createTask(index).setRetries(events.drawInt(0, 1));
      if (size > 1) {
        task.setChannelCycle(first).addReceivers(first + (index - first + 1) % size);
      }
      boolean receives = size > 1;
      for (int earlier = 0; earlier < first; earlier++) {
        if (events.drawBoolean(0.2)) {
          task.addDependencies(earlier);
        }
        if (events.drawBoolean(0.25)) {
          tasks.get(earlier).addReceivers(index);
          receives = true;
        }
      }
      if (!receives && events.drawBoolean(0.2)) {
        task.setTimeoutMs(TASK_TIMEOUT.toMillis());
      }
      tasks.add(task);
    }
  }

  private List<Instruction> createProgram(AttemptId attempt) {
    TaskPlan plan = tasks.get(attempt.getTask()).build();
    boolean fails = mayFail.getAsBoolean() && events.drawBoolean(0.08);
    if (fails && plan.hasTimeoutMs()) {
      return List.of(new Instruction.Compute(Duration.ofHours(1)));
    }
    List<Instruction> program = new ArrayList<>();
    program.add(new Instruction.Call(new Request.Connect(events.drawBoolean(0.5))));
    if (events.drawBoolean(0.2)) {
      program.add(new Instruction.ArmTimer());
    }
    for (int i = events.drawInt(1, plan.hasTimeoutMs() ? 1 : maxProgramLength); i > 0; i--) {
      program.add(createInstruction(plan));
    }
    for (int receiver : plan.getReceiversList()) {
      if (plan.hasChannelCycle() || events.drawBoolean(0.4)) {
        program.add(new Instruction.Call(new Request.CloseChannel(Workload.getTaskName(receiver))));
      }
    }
    if (events.drawBoolean(0.8)) {
      boolean polls = contention == Contention.ALL && events.drawBoolean(0.3);
      program.add(
          polls
              ? new Instruction.Poll(POLL_INTERVAL)
              : new Instruction.Drain(events.drawInt(1, 3)));
    }
    program.add(new Instruction.Compute(events.drawDuration(MAX_COMPUTE_MS / 5.0)));
    if (fails) {
      program.add(events.drawInt(0, program.size()), new Instruction.Fail());
    }
    return program;
  }

  private Instruction createInstruction(TaskPlan plan) {
    if (plan.getReceiversCount() > 0 && events.drawBoolean(0.4)) {
      return new Instruction.Send(
          events.drawElement(plan.getReceiversList()),
          events.drawInt(1, 4),
          events.drawBoolean(0.02) ? LARGE_PADDING_BYTES : 0);
    }
    Duration duration = events.drawDuration(MAX_COMPUTE_MS);
    return switch (events.drawInt(0, 3)) {
      case 0 -> new Instruction.Call(new Request.Safepoint(SAFEPOINT_LABEL));
      case 1 -> new Instruction.Call(new Request.Receive(1, OptionalLong.of(duration.toNanos())));
      default -> new Instruction.Compute(duration);
    };
  }
}
