package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskState;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Tells how far the live reruns of one run have come.
 *
 * <p>A rerun's <em>position</em> is its {@linkplain StartOffsets start offset} plus the running
 * time since its assignment. Once it has repeated the work of its predecessors, it is behind the
 * run's running time by at most that work. The run's clock does not advance for a task whose offset
 * exceeds the lowest position: a receiver that starts 8 s after its sender is given those 8 s
 * again. A position advances with time alone, so the members of a cycle do not block each other.
 */
final class RepeatedWork {
  /** An attempt that was assigned further in the future shows that the clock was set back. */
  private static final long CLOCK_TOLERANCE_MS = 1000;

  /** The attempt's position is {@code lagMs} behind the present until {@code endMs}. */
  private record Lag(int task, AttemptState attempt, long lagMs, long endMs) {}

  private final Run run;
  private final StartOffsets offsets;

  /** Outdated entries are dropped when they reach the head. */
  private final Queue<Lag> lags =
      new PriorityQueue<>(Comparator.comparingLong(Lag::lagMs).reversed());

  RepeatedWork(Run run) {
    this.run = run;
    this.offsets = new StartOffsets(run);
  }

  /** Returns 0 until the first supersession, which sends the assignments that it affects again. */
  long computeOffsetMs(int task) {
    return run.getHeader().getSupersessionCount() > 0 ? offsets.computeOffsetMs(task) : 0;
  }

  void addIfRerun(int task) {
    TaskState state = run.getTask(task);
    if (state.getPhase() != TaskState.Phase.ASSIGNED || state.getEarlierCount() == 0) {
      return;
    }
    long workMs =
        state.getEarlierList().stream()
            .filter(AttemptState::hasWorker)
            .mapToLong(old -> old.getEndedAtRunningTimeMs() - old.getAssignedAtRunningTimeMs())
            .reduce(0, Math::max);
    AttemptState attempt = state.getCurrent();
    long lagMs = attempt.getAssignedAtRunningTimeMs() - offsets.computeOffsetMs(task);
    lags.add(new Lag(task, attempt, lagMs, attempt.getAssignedAtRunningTimeMs() + workMs));
    lags.add(new Lag(task, attempt, Math.min(lagMs, workMs), Long.MAX_VALUE));
  }

  /** Returns the lowest position of a live rerun at {@code nowMs}. */
  OptionalLong findPositionMs(long nowMs) {
    while (!lags.isEmpty() && !isCurrent(lags.element(), nowMs)) {
      lags.remove();
    }
    return lags.isEmpty() ? OptionalLong.empty() : OptionalLong.of(nowMs - lags.element().lagMs());
  }

  private boolean isCurrent(Lag lag, long nowMs) {
    TaskState state = run.getTask(lag.task());
    return state.getPhase() == TaskState.Phase.ASSIGNED
        && state.getCurrent().getNumber() == lag.attempt().getNumber()
        && nowMs < lag.endMs()
        && lag.attempt().getAssignedAtRunningTimeMs() <= nowMs + CLOCK_TOLERANCE_MS;
  }
}
