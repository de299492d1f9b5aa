package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.time.VirtualTime;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rapid stops of a task that keeps creating, signaling and ending threads and processes. */
class StormTest {
  private static final int STOP_COUNT = 60;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "vfork",
        "fork_in_exiting_thread",
        "exec_in_thread",
        "exec_during_stat",
        "exit_in_thread",
        "signals",
        "job_control"
      })
  void stoppedTaskExecutesNothingAndKeepsItsResults(String operation, @TempDir Path directory)
      throws Exception {
    Path program = TestPrograms.compileProgram(directory, "storm");
    Path counter = Files.write(directory.resolve("counter"), new byte[Long.BYTES]);
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      fixture.policy = SchedulingPolicy.NORMAL;
      TestTask task =
          fixture.launchTask("ln -s %s counter; %s %s".formatted(counter, program, operation));

      for (int index = 0; index < STOP_COUNT; index++) {
        byte[] runningCount = Files.readAllBytes(counter);
        LauncherFixture.waitUntil(
            () ->
                !Arrays.equals(Files.readAllBytes(counter), runningCount) || task.exit().isDone());
        assertThat(task.exit()).as(task.readLog()).isNotDone();
        task.stopSandbox();
        byte[] stoppedCount = Files.readAllBytes(counter);
        // The later stops find the task under virtual time.
        Thread.sleep(index == STOP_COUNT / 2 ? VirtualTime.ACTIVATION_THRESHOLD.toMillis() : 2);
        assertThat(counter).hasBinaryContent(stoppedCount);
        task.sandbox().thaw();
      }
      Files.createFile(task.directory().resolve("end"));

      assertThat(task.waitForOutput()).isEmpty();
    }
  }
}
