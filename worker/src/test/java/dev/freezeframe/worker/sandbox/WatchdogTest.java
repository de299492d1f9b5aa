package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static dev.freezeframe.worker.sandbox.LauncherFixture.isAlive;
import static dev.freezeframe.worker.sandbox.LauncherFixture.sendSignal;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** No task executes after the deadline or outlives its worker. */
@ParameterizedClass
@EnumSource(
    value = LauncherKind.class,
    names = {"NAMESPACES_SIGNAL", "SUBREAPER_SIGNAL"})
class WatchdogTest {
  @Parameter LauncherKind kind;
  @TempDir private Path directory;

  /**
   * A worker process that prints a PID of one running task and of one stopped task. Each has a
   * session of its own, so the exit of a parent thread does not kill it. At the end of its input,
   * the worker sets a short deadline and stops its own process group.
   */
  static final class WorkerMain {
    public static void main(String[] arguments) throws Exception {
      try (var fixture =
          new LauncherFixture(Path.of(arguments[0]), LauncherKind.valueOf(arguments[1]))) {
        String command = "setsid sh -c '" + HEARTBEAT_LOOP + "' & wait";
        TestTask runningTask = fixture.launchTask(command);
        TestTask stoppedTask = fixture.launchTask(command);
        runningTask.waitForHeartbeat();
        stoppedTask.waitForHeartbeat();
        stoppedTask.stopSandbox();
        System.out.println(runningTask.listPids().get(1) + " " + stoppedTask.listPids().get(1));
        System.in.readAllBytes();
        fixture.feedWatchdog(Duration.ofMillis(500));
        sendSignal("STOP", -ProcessHandle.current().pid());
      }
    }
  }

  private record Worker(Process process, int runningPid, int stoppedPid) implements AutoCloseable {
    @Override
    public void close() {
      process.destroyForcibly().onExit().join();
    }
  }

  @Test
  void killsOnlyExecutingSandboxesAndDefersThaw() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      TestTask runningTask = fixture.launchTask(HEARTBEAT_LOOP);
      TestTask stoppedTask = fixture.launchTask(HEARTBEAT_LOOP);
      runningTask.waitForHeartbeat();
      stoppedTask.waitForHeartbeat();
      stoppedTask.stopSandbox();
      fixture.feedWatchdog(Duration.ofMillis(10));
      assertThat(runningTask.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
      var listener = new RecordingListener();
      runningTask.sandbox().requestStop(listener);
      stoppedTask.stopSandbox();
      assertThat(listener.events).as("the reports of a killed task's stop").isEmpty();

      stoppedTask.sandbox().thaw();
      TestTask lateTask = fixture.launchTask(HEARTBEAT_LOOP);
      assertThat(lateTask.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
      assertThat(lateTask.getHeartbeatCount()).isZero();
      stoppedTask.assertNoHeartbeat();

      fixture.feedWatchdog(Duration.ofHours(1));
      stoppedTask.waitForHeartbeat();
      fixture.feedWatchdog(Duration.ofSeconds(-1));
      assertThat(stoppedTask.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
    }
  }

  @Test
  void ignoresAnExpiryThatARenewalHasOvertaken() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      int watchdogPid = findWatchdogPid(ProcessHandle.current());
      sendSignal("STOP", watchdogPid);
      fixture.feedWatchdog(Duration.ZERO);
      waitUntil(() -> !isReadingTimer(watchdogPid));
      fixture.feedWatchdog(Duration.ofHours(1));
      TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
      task.waitForHeartbeat();

      sendSignal("CONT", watchdogPid);
      waitUntil(() -> isReadingTimer(watchdogPid));

      task.waitForHeartbeat();
      assertThat(isAlive(task.listPids().getFirst())).isTrue();
    }
  }

  @Test
  void reportsStartOnlyIfCommandRuns() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      var startCount = new AtomicInteger();
      TestTask startedTask = fixture.launchTask("true");
      startedTask.sandbox().addStartListener(startCount::incrementAndGet);
      assertThat(startedTask.waitForExit()).isEqualTo(new SandboxExit.Exited(0));
      assertThat(startCount).hasValue(1);

      fixture.feedWatchdog(Duration.ZERO);
      TestTask abortedTask = fixture.launchTask("true");
      abortedTask.sandbox().addStartListener(startCount::incrementAndGet);
      assertThat(abortedTask.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
      assertThat(startCount).hasValue(1);
    }
  }

  @Test
  void replacesKilledWatchdog() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
      task.waitForHeartbeat();
      sendSignal("KILL", findWatchdogPid(ProcessHandle.current()));
      fixture.feedWatchdog(Duration.ZERO);
      assertThat(task.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
    }
  }

  @Test
  void replacesKilledWatchdogWhileSetupHoldsDescriptorCopy() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      // A starved task could take longer than the timeout to exit.
      fixture.policy = SchedulingPolicy.NORMAL;
      TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
      task.waitForHeartbeat();
      int watchdogPid = findWatchdogPid(ProcessHandle.current());
      try (var _ = new StalledSpawn()) {
        sendSignal("KILL", watchdogPid);
        fixture.feedWatchdog(Duration.ZERO);
        assertThat(task.exit())
            .succeedsWithin(StalledSpawn.TIMEOUT)
            .isEqualTo(new SandboxExit.KilledByWatchdog());
      }
    }
  }

  @Test
  void killsExecutingSandboxWhileWorkerGroupIsStopped() throws Exception {
    try (Worker worker = startWorker()) {
      worker.process().getOutputStream().close();
      waitUntil(() -> !isAlive(worker.runningPid()));
      assertThat(isAlive(worker.stoppedPid())).isTrue();
    }
  }

  @Test
  void killsEverySandboxWhenWorkerDies() throws Exception {
    Worker worker = startWorker();
    worker.close();
    waitUntil(() -> !isAlive(worker.runningPid()) && !isAlive(worker.stoppedPid()));
  }

  @Test
  void nextIncarnationKillsWhatTheWatchdogLeft() throws Exception {
    try (Worker worker = startWorker()) {
      assertThatThrownBy(() -> new LauncherFixture(directory, kind))
          .hasMessageContaining("Another worker");
      assertThat(isAlive(worker.runningPid())).isTrue();
      sendSignal("STOP", -findWatchdogPid(worker.process().toHandle()));
      worker.close();
      try (var _ = new LauncherFixture(directory, kind)) {
        assertThat(List.of(worker.runningPid(), worker.stoppedPid()))
            .noneMatch(LauncherFixture::isAlive);
      }
    }
  }

  private Worker startWorker() throws IOException {
    // Skips the test if the machine does not support this kind of launcher.
    new LauncherFixture(directory, kind).close();
    Process process =
        LauncherFixture.createJvmBuilder(
                List.of("setsid"), WorkerMain.class, directory.toString(), kind.name())
            .redirectError(directory.resolve("worker.log").toFile())
            .start();
    String[] pids = process.inputReader(UTF_8).readLine().split(" ", 2);
    return new Worker(process, Integer.parseInt(pids[0]), Integer.parseInt(pids[1]));
  }

  private static boolean isReadingTimer(int watchdogPid) {
    return ProcessHandle.of(watchdogPid).stream()
        .flatMap(ProcessHandle::children)
        .anyMatch(child -> child.info().commandLine().orElse("").endsWith("bs=8 count=1"));
  }

  /**
   * Waits for the script to start. The command line alone also matches an earlier one's subshell.
   */
  static int findWatchdogPid(ProcessHandle worker) {
    Supplier<Optional<Integer>> search =
        () ->
            new ProcessTable()
                .listChildren((int) worker.pid()).stream()
                    .filter(WatchdogTest::isReadingTimer)
                    .findFirst();
    waitUntil(() -> search.get().isPresent());
    return search.get().orElseThrow();
  }
}
