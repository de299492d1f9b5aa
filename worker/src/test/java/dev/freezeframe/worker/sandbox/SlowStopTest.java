package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.worker.disturbance.DelayRecord;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.time.VirtualTime;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The watchdog spares a sandbox with an unconfirmed stop only if it cannot execute. */
@ParameterizedClass
@EnumSource(
    value = LauncherKind.class,
    names = {"NAMESPACES_SIGNAL", "NAMESPACES_CGROUP", "SUBREAPER_SIGNAL"})
class SlowStopTest {
  private static final Duration WATCHDOG_GRACE = Duration.ofSeconds(3);
  private static final int BURNER_COUNT = 32;
  private static final int WRITER_COUNT = 8;

  /** Each process has two writing threads. ctypes releases Python's lock during their calls. */
  private static final String THREADED_WRITERS =
      """
      python3 -c 'import ctypes, os, threading
      descriptor = os.open("heartbeat", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
      write = ctypes.CDLL(None).write
      def write_heartbeats():
        while True: write(descriptor, b".", 1)
      os.fork(); os.fork()
      threading.Thread(target=write_heartbeats).start()
      open(f"ready-{os.getpid()}", "w")
      write_heartbeats()'; true
      """;

  @Parameter LauncherKind kind;
  private final List<Process> burners = new ArrayList<>();
  private LauncherFixture fixture;

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
  }

  @AfterEach
  void closeLauncher() throws IOException {
    stopBurners();
    if (fixture != null) {
      fixture.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @EnabledOnOs(architectures = "amd64")
  void translatedCallThatWaitsForAFileServerDelaysNoStop(boolean returnsInStop) throws Exception {
    TestTask task = launchFileServerTask("stat & exec sleep 600", "mounted");
    task.stopSandbox();
    Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(2));
    task.thawSandbox();
    Files.createFile(task.directory().resolve("gate"));
    task.waitUntilFileExists("heartbeat");
    ProcessHandle server = ProcessHandle.of(task.listPids().get(1)).orElseThrow();

    task.stopSandbox();

    assertThat(task.sandbox().describeBlockedCalls()).singleElement().asString().contains("stat");
    if (returnsInStop) {
      server.destroyForcibly();
      waitUntil(() -> task.sandbox().describeBlockedCalls().isEmpty());
      assertThat(task.directory().resolve("returned")).doesNotExist();
    }
    task.thawSandbox();
    server.destroyForcibly();
    task.waitUntilFileExists("returned");
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }

  @Test
  void sparesStarvedProcessesWhichThenExecuteNothingUntilTheThaw() throws Exception {
    // They stay starved only if the worker may not raise priorities, as in UnprivilegedUserTest.
    fixture.policy = SchedulingPolicy.BATCH;
    String cpu = findAllowedCpu();
    TestTask task = fixture.launchTask("taskset -c " + cpu + " nice -n 19 " + THREADED_WRITERS);
    waitForWriters(task);
    startBurners(cpu);

    assertStarvedTaskIsSpared(task);
  }

  private void assertStarvedTaskIsSpared(TestTask task) throws Exception {
    RecordingListener listener = stopWithoutLease(task);
    Thread.sleep(WATCHDOG_GRACE);
    long heartbeatCount = task.getHeartbeatCount();
    Thread.sleep(Duration.ofMillis(500));
    stopBurners();

    waitUntil(() -> !listener.events.isEmpty() || task.exit().isDone());
    assertThat(task.exit()).isNotDone();
    assertThat(task.getHeartbeatCount() - heartbeatCount)
        .as("each thread may complete the write in which it was preempted")
        .isLessThanOrEqualTo(WRITER_COUNT);
    fixture.feedWatchdog(Duration.ofHours(1));
    task.sandbox().thaw();
    task.waitForHeartbeat();
    waitUntil(
        () ->
            task.sandbox().listProcesses().stream()
                .allMatch(process -> process.state() != 'T' && process.state() != 't'));

    assertThat(task.sandbox().findDisturbance()).isEmpty();

    fixture.feedWatchdog(Duration.ZERO);
    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
  }

  @Test
  @EnabledOnOs(architectures = "amd64")
  void sparesProcessesThatAreStarvedInTranslatedCalls() throws Exception {
    fixture.policy = SchedulingPolicy.BATCH;
    String cpu = findAllowedCpu();
    // Virtual time translates each utime.
    String writers =
        """
        python3 -c 'import os
        descriptor = os.open("heartbeat", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.fork(); os.fork()
        open(f"ready-{os.getpid()}", "w")
        while True: os.utime(descriptor, (1, 1)); os.write(descriptor, b".")'; true
        """;
    TestTask task = fixture.launchTask("taskset -c " + cpu + " nice -n 19 " + writers);
    waitForWriters(task);
    task.stopSandbox();
    Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(2));
    task.thawSandbox();
    task.waitForHeartbeat();
    startBurners(cpu);

    assertStarvedTaskIsSpared(task);
  }

  @Test
  @EnabledOnOs(architectures = "amd64")
  void timerThatExpiresWhileItsProcessLacksACpuDiscardsNothing() throws Exception {
    assumeTrue(!kind.cgroup, "a process can be in only one cgroup");
    TestTask task =
        fixture.launchTask(
            """
            exec python3 -c 'import signal, time
            signal.signal(signal.SIGALRM, lambda *_: open("heartbeat", "ab", 0).write(b"."))
            signal.setitimer(signal.ITIMER_REAL, 0.01, 1)
            time.sleep(600)'
            """);
    task.waitForHeartbeat();
    int pid = task.listPids().getFirst();
    Path cgroup = LauncherFixture.createCgroup();
    Files.writeString(cgroup.resolve("cgroup.procs"), Integer.toString(pid));
    try {
      task.stopSandbox();

      // The call that disarms the timer is injected 100 ms later, and waits for the cgroup.
      Files.writeString(cgroup.resolve("cgroup.freeze"), "1");
      Thread.sleep(DelayRecord.TOLERANCE.plusMillis(500));
      Files.writeString(cgroup.resolve("cgroup.freeze"), "0");
      task.thawSandbox();

      task.waitForHeartbeat();
      assertThat(task.sandbox().findDisturbance().filter(Disturbance::affectsSuccess)).isEmpty();
    } finally {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
      waitUntil(cgroup.toFile()::delete);
    }
  }

  @Test
  void stopsIdlePriorityThreadsOnASaturatedCpu() throws Exception {
    assumeTrue(isRoot(), "raising a priority needs root");
    String cpu = findAllowedCpu();
    TestTask task = fixture.launchTask("taskset -c " + cpu + " " + THREADED_WRITERS);
    waitForWriters(task);
    startBurners(cpu);

    long startNanos = System.nanoTime();
    task.stopSandbox();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(5));
  }

  private static void waitForWriters(TestTask task) {
    waitUntil(
        () ->
            task.directory().toFile().list((_, name) -> name.startsWith("ready-")).length
                == WRITER_COUNT / 2);
  }

  private static boolean isRoot() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
  }

  @Test
  void stopsTheChildOfAParentThatCannotActOnItsSignal() throws Exception {
    TestTask task = fixture.launchTask("(" + HEARTBEAT_LOOP + ") & while :; do :; done");
    task.waitForHeartbeat();

    try (var _ = suspendProcess(task.listPids().getFirst())) {
      stopWithoutLease(task);
      Thread.sleep(WATCHDOG_GRACE.plusMillis(500));

      assertThat(task.exit()).isNotDone();
      task.assertNoHeartbeat();
    }
  }

  @Test
  @EnabledOnOs(architectures = "amd64")
  void execThatTheFallbackHasStoppedDisturbsNothing(@TempDir Path directory) throws Exception {
    // The exec waits for a lease on the program, whose holder exits during the stop.
    Path program = Files.copy(Path.of("/bin/true"), directory.resolve("program"));
    String script =
        """
        import fcntl, signal, sys
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        program = open(sys.argv[1])
        fcntl.fcntl(program, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        print(flush=True); sys.stdin.read()
        """;
    Process holder = new ProcessBuilder("python3", "-c", script, program.toString()).start();
    assertThat(holder.inputReader().readLine()).isEmpty();
    TestTask task = fixture.launchTask(program + "; true");
    waitUntil(
        () ->
            task.listPids().stream()
                .anyMatch(pid -> new ProcessTable().readText(pid, "wchan").contains("lease")));

    task.stopSandbox();
    holder.getOutputStream().close();
    holder.waitFor();
    Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(2));
    task.thawSandbox();

    assertThat(task.waitForOutput()).isEmpty();
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }

  @Test
  void sparesATaskWhoseTracerWaitsForAnExec() throws Exception {
    // The exec of the child's second thread waits for the parent's lease on the interpreter.
    TestTask task =
        fixture.launchTask(
            """
            cp /bin/true interpreter; echo '#!./interpreter' >script; chmod +x script
            python3 -c 'import fcntl, os, signal, threading, time
            signal.signal(signal.SIGIO, signal.SIG_IGN)
            interpreter = open("interpreter")
            fcntl.fcntl(interpreter, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            if os.fork() == 0:
              threading.Thread(target=os.execv, args=("script", ["script"])).start()
              signal.pause()
            while True:
              time.sleep(0.002)
              if fcntl.fcntl(interpreter, fcntl.F_GETLEASE) != fcntl.F_WRLCK:
                open("heartbeat", "ab", 0).write(b".")'; true
            """);
    task.waitForHeartbeat();

    stopWithoutLease(task);
    Thread.sleep(WATCHDOG_GRACE.plusMillis(500));

    assertThat(task.exit()).isNotDone();
    task.assertNoHeartbeat();
    fixture.feedWatchdog(Duration.ofHours(1));
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void killsAJobWhoseShellWouldObserveItsStop() throws Exception {
    TestTask task =
        fixture.launchTask("exec bash -c 'set -m; sh -c \"" + HEARTBEAT_LOOP + "\"; exit 1'");
    task.waitForHeartbeat();
    task.forbidTracing();

    try (var _ = suspendProcess(task.listPids().getFirst())) {
      stopWithoutLease(task);

      assertThat(task.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
    }
  }

  @Test
  void killsATaskThatWaitsForAFileServer() throws Exception {
    TestTask task = launchTaskThatWaitsForFileServer();

    RecordingListener listener = stopWithoutLease(task);

    assertThat(listener.takeEvent()).isEqualTo("stopped");
    assertThat(listener.blockedCalls).singleElement().asString().endsWith("in close");
    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.KilledByWatchdog());
  }

  @Test
  void blockedCallIsNamedAfterTheMainThreadHasExited() throws Exception {
    TestTask task = launchTaskThatWaitsForFileServer("flush-in-last-thread");
    var listener = new RecordingListener();

    task.stopSandbox(listener);

    assertThat(listener.blockedCalls).singleElement().asString().endsWith("in close");
  }

  @Test
  void blockedExecDelaysNeitherTheStopNorTheThaw() throws Exception {
    TestTask task = launchTaskThatWaitsForFileServer("exec");
    var listener = new RecordingListener();
    var thawed = new CompletableFuture<Boolean>();

    task.stopSandbox(listener);
    task.sandbox().thaw();
    task.sandbox().awaitThaw(() -> thawed.complete(true));

    assertThat(listener.blockedCalls).singleElement().asString().endsWith("in execve");
    waitUntil(thawed::isDone);
    assertThat(task.exit()).isNotDone();
    // Unlike a disk, a FUSE server can fail the call. The pending SIGSTOP has no effect.
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("was in system call 59, which a stop interrupts");
  }

  @Test
  void thawKillsATaskWhoseCallsCannotBeExamined() throws Exception {
    // No tracer can attach to any thread of a process that is inside exec.
    TestTask task = launchTaskThatWaitsForFileServer("exec-in-thread");
    requestStopAndWaitForDelay(task);

    task.sandbox().thaw();

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    assertThat(task.sandbox().findDisturbance().orElseThrow().affectsSuccess()).isTrue();
  }

  @Test
  void blockedReadOfAWaitChannelDelaysNoOtherStop() throws Exception {
    TestTask blockedTask = launchTaskThatWaitsForFileServer("exec-in-thread");
    TestTask otherTask = fixture.launchTask(HEARTBEAT_LOOP);
    otherTask.waitForHeartbeat();

    try (var _ = blockWaitChannel(blockedTask.listPids().getLast())) {
      requestStopAndWaitForDelay(blockedTask);

      otherTask.stopSandbox();
    }
  }

  @Test
  void blockedReadOfAWaitChannelDelaysNoVirtualThread() throws Exception {
    TestTask blockedTask = launchTaskThatWaitsForFileServer("exec-in-thread");

    try (var _ = blockWaitChannel(blockedTask.listPids().getLast())) {
      for (int index = 0; index <= Runtime.getRuntime().availableProcessors(); index++) {
        requestStopAndWaitForDelay(blockedTask);
      }

      assertThat(Thread.startVirtualThread(() -> {}).join(LauncherFixture.TIMEOUT)).isTrue();
    }
  }

  private static void requestStopAndWaitForDelay(TestTask task) {
    var listener = new RecordingListener();
    task.sandbox().requestStop(listener);
    waitUntil(() -> listener.delayReasons.contains(StopListener.DelayReason.UNINTERRUPTIBLE_IO));
  }

  /**
   * Mounts a FIFO over the wchan files of {@code pid}. The real files block while exec holds a
   * lock, which a test cannot prolong.
   */
  private AutoCloseable blockWaitChannel(int pid) throws Exception {
    String fifo = fixture.createDirectory().resolve("fifo").toString();
    List<String> targets =
        List.of("/proc/" + pid + "/wchan", "/proc/" + pid + "/task/" + pid + "/wchan");
    assertThat(runCommand("mkfifo", fifo)).isZero();
    // Without one uncovered procfs, no user namespace on this machine could mount another.
    String uncoveredProcfs = fixture.createDirectory().toString();
    assumeTrue(
        runCommand("mount", "-t", "proc", "proc", uncoveredProcfs) == 0,
        "procfs cannot be mounted");
    for (String target : targets) {
      assertThat(runCommand("mount", "--bind", fifo, target)).isZero();
    }
    return () -> {
      for (String target : targets) {
        runCommand("umount", "--lazy", target);
      }
      runCommand("umount", "--lazy", uncoveredProcfs);
      // A writer releases the blocked readers.
      new RandomAccessFile(fifo, "rw").close();
    };
  }

  private static int runCommand(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor();
  }

  private RecordingListener stopWithoutLease(TestTask task) {
    var listener = new RecordingListener();
    fixture.feedWatchdog(WATCHDOG_GRACE);
    task.sandbox().requestStop(listener);
    return listener;
  }

  private TestTask launchTaskThatWaitsForFileServer() throws IOException {
    return launchTaskThatWaitsForFileServer("flush");
  }

  private TestTask launchTaskThatWaitsForFileServer(String operation) throws IOException {
    return launchFileServerTask(operation, "heartbeat");
  }

  private TestTask launchFileServerTask(String arguments, String readyFileName) throws IOException {
    assumeTrue(
        kind.namespaces && isRoot() && Files.isWritable(Path.of("/dev/fuse")),
        "a private FUSE mount needs namespaces and root");
    try (var script = SlowStopTest.class.getResourceAsStream("wait_for_file_server.py")) {
      Path file = Files.createTempFile("wait_for_file_server", ".py");
      file.toFile().deleteOnExit();
      Files.write(file, script.readAllBytes());
      TestTask task = fixture.launchTask("python3 " + file + " " + arguments);
      waitUntil(
          () -> Files.exists(task.directory().resolve(readyFileName)) || task.exit().isDone());
      assumeTrue(!task.exit().isDone(), "FUSE cannot be mounted");
      // The server can have read a request before its sender has gone to sleep.
      waitUntil(
          () ->
              !readyFileName.equals("heartbeat")
                  || task.sandbox().listProcesses().stream()
                      .noneMatch(found -> found.state() == 'R'));
      return task;
    }
  }

  /** Keeps {@code pid} from acting on any signal but SIGKILL, as if it got no CPU. */
  private AutoCloseable suspendProcess(int pid) throws IOException {
    assumeTrue(!kind.cgroup, "a process can be in only one cgroup");
    Path cgroup = LauncherFixture.createCgroup();
    Files.writeString(cgroup.resolve("cgroup.procs"), Integer.toString(pid));
    Files.writeString(cgroup.resolve("cgroup.freeze"), "1");
    waitUntil(() -> Files.readString(cgroup.resolve("cgroup.events")).contains("frozen 1"));
    return () -> {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
      waitUntil(cgroup.toFile()::delete);
    };
  }

  private static String findAllowedCpu() {
    return new ProcessTable()
        .readText((int) ProcessHandle.current().pid(), "status")
        .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
  }

  /** The burners share the task's session, so that an autogroup does not separate them. */
  private void startBurners(String cpu) throws IOException {
    for (int index = 0; index < BURNER_COUNT; index++) {
      burners.add(
          new ProcessBuilder("taskset", "-c", cpu, "sh", "-c", "echo; while :; do :; done")
              .start());
    }
    for (Process burner : burners) {
      burner.getInputStream().read();
    }
  }

  private void stopBurners() {
    burners.forEach(Process::destroyForcibly);
  }
}
