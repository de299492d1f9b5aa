package dev.freezeframe.coordinator.scheduler;

import com.google.common.collect.Comparators;
import dev.freezeframe.coordinator.state.Run;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The cycles of one run that have given up memory because they do not fit on the workers. Their
 * ready tasks start only together, so that the early ones do not take that memory again.
 *
 * <p>A member may end without the message that it waits for, and the cycle can then finish. So the
 * restriction expires, after a delay that doubles with each use.
 */
final class OversizedCycles {
  private static final Duration FIRST_DELAY = Duration.ofMinutes(10);
  private static final Duration MAX_DELAY = Duration.ofDays(1);

  private final Run run;
  private final WaitGraph waitGraph;
  private final RunSchedule.Timers timers;
  private final Map<Integer, List<Integer>> membersByTask = new HashMap<>();
  private Duration delay = FIRST_DELAY;

  OversizedCycles(Run run, WaitGraph waitGraph, RunSchedule.Timers timers) {
    this.run = run;
    this.waitGraph = waitGraph;
    this.timers = timers;
  }

  void addCycleOf(int task) {
    if (membersByTask.containsKey(task)) {
      return;
    }
    int component = waitGraph.getComponent(task);
    List<Integer> members =
        IntStream.range(0, run.getGraph().getTaskCount())
            .filter(member -> waitGraph.getComponent(member) == component)
            .boxed()
            .toList();
    members.forEach(member -> membersByTask.put(member, members));
    timers.schedule(delay, () -> members.forEach(membersByTask::remove));
    delay = Comparators.min(delay.multipliedBy(2), MAX_DELAY);
  }

  /**
   * Returns the members of the cycle of {@code task} if it is restricted, or else {@code other}.
   */
  List<Integer> getMembersOrDefault(int task, List<Integer> other) {
    return membersByTask.getOrDefault(task, other);
  }

  /**
   * Returns whether a restarted member of the restricted cycle of {@code task} is not ready yet.
   */
  boolean hasUnreapedPeer(int task) {
    return getMembersOrDefault(task, List.of()).stream()
        .anyMatch(member -> run.getTask(member).hasUnreaped());
  }
}
