package dev.freezeframe.worker.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

/** A handover to a debugger keeps the events of the task's own SIGSTOP and SIGCONT. */
@EnabledOnOs(architectures = "amd64")
class JobControlTest {
  @AutoClose private LauncherFixture fixture;

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL);
  }

  @Test
  void parentStillSeesTheContinuationThatItHasCaused() throws Exception {
    TestTask task =
        launchAndStop(
            "os.kill(child, signal.SIGSTOP); os.waitpid(child, os.WUNTRACED); os.kill(child, signal.SIGCONT)",
            "os.WCONTINUED | os.WNOHANG");

    assertThat(finishAfterHandover(task)).isEqualTo("True True\n");
  }

  @Test
  void pendingStopSignalStillStopsTheChild() throws Exception {
    TestTask task = launchAndStop("", "os.WUNTRACED");
    Signal.STOP.sendToPid(findChildPid(task));

    assertThat(finishAfterHandover(task)).startsWith("True");
  }

  @Test
  void parentSeesNoEventOfTheHandover() throws Exception {
    TestTask task = launchAndStop("", "os.WUNTRACED | os.WCONTINUED | os.WNOHANG");

    assertThat(finishAfterHandover(task)).isEqualTo("False False\n");
  }

  private TestTask launchAndStop(String setup, String waitOptions) throws Exception {
    String script =
        """
      import os, signal, time
      signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
      child = os.fork() or signal.pause()
      %s
      open("started", "w").close()
      while not os.path.exists("end"): time.sleep(0.01)
      print(os.waitpid(child, %s)[0] == child, signal.SIGCHLD in signal.sigpending())
      os.kill(child, signal.SIGKILL)
      """
            .formatted(setup, waitOptions);
    TestTask task = fixture.launchTask("python3 -c '" + script + "'");
    task.waitUntilFileExists("started");
    task.stopSandbox();
    return task;
  }

  private static String finishAfterHandover(TestTask task) throws Exception {
    task.sandbox().permitTracing(findChildPid(task)).close();
    task.thawSandbox();
    Files.createFile(task.directory().resolve("end"));
    return task.waitForOutput();
  }

  private static int findChildPid(TestTask task) {
    return task.sandbox().listProcesses().getLast().pid();
  }
}
