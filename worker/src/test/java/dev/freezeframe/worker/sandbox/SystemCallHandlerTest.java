package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import dev.freezeframe.worker.observation.AccessRecorder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stops, signals and the worker's death while a task's system calls wait for a handler. */
class SystemCallHandlerTest {
  private static final SeccompFilter.Rule MKNODAT_RULE =
      new SeccompFilter.Rule(SeccompFilter.selectNumber(259, 33), 0, List.of());

  @TempDir Path directory;

  /** Receives {@code mknodat} calls, and lets each one continue once it has a permit. */
  private record GatedHandler(Semaphore receivedCalls, Semaphore permits, int ruleCount)
      implements SystemCallHandler {
    GatedHandler(int ruleCount) {
      this(new Semaphore(0), new Semaphore(0), ruleCount);
    }

    @Override
    public SeccompFilter getFilter() {
      return new SeccompFilter(Collections.nCopies(ruleCount, MKNODAT_RULE));
    }

    @Override
    public void handleCalls(SeccompListener listener) {
      while (listener.receiveCall()) {
        receivedCalls.release();
        permits.acquireUninterruptibly();
        listener.continueCall();
      }
    }
  }

  /** A worker whose task waits for its handler, in a session that no group signal reaches. */
  static final class WorkerMain {
    public static void main(String[] arguments) throws Exception {
      var fixture = new LauncherFixture(Path.of(arguments[0]), LauncherKind.NAMESPACES_SIGNAL);
      var handler = new GatedHandler(1);
      TestTask task = launchTask(fixture, "setsid mkfifo fifo 2>errors", handler);
      handler.receivedCalls().acquire();
      int pid = task.listPids().getLast();
      System.out.println(pid + " " + task.directory());
      System.in.read();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NAMESPACES_SIGNAL", "NAMESPACES_CGROUP"})
  void threadThatWaitsForTheHandlerIsStoppedAndExecutesNothingAfterItsCall(LauncherKind kind)
      throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      var handler = new GatedHandler(1);
      TestTask task = launchTask(fixture, "mkfifo fifo; touch after", handler);
      waitUntil(handler.receivedCalls()::tryAcquire);
      var listener = new RecordingListener();

      task.stopSandbox(listener);

      assertThat(listener.blockedCalls).singleElement().asString().matches("mkfifo .* in mknodat");
      assertThatThrownBy(() -> task.sandbox().waitForBlockedCalls(Duration.ZERO))
          .hasMessageContaining("in mknodat");
      handler.permits().release();
      task.sandbox().waitForBlockedCalls(LauncherFixture.TIMEOUT);
      assertThat(task.sandbox().listProcesses())
          .extracting(SandboxProcess::state)
          .containsOnly('t');
      assertThat(listener.events).isEmpty();
      assertThat(task.directory().resolve("fifo")).exists();
      assertThat(task.directory().resolve("after")).doesNotExist();
      task.sandbox().thaw();
      assertThat(task.waitForOutput()).isEmpty();
      assertThat(handler.receivedCalls().availablePermits()).isZero();
    }
  }

  @Test
  void attachmentToAThreadThatIsStillTracedAfterTheThawDisturbs() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      // The spawning thread cannot trap before its child has opened the FIFO.
      String command =
          """
          mkfifo fifo
          python3 -c 'import os
          os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "fifo", 0, 0)])' &
          until [ -n "$(cat /proc/$!/task/$!/children)" ]; do sleep 0.01; done
          : >spawning; until [ -e thawed ]; do sleep 0.01; done
          python3 -c "import ctypes; print(ctypes.CDLL(None).ptrace(0x4206, $!, None, None))"
          : >fifo; wait
          """;
      TestTask task = launchTask(fixture, command, new AccessRecorder());
      waitUntil(() -> Files.exists(task.directory().resolve("spawning")));

      task.stopSandbox();
      Files.createFile(task.directory().resolve("thawed"));
      task.sandbox().thaw();

      task.waitForExit();
      assertThat(task.sandbox().findDisturbance().orElseThrow().message())
          .contains("tried to attach");
    }
  }

  /** Otherwise the kernel can fail a call although it has accepted the handler's answer. */
  @Test
  void signalFailsNoCallThatTheHandlerHasReceived() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      var handler = new GatedHandler(1);
      String command =
          """
          python3 -c 'import ctypes, os, select, signal, threading
          signal.signal(signal.SIGUSR1, lambda *_: None)
          def send_signal():
              # These calls carry no absolute time, so they do not wait for the handler.
              while not os.access("received", os.F_OK): select.select([], [], [], 0.01)
              signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
              select.select([], [], [], 0.5)
              os.open("sent", os.O_CREAT)
          threading.Thread(target=send_signal).start()
          print(ctypes.CDLL(None).mkfifo(b"fifo", 0o600))'
          """;
      TestTask task = launchTask(fixture, command, handler);
      waitUntil(handler.receivedCalls()::tryAcquire);

      Files.createFile(task.directory().resolve("received"));
      waitUntil(() -> Files.exists(task.directory().resolve("sent")));
      handler.permits().release();

      assertThat(task.waitForOutput()).isEqualTo("0\n");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NAMESPACES_SIGNAL", "NAMESPACES_CGROUP"})
  void failsNoCallOfAShellWhoseSignalHandlersRun(LauncherKind kind) throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      String command =
          """
          trap : CONT; exec 3>heartbeat
          until test -e end; do
            sleep 0 &
            for _ in 1 2 3 4 5 6 7 8 9; do test -d /usr || echo interrupted; done
            echo >&3
          done
          """;
      TestTask task = launchTask(fixture, command, new AccessRecorder());

      for (int index = 0; index < 100; index++) {
        task.waitForHeartbeat();
        task.stopSandbox();
        task.sandbox().thaw();
      }
      Files.createFile(task.directory().resolve("end"));

      assertThat(task.waitForOutput()).isEmpty();
    }
  }

  @Test
  void runsTheCommandIfTheKernelRefusesTheFilter() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      // A filter may have 4,096 instructions.
      var handler = new GatedHandler(4096);

      assertThat(launchTask(fixture, "mkfifo fifo && echo done", handler).waitForOutput())
          .isEqualTo("done\n");
    }
  }

  @Test
  void passesNoDescriptorToTheCommand() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      assertThat(launchTask(fixture, "ls /proc/$$/fd", new AccessRecorder()).waitForOutput())
          .isEqualTo("0\n1\n2\n");
    }
  }

  @Test
  void failsNoCallWhenTheWorkerDies() throws Exception {
    new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL).close();
    Process worker =
        LauncherFixture.createJvmBuilder(List.of("setsid"), WorkerMain.class, directory.toString())
            .redirectError(directory.resolve("worker.log").toFile())
            .start();
    try {
      String[] fields = worker.inputReader(StandardCharsets.UTF_8).readLine().split(" ", 2);

      worker.destroyForcibly();

      waitUntil(() -> !LauncherFixture.isAlive(Integer.parseInt(fields[0])));
      assertThat(Path.of(fields[1], "errors")).isEmptyFile();
    } finally {
      worker.destroyForcibly();
    }
  }

  private static TestTask launchTask(
      LauncherFixture fixture, String command, SystemCallHandler handler) throws IOException {
    return fixture.launchTask(
        command, List.of(), List.of(), Optional.empty(), Optional.of(handler));
  }
}
