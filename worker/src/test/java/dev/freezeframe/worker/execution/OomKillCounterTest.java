package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    var counter = new OomKillCounter(file);
    counter.recordLaunch();
    Files.writeString(file, "pgfault 2\noom_kill " + finalCount + "\n");

    Termination explained =
        counter.explainTermination(Termination.newBuilder().setExitCode(exitCode).build());

    assertThat(explained.getMessage().startsWith("out of memory")).isEqualTo(isOutOfMemory);
  }
}
