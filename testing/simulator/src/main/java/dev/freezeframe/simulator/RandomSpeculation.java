package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Slows machines, so that the scheduler moves and duplicates attempts. It also proposes such
 * records for arbitrary attempts and workers, which the replicas must refuse unless they are safe.
 */
final class RandomSpeculation {
  /** The longest period of faults of any scenario. */
  private static final Duration ACTIVE_PERIOD = Duration.ofSeconds(20);

  private static final int MAX_INTERVAL_MS = 150;

  private final Simulation simulation;
  private final EventQueue events;

  private RandomSpeculation(Simulation simulation) {
    this.simulation = simulation;
    this.events = simulation.events;
  }

  /** Must be called before {@code scenario} runs. */
  static SeededScenario addTo(SeededScenario scenario) {
    new RandomSpeculation(scenario.getSimulation()).scheduleAction();
    return scenario;
  }

  private void scheduleAction() {
    if (events.getNanoTime() >= ACTIVE_PERIOD.toNanos()) {
      simulation.getWorkers().forEach(worker -> worker.setCpuPercent(100));
      return;
    }
    events.schedule(
        events.drawDuration(MAX_INTERVAL_MS),
        () -> {
          if (events.drawBoolean(0.01)) {
            events
                .drawElement(simulation.getWorkers())
                .setCpuPercent(events.drawElement(List.of(5, 20, 100)));
          }
          List<String> runs = simulation.state.getRetainedRunIds();
          if (!runs.isEmpty()) {
            proposeRecord(simulation.state.getRun(events.drawElement(runs)));
          }
          scheduleAction();
        });
  }

  private void proposeRecord(RunSnapshot run) {
    List<Integer> liveTasks =
        IntStream.range(0, run.getTasksCount())
            .filter(task -> run.getTasks(task).getPhase() == TaskState.Phase.ASSIGNED)
            .boxed()
            .toList();
    if (liveTasks.isEmpty()) {
      return;
    }
    int task = events.drawElement(liveTasks);
    AttemptId attempt = simulation.state.getCurrentAttempt(run.getHeader().getId(), task);
    LogRecord.Builder record = LogRecord.newBuilder().setRun(attempt.getRun());
    switch (events.drawInt(0, 19)) {
      case 0 -> record.setAttemptDebugged(attempt);
      case 1 -> record.setAttemptMoved(attempt);
      default ->
          record.setDuplicateAssigned(
              AttemptAssigned.newBuilder()
                  .setAttempt(
                      attempt.toBuilder()
                          .setNumber(TaskStates.getNextAttemptNumber(run.getTasks(task))))
                  .setWorker(
                      events
                          .drawElement(simulation.getWorkers())
                          .getRegistration()
                          .getIncarnation()));
    }
    simulation.client.commitRecord(record);
  }
}
