package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static dev.freezeframe.worker.sandbox.LauncherFixture.isAlive;
import static dev.freezeframe.worker.sandbox.LauncherFixture.sendSignal;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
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
  /** The loop has a session of its own, so no signal to the shell's process group reaches it. */
  private static final String DETACHED_HEARTBEAT_LOOP =
      "setsid sh -c '" + HEARTBEAT_LOOP + "' & wait";

  /** Seizes a process with PTRACE_O_TRACEEXIT, so that it stops at the start of its exit. */
  private static final String DELAY_EXIT =
      """
      import ctypes, sys
      print(ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), None, ctypes.c_long(0x40)), flush=True)
      sys.stdin.read()
      """;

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
        TestTask runningTask = fixture.launchTask(DETACHED_HEARTBEAT_LOOP);
        TestTask stoppedTask = fixture.launchTask(DETACHED_HEARTBEAT_LOOP);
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
      int watchdogPid = findWatchdogPid(fixture);
      sendSignal("STOP", watchdogPid);
      waitUntil(() -> readState(watchdogPid) == 'T');
      fixture.feedWatchdog(Duration.ZERO);
      waitUntil(() -> hasPendingExpiry(watchdogPid));
      fixture.feedWatchdog(Duration.ofHours(1));
      TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
      task.waitForHeartbeat();

      sendSignal("CONT", watchdogPid);
      waitUntil(() -> !hasPendingExpiry(watchdogPid) && readState(watchdogPid) == 'S');

      task.waitForHeartbeat();
      assertThat(isAlive(task.listPids().getFirst())).isTrue();
    }
  }

  @Test
  void firstExpiryAloneCompletesALineForTheScript() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      int watchdogPid = findWatchdogPid(fixture);
      sendSignal("STOP", watchdogPid);
      try (var expiries = openExpiryPipe(watchdogPid)) {
        waitUntil(() -> readState(watchdogPid) == 'T');
        fixture.feedWatchdog(Duration.ZERO);

        assertThat(expiries.readNBytes(Long.BYTES)).contains('\n');
      } finally {
        sendSignal("CONT", watchdogPid);
      }
    }
  }

  /** A fork or an exec can fail, or wait for a kernel lock that a starved task holds. */
  @Test
  void killsAtTheDeadlineWithoutStartingAProgram() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      TestTask task = fixture.launchTask(DETACHED_HEARTBEAT_LOOP);
      task.waitForHeartbeat();
      int watchdogPid = findWatchdogPid(fixture);
      forbidPrograms(watchdogPid);

      fixture.feedWatchdog(Duration.ZERO);

      assertThat(task.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
      assertThat(findWatchdogPid(fixture)).isEqualTo(watchdogPid);
    }
  }

  @Test
  void killsAtTheDeadlineOfADeadWorkerWithoutStartingAProgram() throws Exception {
    try (Worker worker = startWorker()) {
      int watchdogPid = findWatchdogPid(worker.process().toHandle());
      List<Integer> scriptPids = new ProcessTable().listTrees(List.of(watchdogPid));
      try {
        // The script's main process stays stopped, and its subshell cannot scan for tags.
        sendSignal("STOP", watchdogPid);
        waitUntil(() -> readState(watchdogPid) == 'T');
        for (int pid : scriptPids.subList(1, scriptPids.size())) {
          if (new ProcessTable().listChildren(pid).isEmpty() && !isTimerReader(pid)) {
            sendSignal("KILL", pid);
          }
        }
        worker.process().getOutputStream().close();
        waitUntil(() -> hasPendingExpiry(watchdogPid));
        worker.close();
        forbidPrograms(watchdogPid);
        sendSignal("CONT", watchdogPid);

        waitUntil(() -> !isAlive(worker.runningPid()));
      } finally {
        sendSignal("KILL", -watchdogPid);
        new LauncherFixture(directory, kind).close();
      }
    }
  }

  /** An exit can wait for a kernel lock that a starved task holds. */
  @Test
  void workerKillsEveryProcessWithoutWaitingForAnExit() throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      TestTask task = fixture.launchTask(DETACHED_HEARTBEAT_LOOP);
      task.waitForHeartbeat();
      int mainPid = task.listPids().get(0);
      int loopPid = task.listPids().get(1);
      int firstPid = kind.namespaces ? findInitPid(mainPid) : mainPid;
      Process tracer =
          new ProcessBuilder("python3", "-c", DELAY_EXIT, Integer.toString(firstPid)).start();
      try {
        assertThat(tracer.inputReader(UTF_8).readLine()).isEqualTo("0");

        task.sandbox().kill();

        waitUntil(() -> !isAlive(loopPid));
        assertThat(task.exit()).isNotDone();
      } finally {
        tracer.destroyForcibly().waitFor();
      }
      task.waitForExit();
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
      sendSignal("KILL", findWatchdogPid(fixture));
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
      int watchdogPid = findWatchdogPid(fixture);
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

  /** Makes every exec of the process's children fail, by leaving them no stack. */
  private static void forbidPrograms(int pid) throws Exception {
    assertThat(new ProcessBuilder("prlimit", "--stack=4096", "--pid=" + pid).start().waitFor())
        .isZero();
  }

  private static int findInitPid(int mainPid) throws IOException {
    Path namespace = Files.readSymbolicLink(Path.of("/proc/" + mainPid + "/ns/pid"));
    for (int pid : new ProcessTable().listChildren((int) ProcessHandle.current().pid())) {
      if (pid != mainPid
          && ProcessTags.readTag(pid) == ProcessTags.readTag(mainPid)
          && Files.readSymbolicLink(Path.of("/proc/" + pid + "/ns/pid")).equals(namespace)) {
        return pid;
      }
    }
    throw new AssertionError("no init process in " + namespace);
  }

  private static boolean hasPendingExpiry(int watchdogPid) throws IOException {
    try (var expiries = openExpiryPipe(watchdogPid)) {
      return expiries.available() > 0;
    }
  }

  private static InputStream openExpiryPipe(int watchdogPid) throws IOException {
    return new BufferedInputStream(new FileInputStream("/proc/" + watchdogPid + "/fd/7"));
  }

  private static char readState(int pid) {
    return new ProcessTable().readStatus(pid).orElseThrow().state();
  }

  private static boolean isTimerReader(int pid) {
    return new ProcessTable().readCommandLine(pid).startsWith("dd ");
  }

  private static boolean isReadingTimer(int watchdogPid) {
    var processes = new ProcessTable();
    return ProcessTable.readGroupId(watchdogPid) == watchdogPid
        && processes.readCommandLine(watchdogPid).contains("freezeframe-watchdog")
        && processes.listTrees(List.of(watchdogPid)).stream().anyMatch(WatchdogTest::isTimerReader);
  }

  /**
   * Waits for the script to start. The command line alone also matches an earlier one's subshell.
   */
  static int findWatchdogPid(ProcessHandle worker) {
    return findWatchdogPid(worker, _ -> true);
  }

  /** This process can also have inherited the script of an earlier test's dead worker. */
  private static int findWatchdogPid(LauncherFixture fixture) throws IOException {
    long tag = new ProcessTags(fixture.dataDirectory).getWatchdogTag();
    return findWatchdogPid(ProcessHandle.current(), pid -> ProcessTags.readTag(pid) == tag);
  }

  private static int findWatchdogPid(ProcessHandle worker, Predicate<Integer> pidFilter) {
    Supplier<Optional<Integer>> search =
        () ->
            new ProcessTable()
                .listChildren((int) worker.pid()).stream()
                    .filter(pidFilter.and(WatchdogTest::isReadingTimer))
                    .findFirst();
    waitUntil(() -> search.get().isPresent());
    return search.get().orElseThrow();
  }
}
