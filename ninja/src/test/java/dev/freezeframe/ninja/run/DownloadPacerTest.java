package dev.freezeframe.ninja.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DownloadPacerTest {
  @Test
  void downloadsAtOnceNearTheEndAndNotAfterIt() throws InterruptedException {
    DownloadPacer pacer = new DownloadPacer(Duration.ofHours(1));
    pacer.recordProgress(1, 3);
    assertThat(pacer.awaitDownload()).isTrue();
    pacer.markFinished();
    assertThat(pacer.awaitDownload()).isFalse();
  }

  @Test
  void waitsForFurtherResultsWhileManyTasksRemain() throws InterruptedException {
    Duration maxDelay = Duration.ofMillis(50);
    DownloadPacer pacer = new DownloadPacer(maxDelay);
    pacer.recordProgress(1, 1000);
    long startNanos = System.nanoTime();
    assertThat(pacer.awaitDownload()).isTrue();
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(maxDelay.toNanos());
  }
}
