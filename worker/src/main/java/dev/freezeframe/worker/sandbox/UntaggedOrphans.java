package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.freezer.BlockedCall;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.tracer.StopHooks;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Without namespaces, an orphan that has overwritten its tag could belong to any sandbox. So all
 * such orphans are stopped while any sandbox is. Runs on the event loop.
 */
final class UntaggedOrphans implements AutoCloseable {
  private final EventLoop loop;
  private final TaskFreezer.RootSource rootSource;
  private final Consumer<List<Integer>> stopListener;
  private final TaskFreezer freezer;
  private final Set<LinuxSandbox> stoppedSandboxes = new HashSet<>();
  private final Map<LinuxSandbox, EventLoop.Action> waitingActions = new HashMap<>();
  private long requestCount;

  /** {@code stopListener} gets the orphans of each stop, which also affects running sandboxes. */
  UntaggedOrphans(
      EventLoop loop, TaskFreezer.RootSource rootSource, Consumer<List<Integer>> stopListener) {
    this.loop = loop;
    this.rootSource = rootSource;
    this.stopListener = stopListener;
    freezer =
        new TaskFreezer(rootSource, Optional.empty(), new AttachmentCounter(), StopHooks.NONE);
  }

  /** Runs {@code action} once the orphans are stopped. {@code sandbox} must be stopped already. */
  void stopOrphans(LinuxSandbox sandbox, EventLoop.Action action) throws IOException {
    stoppedSandboxes.add(sandbox);
    List<Integer> pids = rootSource.listRootPids();
    if (pids.isEmpty()) {
      waitingActions.remove(sandbox);
      action.run();
      return;
    }
    stopListener.accept(pids);
    waitingActions.put(sandbox, action);
    long requestNumber = ++requestCount;
    var _ =
        freezer.requestStop(
            new TaskFreezer.Listener() {
              @Override
              public void onStopped(List<BlockedCall> blockedCalls) {
                if (blockedCalls.isEmpty()) {
                  loop.submitAction(() -> runWaitingActions(requestNumber));
                }
              }

              @Override
              public void onContinued() {}
            });
  }

  private void runWaitingActions(long requestNumber) {
    if (requestNumber == requestCount) {
      waitingActions.values().forEach(loop::submitAction);
      waitingActions.clear();
    }
  }

  /** Records that {@code sandbox} has thawed or ended. */
  void releaseOrphans(LinuxSandbox sandbox) {
    waitingActions.remove(sandbox);
    if (stoppedSandboxes.remove(sandbox) && stoppedSandboxes.isEmpty() && requestCount > 0) {
      var _ = freezer.thaw();
    }
  }

  @Override
  public void close() {
    freezer.stopTracing();
  }
}
