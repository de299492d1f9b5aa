package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.InterruptedCalls;
import dev.freezeframe.worker.linux.SeccompCall;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Routes the {@link TimeCall}s of one task to {@link TrappedCalls}. They arrive through injected
 * filters, or else through the one with which the task has started. Thread-safe.
 */
final class TaskFilter {
  /** A call that has waited through a stall is received within this time after it. */
  private static final Duration STALL_RECOVERY_TIME = Duration.ofMillis(500);

  private final ListenerPool pool;
  private final TrappedCalls calls;
  private final AttachmentCounter attachments;
  private final Leaks leaks;
  private final AtomicLong changeCount = new AtomicLong();
  private volatile boolean active;
  private volatile OptionalLong lastCancellationNanos = OptionalLong.empty();
  private volatile OptionalLong lastCallNanos = OptionalLong.empty();
  private volatile OptionalLong lastStallEndNanos = OptionalLong.empty();
  private volatile OptionalLong stalledCallNanos = OptionalLong.empty();

  private class Interceptor implements SeccompListener.Interceptor {
    @Override
    public void recordInterruptedCall() {
      lastCancellationNanos = OptionalLong.of(System.nanoTime());
    }

    @Override
    public InterruptedCalls.Cause findInterruptionCause(int number) {
      return TimeCall.findCall(number)
          .map(TimeCall::getInterruptionCause)
          .orElse(InterruptedCalls.Cause.CALL);
    }
  }

  TaskFilter(ListenerPool pool, TrappedCalls calls, AttachmentCounter attachments, Leaks leaks) {
    this.leaks = leaks;
    this.pool = pool;
    this.calls = calls;
    this.attachments = attachments;
  }

  /** Until then, the calls of a shared filter continue unchanged. */
  void activateTranslation() {
    active = true;
  }

  /** Records that the worker has not run for {@code length}, until now. */
  void recordStall(Duration length) {
    long nowNanos = System.nanoTime();
    lastStallEndNanos = OptionalLong.of(nowNanos);
    if (lastCallNanos.stream().anyMatch(nanos -> nowNanos - nanos < length.toNanos())) {
      stalledCallNanos = OptionalLong.of(nowNanos);
    }
  }

  OptionalLong findStalledCallNanos() {
    return stalledCallNanos;
  }

  /** Counts the calls after which a stop has to inspect the task again. */
  long getChangeCount() {
    return changeCount.get();
  }

  private void recordCall(SeccompListener listener) {
    if (TimeCall.findCall(listener.getNumber()).filter(TimeCall::needsNewInspection).isPresent()) {
      changeCount.incrementAndGet();
    }
    long nowNanos = System.nanoTime();
    lastCallNanos = OptionalLong.of(nowNanos);
    OptionalLong endNanos = lastStallEndNanos;
    if (endNanos.isPresent() && nowNanos - endNanos.getAsLong() < STALL_RECOVERY_TIME.toNanos()) {
      stalledCallNanos = OptionalLong.of(nowNanos);
    }
  }

  OptionalLong findLastCancellationNanos() {
    return lastCancellationNanos;
  }

  /**
   * Takes over the listener of an injected filter.
   *
   * @param signalActions each {@code struct sigaction} with a handler that the process has
   */
  void addListener(Descriptor descriptor, List<long[]> signalActions) throws IOException {
    var listener = new SeccompListener(descriptor, attachments, new Interceptor());
    var interruptions = new InterruptedCalls(listener, (_, _) -> InterruptedCalls.Cause.CALL);
    signalActions.forEach(interruptions::recordHandler);
    pool.addListener(descriptor, () -> receiveCall(listener, interruptions));
  }

  private Optional<Runnable> receiveCall(SeccompListener listener, InterruptedCalls interruptions) {
    if (!listener.tryReceiveCall()) {
      return Optional.empty();
    }
    recordCall(listener);
    boolean hadFailedCall = interruptions.mayHaveFailedCall();
    interruptions.inspectCall();
    if (!hadFailedCall && interruptions.mayHaveFailedCall()) {
      leaks.reportPossibleFailure(
          listener.getThreadId(), "may have got EINTR from a call that waited for the worker");
    }
    SeccompCall call = listener.copyCall();
    if (calls.canContinue(call)) {
      listener.continueCall();
      return Optional.empty();
    }
    return Optional.of(() -> calls.handleCall(call));
  }

  /** The handler of {@code handlerFilter} sees its own calls first, and no others. */
  SeccompListener.Interceptor shareListener(SeccompFilter handlerFilter) {
    return new Interceptor() {
      @Override
      public boolean isOwnCall(SeccompListener listener) {
        return !handlerFilter.mayReportCall(listener);
      }

      @Override
      public boolean tryTakeCall(SeccompListener listener) {
        recordCall(listener);
        if (!active) {
          return false;
        }
        SeccompCall call = listener.copyCall();
        if (calls.canContinue(call)) {
          return false;
        }
        ListenerPool.executeAction(() -> calls.handleCall(call));
        return true;
      }
    };
  }
}
