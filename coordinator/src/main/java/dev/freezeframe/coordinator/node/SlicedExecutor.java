package dev.freezeframe.coordinator.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs actions in order on a single-threaded executor, but has only one slice of them in that
 * executor's queue. However many actions wait here, they delay the executor's other work by one
 * slice. Thread-safe.
 */
final class SlicedExecutor implements Executor {
  private final Executor executor;
  private final int maxActionsPerSlice;
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();

  /** Positive exactly while a slice is queued or running. */
  private final AtomicInteger actionCount = new AtomicInteger();

  SlicedExecutor(Executor executor, int maxActionsPerSlice) {
    this.executor = executor;
    this.maxActionsPerSlice = maxActionsPerSlice;
  }

  @Override
  public void execute(Runnable action) {
    actions.add(action);
    if (actionCount.getAndIncrement() == 0) {
      executor.execute(this::runSlice);
    }
  }

  private void runSlice() {
    int sliceSize = Math.min(actionCount.get(), maxActionsPerSlice);
    for (int index = 0; index < sliceSize; index++) {
      actions.remove().run();
    }
    if (actionCount.addAndGet(-sliceSize) > 0) {
      executor.execute(this::runSlice);
    }
  }
}
