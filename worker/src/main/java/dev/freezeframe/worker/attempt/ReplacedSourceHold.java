package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Assignment;
import java.util.concurrent.Executor;

/**
 * Keeps the processes of an attempt stopped, after a restart has replaced sources, until they are
 * known not to have accessed one. The restart found them frozen, so a reader never executes again.
 */
final class ReplacedSourceHold {
  private final TaskExecution execution;
  private final Executor events;
  private int sourceCount;
  private int checkedSourceCount;
  private boolean hasAccessedSource;

  /** {@code events} runs a callback on the control thread and then reconciles the attempt. */
  ReplacedSourceHold(TaskExecution execution, Executor events) {
    this.execution = execution;
    this.events = events;
  }

  /** Restarts only append to {@link Assignment#getReplacedSourcesList}. */
  void updateAssignment(Assignment assignment) {
    int count = assignment.getReplacedSourcesCount();
    if (count > sourceCount) {
      sourceCount = count;
      execution.guardSources(
          assignment.getReplacedSourcesList(),
          () -> events.execute(() -> hasAccessedSource = true),
          () -> events.execute(() -> checkedSourceCount = count));
    }
  }

  boolean isHeld() {
    return hasAccessedSource || checkedSourceCount < sourceCount;
  }

  boolean hasAccessedSource() {
    return hasAccessedSource;
  }
}
