package dev.freezeframe.worker.disturbance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.ProcessTable;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RunningInspectionTest {
  @Test
  void shellThatHasReplacedItsProgramSinceItWasListedIsNoClockReader() throws IOException {
    String command = "echo started; read line; exec cat";
    Process shell = new ProcessBuilder("sh", "-c", command).start();
    try (var output = shell.inputReader()) {
      assertThat(output.readLine()).isEqualTo("started");
      List<StoppedProcess> processes =
          List.of(
              new StoppedProcess(
                  (int) shell.pid(),
                  new ProcessTable(),
                  System.nanoTime(),
                  /* stopConfirmed= */ false));
      shell.outputWriter().append("exec\necho\n").flush();
      assertThat(output.readLine()).isEqualTo("echo");

      assertThat(new ClockReaders(command, processes).findClockReader()).isEmpty();
    } finally {
      shell.destroyForcibly();
    }
  }
}
