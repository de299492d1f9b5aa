package dev.freezeframe.worker.tracer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.worker.linux.ProcessTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallJudgeTest {
  /** The {@code syscall} file of a running thread says as little as one that may not be read. */
  @Test
  void threadWithAnUnknownCallIsInterrupted() throws Exception {
    Process process = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    try {
      var thread = new TaskThread((int) process.pid(), (int) process.pid());
      var judge = new CallJudge(new ProcessTable());
      Path callFile = Path.of("/proc/" + process.pid(), "syscall");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> process.info().totalCpuDuration().orElseThrow().toMillis() >= 100);
      assertThat(Files.readString(callFile)).isEqualTo("running\n");

      assertThat(judge.judgeUntracedThread(thread)).isInstanceOf(CallOutcome.Interrupted.class);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
