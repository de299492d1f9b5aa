package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UploadRateMonitorTest {
  private static final int SIZE_BYTES = 1_000;

  private final AtomicLong clockNanos = new AtomicLong();

  @Test
  void failsASlowUploadOnlyAfterMeasuringIt() {
    assertThatCode(() -> receiveBytes(10, Duration.ofSeconds(3), 20)).doesNotThrowAnyException();
    assertThatThrownBy(() -> receiveBytes(10, Duration.ofSeconds(5), 20))
        .hasMessage("the upload of 1000 bytes is too slow at 2 bytes per second");
  }

  @Test
  void completesASlowUploadOfWhichLittleRemains() {
    assertThatCode(() -> receiveBytes(950, Duration.ofSeconds(475), 20)).doesNotThrowAnyException();
  }

  @Test
  void acceptsAnyRateWithoutAMinimum() {
    assertThatCode(() -> receiveBytes(1, Duration.ofHours(1), 0)).doesNotThrowAnyException();
  }

  private void receiveBytes(int byteCount, Duration duration, double minBytesPerSecond)
      throws IOException {
    var monitor = new UploadRateMonitor(SIZE_BYTES, () -> minBytesPerSecond, clockNanos::get);
    clockNanos.addAndGet(duration.toNanos());
    monitor.onWritten(byteCount);
  }
}
