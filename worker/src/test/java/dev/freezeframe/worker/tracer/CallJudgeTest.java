package dev.freezeframe.worker.tracer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.worker.disturbance.KnownProgramTraits;
import dev.freezeframe.worker.linux.ProcessTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallJudgeTest {
  /** The {@code syscall} file of a running thread says as little as one that may not be read. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sh       | -c | while :; do :; done | true",
        "perl     | -e | 1 while 1           | false"
      })
  void threadWithAnUnknownCallIsUnaffectedOnlyInAStandardTool(
      String program, String option, String argument, boolean expectedUnaffected) throws Exception {
    Process process = new ProcessBuilder("/usr/bin/" + program, option, argument).start();
    try {
      var thread = new TaskThread((int) process.pid(), (int) process.pid());
      var judge = new CallJudge(new ProcessTable(), new KnownProgramTraits(program));
      Path callFile = Path.of("/proc/" + process.pid(), "syscall");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> process.info().totalCpuDuration().orElseThrow().toMillis() >= 100);
      assertThat(Files.readString(callFile)).isEqualTo("running\n");

      assertThat(judge.judgeUntracedThread(thread).equals(CallOutcome.UNAFFECTED))
          .isEqualTo(expectedUnaffected);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
