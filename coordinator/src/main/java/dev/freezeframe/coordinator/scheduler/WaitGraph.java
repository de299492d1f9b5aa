package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which unfinished tasks of one run may wait for which, through dependencies and channels. */
final class WaitGraph {
  private final Run run;

  /** The strongly connected component of each task. Computed on first use, which is rare. */
  private int @Nullable [] components;

  WaitGraph(Run run) {
    this.run = run;
  }

  /**
   * Returns {@code roots} and the unfinished tasks that a path of unfinished tasks leads to from
   * them.
   */
  BitSet findDownstreamTasks(IntStream roots) {
    BitSet downstream = new BitSet();
    Reachability.addReachableTasks(roots, run::listUnfinishedSuccessors, downstream);
    return downstream;
  }

  boolean isReceiver(int task) {
    return run.getGraph().getSenders(task).length > 0;
  }

  /** Returns an ID that two tasks share if each of them may wait for the other. */
  int getComponent(int task) {
    return getComponents()[task];
  }

  /**
   * Returns the receivers among {@code candidates} that are downstream of a failed task, or of a
   * pending task among {@code awaitedTasks} which cannot in turn wait for them. Deferring their
   * start therefore blocks no run.
   */
  BitSet findDeferrableReceivers(IntPredicate awaitedTasks, IntPredicate candidates) {
    int[] componentsByTask = getComponents();
    IntStream roots =
        IntStream.range(0, run.getGraph().getTaskCount())
            .filter(awaitedTasks)
            .filter(task -> run.getTask(task).getPhase() == TaskState.Phase.PENDING);
    IntStream laterComponentEntries =
        findDownstreamTasks(roots).stream()
            .flatMap(
                task ->
                    run.listUnfinishedSuccessors(task)
                        .filter(
                            successor -> componentsByTask[successor] != componentsByTask[task]));
    BitSet waiting = findDownstreamTasks(laterComponentEntries);
    waiting.or(run.getBlockedTasks());
    return waiting.stream()
        .filter(candidates.and(this::isReceiver))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  void clearComponents() {
    components = null;
  }

  private int[] getComponents() {
    if (components == null || components.length < run.getGraph().getTaskCount()) {
      components = run.getGraph().findWaitComponents();
    }
    return components;
  }
}
