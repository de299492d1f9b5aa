package dev.freezeframe.worker.execution;

/**
 * Runs an action after each request, on a virtual thread that exists only while there are requests.
 * Requests that arrive during one execution share the next. Thread-safe.
 */
final class CoalescedThread {
  private final Runnable action;
  private boolean isRequested;
  private boolean isRunning;

  /** {@code action} must not throw. */
  CoalescedThread(Runnable action) {
    this.action = action;
  }

  synchronized void requestExecution() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      Thread.startVirtualThread(this::serveRequests);
    }
  }

  private void serveRequests() {
    while (takeRequest()) {
      action.run();
    }
  }

  private synchronized boolean takeRequest() {
    isRunning = isRequested;
    isRequested = false;
    return isRunning;
  }
}
