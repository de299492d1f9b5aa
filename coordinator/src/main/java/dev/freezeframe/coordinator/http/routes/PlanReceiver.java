package dev.freezeframe.coordinator.http.routes;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Reads workflow plans from request bodies, within a memory limit for all of them. Thread-safe. */
final class PlanReceiver {
  /** A parsed plan takes several times its size, and no larger one would be admitted. */
  private static final int MAX_PLAN_BYTES =
      (int)
          Math.min(
              256 << 20,
              Runtime.getRuntime().maxMemory() / CoordinatorSettings.HEAP_BYTES_PER_PLAN_BYTE);

  private static final int MAX_CONCURRENT_BYTES = 2 * MAX_PLAN_BYTES;

  /** A smaller plan is parsed and verified within a few milliseconds. */
  private static final int MIN_LARGE_PLAN_BYTES = 32 << 10;

  private final Semaphore availableBytes = new Semaphore(MAX_CONCURRENT_BYTES);

  /**
   * Leaves carriers of virtual threads to the debugger's requests during a burst of submissions.
   */
  private final Semaphore largePlanPermits =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 4), true);

  /** Commits a plan. */
  interface Submission<T> {
    CompletableFuture<T> submitPlan(WorkflowPlan plan) throws IOException, InterruptedException;
  }

  /** Returns the result of {@code submission}, until which the plan counts toward the limit. */
  <T> T receivePlan(ApiExchange exchange, Submission<T> submission)
      throws IOException, InterruptedException {
    int reservedBytes =
        reserveBytes(
            Math.clamp(exchange.findContentLength().orElse(MAX_PLAN_BYTES), 0, MAX_PLAN_BYTES));
    try {
      byte[] body = exchange.readBody(MAX_PLAN_BYTES);
      if (exchange
          .findHeader("Content-Type")
          .filter(MediaTypes.GZIP::equalsIgnoreCase)
          .isPresent()) {
        int planBytes = readUncompressedSize(body);
        reservedBytes += reserveBytes(planBytes);
        body = decompressBody(body, planBytes);
      }
      return Futures.await(startSubmission(body, submission));
    } catch (InvalidProtocolBufferException e) {
      throw new ApiException(
          ErrorCode.INVALID_WORKFLOW,
          "the request body is not a serialized WorkflowPlan: " + e.getMessage());
    } finally {
      availableBytes.release(reservedBytes);
    }
  }

  private <T> CompletableFuture<T> startSubmission(byte[] body, Submission<T> submission)
      throws IOException, InterruptedException {
    if (body.length < MIN_LARGE_PLAN_BYTES) {
      return submission.submitPlan(WorkflowPlan.parseFrom(body));
    }
    largePlanPermits.acquire();
    try {
      return submission.submitPlan(WorkflowPlan.parseFrom(body));
    } finally {
      largePlanPermits.release();
    }
  }

  private int reserveBytes(int byteCount) {
    if (!availableBytes.tryAcquire(byteCount)) {
      throw new ApiException(
          ErrorCode.RATE_LIMITED,
          "concurrent submissions exceed the limit of " + MAX_CONCURRENT_BYTES + " bytes");
    }
    return byteCount;
  }

  /** Reads the last field of the gzip trailer, which {@link #decompressBody} verifies. */
  private static int readUncompressedSize(byte[] body) {
    int sizeBytes =
        body.length < Integer.BYTES
            ? 0
            : ByteBuffer.wrap(body)
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt(body.length - Integer.BYTES);
    if (Integer.toUnsignedLong(sizeBytes) > MAX_PLAN_BYTES) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE,
          "the gzip trailer states %s bytes, which exceeds the limit of %d bytes"
              .formatted(Integer.toUnsignedString(sizeBytes), MAX_PLAN_BYTES));
    }
    return sizeBytes;
  }

  private static byte[] decompressBody(byte[] body, int sizeBytes) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(body))) {
      byte[] content = input.readNBytes(sizeBytes);
      if (input.read() >= 0) {
        throw new ZipException(
            "it has more than the " + sizeBytes + " bytes that its trailer states");
      }
      return content;
    } catch (IOException e) {
      throw new ApiException(
          ErrorCode.INVALID_WORKFLOW, "the request body is not one gzip member: " + e);
    }
  }
}
