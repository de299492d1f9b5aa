package dev.freezeframe.worker.time;

import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.ThreadPriority;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Has each thread whose restarted wait is due interrupted, if it still waits. Thread-safe. */
final class WaitDeadlines {
  /** A runnable thread can have yet to restart its call, so it is checked again for this long. */
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, ThreadPriority.THAW_PATH.createThreadFactory("virtual-time-waits"));

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private record Wait(int pid, int threadId, Registers registers, long latenessNanos) {}

  private final Supplier<VirtualTime.Tracer> tracer;
  private final Leaks leaks;
  private final Map<Integer, Future<?>> checksByThreadId = new ConcurrentHashMap<>();

  WaitDeadlines(Supplier<VirtualTime.Tracer> tracer, Leaks leaks) {
    this.tracer = tracer;
    this.leaks = leaks;
  }

  /**
   * @param latenessNanos how long after its deadline the wait would end by itself
   */
  void addDeadline(
      int pid, int threadId, Registers registers, long delayNanos, long latenessNanos) {
    scheduleCheck(new Wait(pid, threadId, registers, latenessNanos), delayNanos, 0);
  }

  void cancelDeadline(int threadId) {
    Future<?> check = checksByThreadId.remove(threadId);
    if (check != null) {
      check.cancel(false);
    }
  }

  void cancelDeadlines() {
    checksByThreadId.keySet().forEach(this::cancelDeadline);
  }

  private void scheduleCheck(Wait wait, long delayNanos, long retryDelayNanos) {
    checksByThreadId.put(
        wait.threadId(),
        TIMER.schedule(() -> checkWait(wait, retryDelayNanos), delayNanos, TimeUnit.NANOSECONDS));
  }

  /** An interrupt of any other call could shorten it, so the call is compared first. */
  private void checkWait(Wait wait, long retryDelayNanos) {
    try {
      Optional<CallLine> line = CallLine.readLine(wait.threadId());
      if (line.isEmpty()) {
        long delayNanos = 2 * retryDelayNanos + Timespec.NANOS_PER_MILLI;
        if (delayNanos < MAX_RETRY_DELAY.toNanos()) {
          scheduleCheck(wait, delayNanos, delayNanos);
        }
      } else if (line.get().hasArgumentsOf(wait.registers())) {
        endWait(wait, line.get().number());
      }
    } catch (IOException e) {
      reportLateWait(wait, "of " + e);
    }
  }

  private void endWait(Wait wait, int callNumber) {
    if (callNumber == wait.registers().getCallNumber()) {
      var _ =
          tracer
              .get()
              .interruptThread(wait.pid(), wait.threadId())
              .thenAccept(
                  interrupted -> {
                    if (!interrupted) {
                      reportLateWait(wait, "it has a tracer");
                    }
                  });
    } else if (BlockingCall.findCall(callNumber)
        .equals(Optional.of(BlockingCall.RESTART_SYSCALL))) {
      reportLateWait(wait, "a signal has restarted it");
    }
  }

  private void reportLateWait(Wait wait, String reason) {
    if (wait.latenessNanos() > DelayRecord.TOLERANCE.toNanos()
        && !TaskAccess.hasExited(wait.threadId())) {
      leaks.reportLeak(wait.threadId(), "has a wait that ends late, because " + reason);
    }
  }
}
