package dev.freezeframe.artifact.transfer;

import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Fails an upload whose producer would finish much sooner by starting again with another peer. */
final class UploadRateMonitor implements ProgressObserver {
  /** Leaves a striped download time to add connections. */
  private static final Duration MIN_MEASUREMENT_DURATION = Duration.ofSeconds(4);

  private final long sizeBytes;

  private final DoubleSupplier minBytesPerSecond;
  private final LongSupplier clockNanos;
  private final long startNanos;
  private long receivedBytes;

  UploadRateMonitor(long sizeBytes, DoubleSupplier minBytesPerSecond, LongSupplier clockNanos) {

    this.sizeBytes = sizeBytes;

    this.minBytesPerSecond = minBytesPerSecond;
    this.clockNanos = clockNanos;
    this.startNanos = clockNanos.getAsLong();
  }

  /** Throws if the rest of the blob would take longer than all of it at the minimum rate. */
  @Override
  public void onWritten(long byteCount) throws RpcException {
    receivedBytes += byteCount;
    long elapsedNanos = clockNanos.getAsLong() - startNanos;
    if (elapsedNanos < MIN_MEASUREMENT_DURATION.toNanos()) {
      return;
    }
    double bytesPerSecond = receivedBytes * 1e9 / elapsedNanos;
    if ((sizeBytes - receivedBytes) * minBytesPerSecond.getAsDouble()
        > sizeBytes * bytesPerSecond) {
      throw new RpcException(
          RpcErrorCode.RESOURCE_EXHAUSTED,
          "the upload of %d bytes is too slow at %.0f bytes per second"
              .formatted(sizeBytes, bytesPerSecond));
    }
  }
}
