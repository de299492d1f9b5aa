package dev.freezeframe.worker.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stop finds the timers and peers that a task has got since a stop that found none. */
@EnabledOnOs(architectures = "amd64")
class InspectionCacheTest {
  private static final Duration STOP_LENGTH = Duration.ofMillis(500);

  @AutoClose private LauncherFixture fixture;

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL);
  }

  /** The sum of the timer's remainder and the clock stays the same. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pass | libc.alarm(600) | signal.getitimer(0)[0]
          pass | signal.setitimer(0, 600) | signal.getitimer(0)[0]
          pass | timer = libc.timerfd_create(1, 0); set_timer(286, timer) | read_timer(287, timer)
          timer = libc.timerfd_create(1, 0) | set_timer(286, timer) | read_timer(287, timer)
          pass | libc.syscall(222, 1, None, words); set_timer(223, 0) | read_timer(224, 0)
          libc.syscall(222, 1, None, words) | set_timer(223, 0) | read_timer(224, 0)
          """)
  void laterTimerIsSuspended(String setup, String arming, String remainder) throws Exception {
    TestTask task =
        launchAndStop(
            setup,
            """
            %1$s
            def read_deadline_range():
                start, remainder = time.monotonic(), %2$s
                return start + remainder, time.monotonic() + remainder
            earliest, _ = read_deadline_range()
            wait_for_stop(2)
            assert read_deadline_range()[1] > earliest - 0.2
            """
                .formatted(arming, remainder));

    stopTask(task, 2);

    assertThat(task.waitForOutput()).isEmpty();
  }

  @Test
  void laterConnectionIsFound() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String connection =
          "peer = socket.create_connection((\"127.0.0.1\", %d)); wait_for_stop(2)"
              .formatted(server.getLocalPort());
      TestTask task = launchAndStop("pass", connection);

      stopTask(task, 2);

      assertHasOutsidePeer(task);
    }
  }

  @Test
  void connectionToAnEarlierListenerIsFound() throws Exception {
    TestTask task =
        launchAndStop(
            "server = socket.create_server((\"127.0.0.1\", 0));"
                + " os.symlink(str(server.getsockname()[1]), \"port\")",
            "peer = server.accept(); wait_for_stop(2)");
    int port =
        Integer.parseInt(Files.readSymbolicLink(task.directory().resolve("port")).toString());
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      stopTask(task, 2);

      assertHasOutsidePeer(task);
    }
  }

  private static void assertHasOutsidePeer(TestTask task) {
    assertThat(task.sandbox().findDisturbance().map(Disturbance::message).orElse(""))
        .endsWith("outside the task");
  }

  /**
   * Runs {@code setup}, then two stops, of which the second can use the cache, and {@code rest}.
   */
  private TestTask launchAndStop(String setup, String rest) throws Exception {
    TestTask task =
        fixture.launchTask(
            """
            python3 -c 'import ctypes, os, signal, socket, time
            libc, words = ctypes.CDLL(None), (ctypes.c_long * 4)()
            def set_timer(number, timer):
                assert libc.syscall(number, timer, 0, (ctypes.c_long * 4)(0, 0, 600, 0), None) == 0
            def read_timer(number, timer):
                assert libc.syscall(number, timer, words) == 0
                return words[2] + words[3] / 1e9
            def wait_for_stop(index):
                open(f"started{index}", "w").close()
                while not os.access(f"end{index}", 0): time.sleep(0.01)
            %s
            wait_for_stop(0); wait_for_stop(1)
            %s'
            """
                .formatted(setup, rest));
    stopTask(task, 0);
    stopTask(task, 1);
    return task;
  }

  private static void stopTask(TestTask task, int index) throws Exception {
    task.waitUntilFileExists("started" + index);
    task.stopSandbox();
    Thread.sleep(index == 2 ? STOP_LENGTH : VirtualTime.ACTIVATION_THRESHOLD.plusMillis(10));
    task.thawSandbox();
    Files.createFile(task.directory().resolve("end" + index));
  }
}
