package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.time.VirtualTime;
import java.time.Duration;
import java.util.OptionalLong;

/** Collects the signs that a stalled worker has blocked one command. Thread-safe. */
final class StallMonitor {
  private final DelayRecord delays;
  private final VirtualTime time;
  private final LogPipe log;
  private volatile OptionalLong abandonedCallNanos = OptionalLong.empty();

  StallMonitor(DelayRecord delays, VirtualTime time, LogPipe log) {
    this.delays = delays;
    this.time = time;
    this.log = log;
  }

  /** Records that the worker has not run for {@code length}, until now. */
  void recordStall(Duration length) {
    delays.recordStall(length);
    time.recordStall(length);
    if (log.wasFullSince(System.nanoTime() - length.toNanos())) {
      delays.recordBlockage("it may have waited to write its log", System.nanoTime());
    }
    recordBlockages();
  }

  void recordStallInStop() {
    time.recordStallInStop();
  }

  void recordAbandonedCall() {
    abandonedCallNanos = OptionalLong.of(System.nanoTime());
    recordBlockages();
  }

  /** The command can give up a call at any time after the stall has begun. */
  void recordBlockages() {
    abandonedCallNanos.ifPresent(
        nanos -> delays.recordBlockage("it gave up waiting for a call of the task API", nanos));
    time.findLastCancellationNanos()
        .ifPresent(
            nanos ->
                delays.recordBlockage("a signal ended a system call that waited for it", nanos));
    time.findStalledCallNanos()
        .ifPresent(nanos -> delays.recordBlockage("one of its system calls waited for it", nanos));
  }
}
