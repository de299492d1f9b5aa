package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.transfer.BlobUnavailableException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.io.SyncFailedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides after each failure of one step of an attempt whether to repeat the step, and when. Only a
 * wait that another node's recovery ends is unlimited.
 */
final class RetryBackoff {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryBackoff.class);
  private static final long MIN_DELAY_MS = 20;
  private static final long MAX_DELAY_MS = 1000;

  /** After this time the attempt is given up, so that another worker can run it. */
  private static final long ERROR_TIMEOUT_MS = 5000;

  private final AttemptId attempt;
  private final String stepName;
  private long delayMs = MIN_DELAY_MS;
  private long errorMs;
  private int failureCount;

  RetryBackoff(AttemptId attempt, String stepName) {
    this.attempt = attempt;
    this.stepName = stepName;
  }

  /** Returns when the next try is due, or throws {@code failure}. */
  void awaitRetry(IOException failure) throws IOException, InterruptedException {
    if (!awaitsOtherNode(failure)) {
      errorMs += delayMs;
    }
    // After a failed fsync, the files of the sandbox may no longer read as they were written.
    if (failure instanceof SyncFailedException
        || Terminations.isPermanent(failure)
        || errorMs > ERROR_TIMEOUT_MS) {
      throw failure;
    }
    Thread.sleep(delayMs);
    delayMs = Math.min(2 * delayMs, MAX_DELAY_MS);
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

  private static boolean awaitsOtherNode(IOException failure) {
    return failure instanceof BlobUnavailableException
        || (failure instanceof RpcException remote && remote.getCode() != RpcErrorCode.INTERNAL);
  }
}
