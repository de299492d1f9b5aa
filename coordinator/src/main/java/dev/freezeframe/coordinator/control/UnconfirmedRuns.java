package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Hands out the runs that succeed once the holders of their final outputs have answered. A run is
 * handed out again each second for as long as it waits.
 */
final class UnconfirmedRuns implements StateListener {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ControlThread thread;
  private final CoalescedAction check;
  private final Set<Run> changedRuns = new LinkedHashSet<>();
  private final Set<Run> delayedRuns = new HashSet<>();
  private final Queue<CompletableFuture<List<RunView>>> requests = new ArrayDeque<>();

  UnconfirmedRuns(ControlThread thread) {
    this.thread = thread;
    this.check = new CoalescedAction(thread, this::checkChangedRuns);
  }

  CompletableFuture<List<RunView>> takeRuns() {
    CompletableFuture<List<RunView>> request = new CompletableFuture<>();
    requests.add(request);
    check.request();
    return request;
  }

  @Override
  public void onRunAdded(Run run) {
    markChanged(run);
  }

  @Override
  public void onRunRemoved(Run run) {
    changedRuns.remove(run);
    delayedRuns.remove(run);
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    markChanged(run);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    markChanged(run);
  }

  @Override
  public void onManyTasksChanged(Run run, BitSet tasks) {
    markChanged(run);
  }

  @Override
  public void onGraphChanged(Run run) {
    markChanged(run);
  }

  void abandonAll() {
    requests.forEach(request -> request.completeExceptionally(RefusalException.createNotLeader()));
    requests.clear();
  }

  private void markChanged(Run run) {
    changedRuns.add(run);
    check.request();
  }

  private void checkChangedRuns() {
    for (Run run : List.copyOf(changedRuns)) {
      if (!run.awaitsOutputConfirmation()) {
        delayedRuns.remove(run);
        changedRuns.remove(run);
      } else if (delayedRuns.contains(run)) {
        changedRuns.remove(run);
      }
    }
    if (changedRuns.isEmpty() || requests.isEmpty()) {
      return;
    }
    List<Run> runs = List.copyOf(changedRuns);
    changedRuns.clear();
    delayedRuns.addAll(runs);
    thread.schedule(
        RETRY_DELAY, () -> runs.stream().filter(delayedRuns::remove).forEach(this::markChanged));
    requests.remove().complete(runs.stream().map(Run::createView).toList());
  }
}
