package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides after each failure of one step of an attempt whether to repeat the step, and when. */
final class RetryPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryPolicy.class);
  private static final long MIN_DELAY_MILLIS = 20;
  private static final long MAX_DELAY_MILLIS = 1000;

  /** After this time the attempt is given up, so that another worker can run it. */
  private static final long FULL_DISK_TIMEOUT_MILLIS = 5000;

  private final AttemptId attempt;
  private final String stepName;
  private long delayMillis = MIN_DELAY_MILLIS;
  private long fullDiskMillis;
  private int failureCount;

  RetryPolicy(AttemptId attempt, String stepName) {
    this.attempt = attempt;
    this.stepName = stepName;
  }

  /** Returns when the next try is due, or throws {@code failure}. */
  void awaitRetry(IOException failure) throws IOException, InterruptedException {
    if (!(failure instanceof RpcException) && Terminations.mentionsFullDisk(failure.toString())) {
      fullDiskMillis += delayMillis;
    }
    if (Terminations.isPermanent(failure) || fullDiskMillis > FULL_DISK_TIMEOUT_MILLIS) {
      throw failure;
    }
    Thread.sleep(delayMillis);
    delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
    if (Integer.bitCount(++failureCount) == 1) {
      LOGGER
          .atInfo()
          .addKeyValue("run", attempt.getRun())
          .addKeyValue("task", attempt.getTask())
          .addKeyValue("attempt", attempt.getNumber())
          .addKeyValue("failures", failureCount)
          .log("retrying to {}: {}", stepName, failure.getMessage());
    }
  }
}
