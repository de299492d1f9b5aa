package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DescriptorCopiesTest {
  @Test
  void waitsForOpenCopyOnlyUntilItsTimeout() {
    Duration timeout = Duration.ofMillis(100);
    var copies = new DescriptorCopies(timeout);
    long startNanos = System.nanoTime();
    try (var _ = copies.beginCopy()) {
      assertTimeoutPreemptively(Duration.ofSeconds(60), () -> copies.waitUntilClosed(() -> false));

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(timeout);
      copies.waitUntilClosed(
          () -> {
            throw new AssertionError("a later caller waits for a copy that has timed out");
          });
    }
  }
}
