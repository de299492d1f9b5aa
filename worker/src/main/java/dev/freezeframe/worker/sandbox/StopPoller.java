package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when stops are checked. Runs on the event loop.
 *
 * <p>A task needs the CPU to act on its stop, and on a busy core it gets it only while the worker
 * sleeps. So all pending stops are polled in one round, and the delay between rounds grows.
 */
final class StopPoller {
  /** Lets the tasks act on their signals first, so that one round usually confirms them all. */
  private static final long FIRST_POLL_DELAY_NANOS = 3_000_000;

  private static final long MIN_POLL_DELAY_NANOS = 500_000;
  private static final long MAX_POLL_DELAY_NANOS = 20_000_000;

  /** The delay as a fraction of the newest stop's age, which bounds the latency that it adds. */
  private static final int AGE_TO_DELAY_RATIO = 32;

  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(1);

  /** This many tasks that wait for a CPU end a round: polling on would only keep it from them. */
  private static final int MAX_WAITING_REQUESTS_PER_ROUND = 2;

  private final EventLoop loop;
  private final Set<StopRequest> pendingRequests = new LinkedHashSet<>();
  private final Set<StopRequest> confirmedRequests = new LinkedHashSet<>();
  private long newestRequestNanos;
  private long nextPollNanos = Long.MAX_VALUE;
  private boolean verificationScheduled;

  StopPoller(EventLoop loop) {
    this.loop = loop;
  }

  void addRequest(StopRequest request) {
    pendingRequests.add(request);
    newestRequestNanos = System.nanoTime();
    schedulePoll(FIRST_POLL_DELAY_NANOS);
  }

  void removeRequest(StopRequest request) {
    pendingRequests.remove(request);
    confirmedRequests.remove(request);
  }

  private void schedulePoll(long delayNanos) {
    long dueNanos = System.nanoTime() + delayNanos;
    if (dueNanos < nextPollNanos) {
      nextPollNanos = dueNanos;
      loop.scheduleAction(delayNanos, () -> pollRequests(dueNanos));
    }
  }

  private void pollRequests(long dueNanos) {
    if (dueNanos != nextPollNanos) {
      return;
    }
    nextPollNanos = Long.MAX_VALUE;
    int waitingCount = 0;
    List<StopRequest> stoppedRequests = new ArrayList<>();
    for (StopRequest request : List.copyOf(pendingRequests)) {
      pendingRequests.remove(request);
      if (request.pollStop()) {
        confirmedRequests.add(request);
        stoppedRequests.add(request);
        continue;
      }
      // It goes last, so that the next round begins with those that this one skips.
      pendingRequests.add(request);
      if (request.isWaitingForCpu() && ++waitingCount == MAX_WAITING_REQUESTS_PER_ROUND) {
        break;
      }
    }
    if (!pendingRequests.isEmpty()) {
      long ageNanos = System.nanoTime() - newestRequestNanos;
      schedulePoll(
          Math.clamp(ageNanos / AGE_TO_DELAY_RATIO, MIN_POLL_DELAY_NANOS, MAX_POLL_DELAY_NANOS));
    }
    scheduleVerification();
    // Reported together, so that the control thread wakes once per round.
    stoppedRequests.forEach(StopRequest::reportStop);
    // This includes the requests that the round has skipped, which are the most starved.
    pendingRequests.forEach(StopRequest::tryExemptFromWatchdog);
  }

  private void scheduleVerification() {
    if (!verificationScheduled && !confirmedRequests.isEmpty()) {
      verificationScheduled = true;
      loop.scheduleAction(VERIFICATION_INTERVAL.toNanos(), this::verifyRequests);
    }
  }

  private void verifyRequests() {
    verificationScheduled = false;
    scheduleVerification();
    for (StopRequest request : List.copyOf(confirmedRequests)) {
      if (!request.verifyStop()) {
        confirmedRequests.remove(request);
        addRequest(request);
      }
    }
  }
}
