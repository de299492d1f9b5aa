package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Tells how far the reruns of one run have come.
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

  /**
   * The position of {@code task} is {@code lagMs} behind the running time until {@code endMs},
   * because of the rerun that was assigned at {@code startMs}.
   */
  private record Lag(int task, int attemptNumber, long lagMs, long startMs, long endMs) {}

  private final Run run;
  private final BitSet upstreamTasks;
  private final StartOffsets offsets;
  private final Map<Integer, Long> inheritedLagsMsByTask = new HashMap<>();

  /** Outdated entries are dropped when they reach the head. */
  private final Queue<Lag> lags =
      new PriorityQueue<>(Comparator.comparingLong(Lag::lagMs).reversed());

  /** Only the reruns of {@code upstreamTasks} count. */
  RepeatedWork(Run run, BitSet upstreamTasks) {
    this.run = run;
    this.upstreamTasks = upstreamTasks;
    this.offsets = new StartOffsets(run);
  }

  /** Returns 0 until the first supersession, which sends the assignments that it affects again. */
  long computeOffsetMs(int task) {
    return run.getHeader().getSupersessionCount() > 0 ? offsets.computeOffsetMs(task) : 0;
  }

  void addIfRerun(int task) {
    TaskState state = run.getTask(task);
    if (!upstreamTasks.get(task)
        || state.getEarlierCount() == 0
        || !state.getCurrent().hasWorker()) {
      return;
    }
    long workMs =
        state.getEarlierList().stream()
            .filter(AttemptState::hasWorker)
            .mapToLong(old -> old.getEndedAtRunningTimeMs() - old.getAssignedAtRunningTimeMs())
            .reduce(0, Math::max);
    int number = state.getCurrent().getNumber();
    long startMs = state.getCurrent().getAssignedAtRunningTimeMs();
    long lagMs = startMs - offsets.computeOffsetMs(task);
    lags.add(new Lag(task, number, lagMs, startMs, startMs + workMs));
    lags.add(new Lag(task, number, Math.min(lagMs, workMs), startMs, Long.MAX_VALUE));
  }

  /** Returns the lowest position of an unfinished task at the running time {@code nowMs}. */
  OptionalLong findPositionMs(long nowMs) {
    while (!lags.isEmpty()) {
      Lag lag = lags.element();
      TaskState state = run.getTask(lag.task());
      boolean isValid =
          state.getCurrent().getNumber() == lag.attemptNumber()
              && nowMs < lag.endMs()
              && lag.startMs() <= nowMs + CLOCK_TOLERANCE_MS;
      if (isValid
          && (state.getPhase() == TaskState.Phase.PENDING
              || state.getPhase() == TaskState.Phase.ASSIGNED)) {
        return OptionalLong.of(nowMs - lag.lagMs());
      }
      lags.remove();
      if (isValid && lag.endMs() == Long.MAX_VALUE) {
        passToSuccessors(lag);
      }
    }
    return OptionalLong.empty();
  }

  /** The tasks that have waited for a late one are late too. */
  private void passToSuccessors(Lag lag) {
    IntStream.concat(
            Arrays.stream(run.getGraph().getDependents(lag.task())),
            run.getGraph().getTask(lag.task()).getReceiversList().stream()
                .mapToInt(Integer::intValue))
        .filter(upstreamTasks::get)
        .filter(task -> inheritedLagsMsByTask.getOrDefault(task, 0L) < lag.lagMs())
        .forEach(
            task -> {
              inheritedLagsMsByTask.put(task, lag.lagMs());
              int number = run.getTask(task).getCurrent().getNumber();
              lags.add(new Lag(task, number, lag.lagMs(), lag.startMs(), lag.endMs()));
            });
  }
}
