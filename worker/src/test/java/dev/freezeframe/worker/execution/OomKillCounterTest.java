package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OomKillCounterTest {
  @ParameterizedTest
  @CsvSource({"137, 8, true", "137, 7, false", "1, 8, false"})
  void needsBothSigkillAndAKillSinceTheLaunch(
      int exitCode, int finalCount, boolean isOutOfMemory, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("vmstat"), "pgfault 1\noom_kill 7\n");
    var counter = new OomKillCounter(file, () -> 0);
    long launchCount = counter.getRecentCount();
    Files.writeString(file, "pgfault 2\noom_kill " + finalCount + "\n");

    Termination explained =
        counter.explainTermination(
            Termination.newBuilder().setExitCode(exitCode).build(), launchCount);

    assertThat(explained.getMessage().startsWith("out of memory")).isEqualTo(isOutOfMemory);
  }

  @Test
  void launchesShareACountUntilItExpiresOrATaskIsKilled(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("vmstat"), "\noom_kill 7\n");
    var clockNanos = new AtomicLong();
    var counter = new OomKillCounter(file, clockNanos::get);
    long launchCount = counter.getRecentCount();

    Files.writeString(file, "\noom_kill 8\n");
    assertThat(counter.getRecentCount()).isEqualTo(7);
    counter.explainTermination(Termination.newBuilder().setExitCode(137).build(), launchCount);
    assertThat(counter.getRecentCount()).isEqualTo(8);

    Files.writeString(file, "\noom_kill 9\n");
    clockNanos.addAndGet(OomKillCounter.MAX_COUNT_AGE.toNanos());
    assertThat(counter.getRecentCount()).isEqualTo(9);
  }
}
