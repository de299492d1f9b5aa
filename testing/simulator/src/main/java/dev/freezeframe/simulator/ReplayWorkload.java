package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Generates a graph of channels with cycles and fan-in, whose tasks run the same program in each
 * attempt. The programs are the projections of one valid execution, so they finish in any order of
 * delivery.
 */
final class ReplayWorkload {
  private static final int MAX_TASK_COUNT = 7;
  private static final int MAX_SEND_COUNT = 150;
  private static final int MAX_COMPUTE_MS = 800;
  private static final int LARGE_PADDING_BYTES = 300_000;

  /** How a task's attempts differ. */
  private enum Behavior {
    /** Its messages depend only on the order of its inputs. */
    DETERMINISTIC,
    /** It polls at random, and its messages are always the same. */
    POLLING,
    /** It polls at random, and its messages depend on what it has received. */
    TIMING_DEPENDENT,
    /** Some of its messages name the attempt. */
    STAMPED
  }

  private final EventQueue events;
  private final BooleanSupplier mayFail;
  private final List<TaskPlan.Builder> tasks = new ArrayList<>();
  private final List<Behavior> behaviors = new ArrayList<>();
  private final List<List<Instruction>> programs = new ArrayList<>();

  private ReplayWorkload(EventQueue events, BooleanSupplier mayFail) {
    this.events = events;
    this.mayFail = mayFail;
  }

  /** With {@code isDeterministic}, every replay that follows its history repeats its messages. */
  static Workload generateWorkload(
      EventQueue events, boolean isDeterministic, BooleanSupplier mayFail) {
    var generator = new ReplayWorkload(events, mayFail);
    generator.generateGraph(isDeterministic);
    generator.generatePrograms();
    return new Workload(
        generator.tasks.stream().map(TaskPlan.Builder::build).toList(),
        Map.of(),
        RunCreated.newBuilder().setFailurePolicy(FailurePolicy.FAILURE_POLICY_CONTINUE).build(),
        generator::createProgram);
  }

  private void generateGraph(boolean isDeterministic) {
    int taskCount = events.drawInt(2, MAX_TASK_COUNT);
    double backwardProbability = events.drawElement(List.of(0.0, 0.2, 0.5));
    for (int task = 0; task < taskCount; task++) {
      tasks.add(Workload.createTask(task).setRetries(1));
      behaviors.add(
          isDeterministic || events.drawBoolean(0.5)
              ? Behavior.DETERMINISTIC
              : events.drawElement(List.of(Behavior.values())));
      programs.add(new ArrayList<>());
      for (int receiver = 0; receiver < taskCount; receiver++) {
        if (receiver == task + 1
            || (receiver != task
                && events.drawBoolean(receiver > task ? 0.3 : backwardProbability))) {
          tasks.getLast().addReceivers(receiver);
        }
      }
    }
  }

  private void generatePrograms() {
    int[] inboundCounts = new int[tasks.size()];
    for (int step = events.drawInt(1, MAX_SEND_COUNT); step > 0; step--) {
      int task = events.drawInt(0, tasks.size() - 1);
      List<Instruction> program = programs.get(task);
      program.add(new Instruction.ReceiveUntil(inboundCounts[task] - events.drawInt(0, 2)));
      program.add(new Instruction.Compute(events.drawDuration(MAX_COMPUTE_MS)));
      if (tasks.get(task).getReceiversCount() > 0) {
        Instruction.Send send =
            new Instruction.Send(
                events.drawElement(tasks.get(task).getReceiversList()),
                events.drawInt(1, 3),
                events.drawBoolean(0.01) ? LARGE_PADDING_BYTES : 0,
                drawContent(behaviors.get(task)));
        program.add(send);
        inboundCounts[send.receiver()] += send.messageCount();
      }
    }
    IntStream.range(0, tasks.size()).forEach(this::addEnd);
  }

  private Instruction.Content drawContent(Behavior behavior) {
    return behavior == Behavior.POLLING
        ? Instruction.Content.NOTHING
        : behavior == Behavior.STAMPED && events.drawBoolean(0.2)
            ? Instruction.Content.ATTEMPT
            : Instruction.Content.INPUTS;
  }

  /** The channels of a task that does not wait for the end of its stream may end with its exit. */
  private void addEnd(int task) {
    List<Instruction> program = programs.get(task);
    boolean drains = events.drawBoolean(0.7);
    for (int receiver : tasks.get(task).getReceiversList()) {
      if (drains || events.drawBoolean(0.5)) {
        program.add(new Instruction.Call(new Request.CloseChannel(Workload.getTaskName(receiver))));
      }
    }
    if (drains) {
      program.add(new Instruction.Drain(events.drawInt(1, 3)));
    }
    program.add(new Instruction.Compute(events.drawDuration(10 * MAX_COMPUTE_MS)));
  }

  private List<Instruction> createProgram(AttemptId attempt) {
    Behavior behavior = behaviors.get(attempt.getTask());
    boolean polls = behavior == Behavior.POLLING || behavior == Behavior.TIMING_DEPENDENT;
    List<Instruction> program = new ArrayList<>();
    program.add(new Instruction.Call(new Request.Connect(events.drawBoolean(0.5))));
    for (Instruction instruction : programs.get(attempt.getTask())) {
      if (polls && events.drawBoolean(0.3)) {
        Duration timeout = events.drawDuration(MAX_COMPUTE_MS);
        program.add(
            new Instruction.Call(new Request.Receive(2, OptionalLong.of(timeout.toNanos()))));
      }
      program.add(instruction);
    }
    if (mayFail.getAsBoolean() && events.drawBoolean(0.1)) {
      program.add(events.drawInt(1, program.size()), new Instruction.Fail());
    }
    return program;
  }
}
