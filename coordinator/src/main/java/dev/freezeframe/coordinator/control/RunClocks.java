package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.membership.SessionListener;
import dev.freezeframe.coordinator.membership.WorkerSession;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.ClockAnswer;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerReport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Keeps a {@link RunClock} for each unfinished run with channels, and passes it its events. */
final class RunClocks implements StateListener, SessionListener {
  private final Function<Run, RunClock> clockFactory;
  private final Map<String, RunClock> clocksByRun = new LinkedHashMap<>();

  RunClocks(Function<Run, RunClock> clockFactory) {
    this.clockFactory = clockFactory;
  }

  /** Adds to {@code assignment} what its worker needs to follow the run's clock. */
  void describeAttempt(Assignment.Builder assignment) {
    findClock(assignment.getAttempt().getRun())
        .ifPresent(clock -> clock.describeAttempt(assignment));
  }

  @Override
  public void onRunAdded(Run run) {
    if (RunStates.isFinished(run.getHeader())) {
      onRunRemoved(run);
    } else if (run.getGraph().hasChannels()) {
      clocksByRun.computeIfAbsent(run.getId(), _ -> clockFactory.apply(run)).onHeaderChanged();
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    onRunAdded(run);
  }

  @Override
  public void onRunRemoved(Run run) {
    Optional.ofNullable(clocksByRun.remove(run.getId())).ifPresent(RunClock::close);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    if (previous.getEarlierCount() > 0 && previous.getPhase() != TaskState.Phase.ASSIGNED) {
      findClock(run.getId()).ifPresent(clock -> clock.onRerunChanged(task));
    }
  }

  @Override
  public void onSessionEstablished(WorkerSession session) {
    clocksByRun.values().forEach(clock -> clock.repeatRound(session.getWorker()));
  }

  @Override
  public void onReport(WorkerSession session, WorkerReport report) {
    for (String run : report.getClockRequestsList()) {
      findClock(run).ifPresent(clock -> clock.requestRound(session.getWorker()));
    }
    for (ClockAnswer answer : report.getClockAnswersList()) {
      findClock(answer.getRun()).ifPresent(clock -> clock.onAnswer(session.getWorker(), answer));
    }
  }

  private Optional<RunClock> findClock(String run) {
    return Optional.ofNullable(clocksByRun.get(run));
  }
}
