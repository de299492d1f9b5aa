package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The receivers of one run that do not start yet, because they could take a resource from a task
 * that they would then wait for.
 *
 * <p>At first that applies only to senders and receivers in pools with more tasks than slots.
 * Channels impose no start order, and a receiver may have work to do long before its last sender is
 * ready, so it applies to all tasks only once a receiver has had to be restarted. A shortage of CPU
 * slots extends it only to the tasks that were waiting for a slot, and to those that wait for them.
 */
final class ReceiverDeferral {
  /** An update visits every task, so its delay is proportional to their number. */
  private static final Duration UPDATE_DELAY_PER_TASK = Duration.ofNanos(30_000);

  private final Run run;
  private final WaitGraph waitGraph;
  private final RunSchedule.Timers timers;
  private final IntConsumer onChanged;

  /** The senders that start first, and the receivers that wait for that. */
  private final BitSet contendingTasks = new BitSet();

  /** The contending tasks whose start the receivers wait for. */
  private final BitSet awaitedTasks = new BitSet();

  /** Views share the set, so it is only ever replaced. */
  private BitSet deferredTasks = new BitSet();

  private boolean isUpdateScheduled;

  /** {@code onChanged} gets each task that becomes deferred, or ceases to be, after this call. */
  ReceiverDeferral(Run run, WaitGraph waitGraph, RunSchedule.Timers timers, IntConsumer onChanged) {
    this.run = run;
    this.waitGraph = waitGraph;
    this.timers = timers;
    this.onChanged = onChanged;
    if (run.getGraph().hasChannels()) {
      findTasksInContendedPools();
    }
  }

  private void findTasksInContendedPools() {
    var graph = run.getGraph();
    var allTasks =
        new PoolOccupancy(
            graph.getPlan().getSettings().getPoolDepthsMap(),
            IntStream.range(0, graph.getTaskCount()).mapToObj(graph::getRequirements));
    IntStream.range(0, graph.getTaskCount())
        .filter(task -> allTasks.getFreeSlotCount(graph.getRequirements(task)) < 0)
        .forEach(contendingTasks::set);
    if (contendingTasks.stream().anyMatch(waitGraph::isReceiver)) {
      awaitedTasks.or(contendingTasks);
      deferredTasks = waitGraph.findDeferrableReceivers(awaitedTasks::get, contendingTasks::get);
    } else {
      contendingTasks.clear();
    }
  }

  /** The predicate does not change, so any thread may use it. */
  IntPredicate getDeferredTasks() {
    return deferredTasks::get;
  }

  boolean isDeferred(int task) {
    return deferredTasks.get(task);
  }

  void extendToAllTasks() {
    contendingTasks.set(0, run.getGraph().getTaskCount());
    awaitedTasks.or(contendingTasks);
    updateDeferral();
  }

  /** Defers the receivers among {@code tasks} until those that are ready now have started. */
  void extendToTasks(BitSet tasks) {
    contendingTasks.or(tasks);
    tasks.stream().filter(run::isReady).forEach(awaitedTasks::set);
    updateDeferral();
  }

  void requestUpdate() {
    if (!contendingTasks.isEmpty() && !isUpdateScheduled) {
      isUpdateScheduled = true;
      timers.schedule(
          UPDATE_DELAY_PER_TASK.multipliedBy(run.getGraph().getTaskCount()),
          () -> {
            isUpdateScheduled = false;
            updateDeferral();
          });
    }
  }

  private void updateDeferral() {
    if (!RunStates.isFinished(run.getHeader())) {
      BitSet changed = (BitSet) deferredTasks.clone();
      deferredTasks = waitGraph.findDeferrableReceivers(awaitedTasks::get, contendingTasks::get);
      changed.xor(deferredTasks);
      changed.stream().forEach(onChanged);
    }
  }
}
