package dev.freezeframe.transport.rpc;

import dev.freezeframe.transport.Timeouts;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/**
 * Limits the blocking of a call or stream.
 *
 * @param startNanos the start of a timeout that all waits share; empty if each wait starts anew
 */
record WaitTimeout(String methodName, Duration duration, OptionalLong startNanos) {
  static WaitTimeout forWholeCall(String methodName, Duration duration) {
    return new WaitTimeout(methodName, duration, OptionalLong.of(System.nanoTime()));
  }

  static WaitTimeout forEachWait(String methodName, Duration duration) {
    return new WaitTimeout(methodName, duration, OptionalLong.empty());
  }

  /**
   * Waits on {@code condition}, whose {@code lock} the caller holds, until {@code predicate} is
   * true.
   */
  void waitUntil(Lock lock, Condition condition, BooleanSupplier predicate) throws RpcException {
    long waitStartNanos = startNanos.orElseGet(System::nanoTime);
    try {
      while (!predicate.getAsBoolean()) {
        long remainingNanos =
            TimeUnit.NANOSECONDS.convert(duration) - (System.nanoTime() - waitStartNanos);
        if (remainingNanos <= 0) {
          throw new RpcException(
              RpcErrorCode.TIMEOUT, methodName + " timed out after " + duration.toMillis() + " ms");
        }
        Timeouts.Timeout timeout =
            Timeouts.schedule(Duration.ofNanos(remainingNanos), () -> signalAll(lock, condition));
        try {
          condition.await();
        } finally {
          timeout.cancel();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RpcException(RpcErrorCode.CANCELLED, methodName + " was interrupted", e);
    }
  }

  private static void signalAll(Lock lock, Condition condition) {
    lock.lock();
    try {
      condition.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
