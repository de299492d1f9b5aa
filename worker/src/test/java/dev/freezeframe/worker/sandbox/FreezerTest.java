package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.ThreadPriority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Stops hold, and are harmless, for every way in which a task can create processes. */
@ParameterizedClass
@EnumSource(LauncherKind.class)
class FreezerTest {
  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
  }

  /** The worker may still be writing the log or checking the outputs, on a slow disk. */
  @Test
  void confirmsStopOfTaskWhoseProcessesHaveEnded() throws Exception {
    TestTask task = fixture.launchTask("echo done");
    task.waitForExit();

    task.stopSandbox();
  }

  @Test
  void confirmsEveryStopThatRacesTheExit() throws Exception {
    for (int round = 0; round < 30; round++) {
      TestTask task = fixture.launchTask("sleep 0.00" + round % 10);
      boolean hadExited;
      do {
        hadExited = task.exit().isDone();
        task.stopSandbox();
        task.sandbox().thaw();
        Thread.sleep(1);
      } while (!hadExited);
    }
  }

  @Test
  void stopsDaemonizedChild() throws Exception {
    assertStopsHold("(env -i setsid sh -c '" + HEARTBEAT_LOOP + "' &); sleep 600");
  }

  @Test
  void stopsOrphanThatOverwroteItsTag() throws Exception {
    assertStopsHold("(prlimit --locks=5 setsid sh -c '" + HEARTBEAT_LOOP + "' &); sleep 600");
  }

  @Test
  void stopOfUntaggedOrphanDisturbsOnlyTheTasksThatCanOwnIt() throws Exception {
    TestTask owner =
        fixture.launchTask(
            "(prlimit --locks=5 sh -c '" + HEARTBEAT_LOOP + "' &); : >orphaned; sleep 600");
    owner.waitForHeartbeat();
    waitUntil(() -> Files.exists(owner.directory().resolve("orphaned")));
    TestTask laterTask = fixture.launchTask(HEARTBEAT_LOOP);
    laterTask.waitForHeartbeat();

    for (TestTask task : List.of(laterTask, owner)) {
      task.stopSandbox();
      task.sandbox().thaw();
      task.waitForHeartbeat();
      task.sandbox().kill();
    }

    laterTask.waitForExit();
    owner.waitForExit();
    assertThat(laterTask.sandbox().findDisturbance()).isEmpty();
    assertThat(owner.sandbox().findDisturbance().isEmpty()).isEqualTo(kind.namespaces);
  }

  @Test
  void stopsProcessThatHasMovedToAnotherCgroup() throws Exception {
    Path cgroup = LauncherFixture.createCgroup();
    try {
      assertStopsHold(
          "sh -c 'echo 0 >%s/cgroup.procs && %s'; true".formatted(cgroup, HEARTBEAT_LOOP));
    } finally {
      fixture.close();
      waitUntil(cgroup.toFile()::delete);
    }
  }

  /** The {@code children} files of so many threads are read in parallel. */
  @Test
  void stopsChildOfTheLastOfManyThreads() throws Exception {
    assertStopsHold(
        """
        export LOOP='%s'; python3 -c 'import os, threading, time
        for _ in range(400): threading.Thread(target=time.sleep, args=[600]).start()
        threading.Thread(target=os.system, args=[os.environ["LOOP"]]).start()'
        """
            .formatted(HEARTBEAT_LOOP));
  }

  @Test
  void stopsForkStorm() throws Exception {
    assertStopsHold("for i in 1 2 3; do while :; do (echo >>heartbeat &); done & done; wait");
  }

  @Test
  void stopsProcessThatKeepsForkingAndExiting() throws Exception {
    assertStopsHold(
        """
        python3 -c 'import os
        file = open("heartbeat", "ab", 0)
        for _ in range(3000):  # Bounds the PIDs that a freezer which is outrun would use up.
          if os.fork(): os._exit(0)
          file.write(b".")
        while True: os.system("echo >>heartbeat")'; sleep 600
        """);
  }

  @Test
  void stopsChainOfForksWithoutDelays(@TempDir Path directory) throws Exception {
    fixture.policy = SchedulingPolicy.NORMAL;
    assertStopsHold(TestPrograms.compileProgram(directory, "fork_chain") + "; sleep 600");
  }

  @Test
  void stopsOrphansOfASubreaperThatIgnoresItsChildren() throws Exception {
    assertStopsHold(
        """
        python3 -c 'import ctypes, os, signal, time
        PR_SET_CHILD_SUBREAPER = 36
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        file = open("heartbeat", "ab", 0)
        if os.fork(): time.sleep(600)
        while True:
          if os.fork() == 0:
            if os.fork() == 0:
              for _ in range(5): file.write(b"."); time.sleep(0.002)
            os._exit(0)
          time.sleep(0.001)'; true
        """);
  }

  @Test
  void stopsProcessThatTheTaskTracesItself() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/strace")), "strace is not installed");
    String command = "strace -f -o /dev/null sh -c '" + HEARTBEAT_LOOP + "'; true";
    if (kind.cgroup) {
      assertStopsHold(command);
      return;
    }
    TestTask task = fixture.launchTask(command);
    task.waitForHeartbeat();

    task.stopSandbox();
    task.assertNoHeartbeat();
    task.sandbox().thaw();

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    assertThat(task.sandbox().findDisturbance().orElseThrow().message()).contains("has a tracer");
  }

  @Test
  void signalsAloneHideTheStopFromAJobControlShell() throws Exception {
    assertStopsHold(
        "bash -c 'set -m; sh -c \"" + HEARTBEAT_LOOP + "\"; exit 1'", /* traceable= */ false);
  }

  @Test
  void signalsAloneStopAForkStorm() throws Exception {
    assertStopsHold(
        "for i in 1 2 3; do while :; do (echo >>heartbeat &); done & done; wait",
        /* traceable= */ false);
  }

  @Test
  void taskReceivesNoSignalAndNoWaitStatus() throws Exception {
    TestTask task =
        fixture.launchTask(
            """
            exec python3 -c 'import os, signal, time
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            is_parent = os.fork() != 0
            while not os.path.exists("end"):
              open("heartbeat", "ab", 0).write(b"." * is_parent)
              assert not signal.sigpending() or os.path.exists("end")
              if is_parent: assert not os.waitid(os.P_ALL, 0, os.WEXITED | os.WSTOPPED | os.WCONTINUED | os.WNOHANG | os.WNOWAIT) or os.path.exists("end")
              time.sleep(0.001)
            if is_parent: assert os.wait()[1] == 0'
            """);

    for (int cycle = 0; cycle < 20; cycle++) {
      task.waitForHeartbeat();
      task.stopSandbox();
      task.sandbox().thaw();
    }
    task.waitForHeartbeat();
    task.stopSandbox();
    Files.createFile(task.directory().resolve("end"));
    task.sandbox().thaw();

    assertThat(task.waitForOutput()).isEmpty();
  }

  @Test
  void stopsThreadsAndTheirChildrenAfterMainThreadExits() throws Exception {
    assertStopsHold(
        """
        python3 -c 'import ctypes, os, threading
        def write_heartbeats():
          while True: os.system("echo >>heartbeat")
        for _ in range(3): threading.Thread(target=write_heartbeats).start()
        ctypes.CDLL(None).pthread_exit(0)'
        """);
  }

  @Test
  void stopsCommandUnderTimeout() throws Exception {
    assertStopsHold("timeout 600 sh -c '" + HEARTBEAT_LOOP + "'; true");
  }

  @Test
  void stopsCommandUnderNinja() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/ninja")), "ninja is not installed");
    assertStopsHold(
        "printf 'rule r\\n command = " + HEARTBEAT_LOOP + "\\nbuild a: r\\n' >build.ninja; ninja");
  }

  @Test
  void hidesStopFromJobControlShell() throws Exception {
    assertStopsHold("bash -c 'set -m; sh -c \"" + HEARTBEAT_LOOP + "\"; exit 1'");
  }

  @Test
  void stopsThreadedVforkParentWhoseChildIsBlocked() throws Exception {
    TestTask task =
        fixture.launchTask(
            """
        mkfifo fifo; python3 -c 'import os, threading, time
        threading.Thread(target=time.sleep, args=[600], daemon=True).start()
        open("heartbeat", "wb", 0).write(b".")
        os.posix_spawn("/bin/cat", ["cat"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "fifo", 0, 0)])
        os.wait()'; true
        """);
    waitUntil(() -> task.getHeartbeatCount() > 0 && task.listPids().size() == 3);
    task.stopSandbox();
    assertThat(task.sandbox().listProcesses()).extracting(SandboxProcess::state).contains('D');
    task.sandbox().thaw();
    Files.writeString(task.directory().resolve("fifo"), "done");
    assertThat(task.waitForOutput()).isEqualTo("done");
  }

  @Test
  void leavesStoppedWhatTheTaskStopped() throws Exception {
    TestTask task = fixture.launchTask("sh -c 'kill -STOP $$; echo >>heartbeat'; true");
    waitUntil(
        () -> task.sandbox().listProcesses().stream().anyMatch(process -> process.state() == 'T'));
    task.stopSandbox();
    task.sandbox().thaw();
    task.assertNoHeartbeat();
    assertThat(task.getHeartbeatCount()).isZero();
  }

  @Test
  void thawRestoresTheSchedulingPolicyOfEveryProcess() throws Exception {
    for (SchedulingPolicy policy : List.of(SchedulingPolicy.IDLE, SchedulingPolicy.BATCH)) {
      fixture.policy = policy;
      TestTask task = fixture.launchTask("sleep 600 & " + HEARTBEAT_LOOP);
      task.waitForHeartbeat();

      task.stopSandbox();
      task.sandbox().thaw();

      task.waitForHeartbeat();
      List<Integer> shellAndSleepPids = task.listPids().subList(0, 2);
      waitUntil(() -> shellAndSleepPids.stream().allMatch(policy::isAppliedTo));
    }
  }

  @Test
  void noProcessKeepsThePriorityOfAStop() throws Exception {
    TestTask task =
        fixture.launchTask(
            "nice -n 3 sleep 600 & while :; do sleep 0.3 & echo >>heartbeat; /bin/true; done");
    int initialValue = ThreadPriority.readInitialNiceValue();

    for (int cycle = 0; cycle < 20; cycle++) {
      task.waitForHeartbeat();
      task.stopSandbox();
      task.sandbox().thaw();
    }
    task.waitForHeartbeat();

    List<SandboxProcess> processes = task.sandbox().listProcesses();
    assertThat(processes)
        .allSatisfy(
            process ->
                assertThat(ThreadPriority.readNiceValue(process.pid()))
                    .isGreaterThanOrEqualTo(initialValue));
    assertThat(processes)
        .filteredOn(process -> process.commandLine().equals("sleep 600"))
        .allSatisfy(
            process ->
                assertThat(ThreadPriority.readNiceValue(process.pid()))
                    .isEqualTo(Math.min(initialValue + 3, 19)));
  }

  @Test
  void appliesRequestsInCallOrder() throws Exception {
    TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
    task.stopSandbox();
    task.assertNoHeartbeat();
    task.stopSandbox();
    for (int index = 0; index < 100; index++) {
      task.sandbox().requestStop(new RecordingListener());
      task.sandbox().thaw();
    }
    task.waitForHeartbeat();
    task.stopSandbox();
    task.assertNoHeartbeat();
  }

  @Test
  void reportsAndStopsProcessThatWasContinuedExternally() throws Exception {
    TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
    task.waitForHeartbeat();
    var listener = new RecordingListener();
    task.stopSandbox(listener);
    // The shell creates its children with vfork, in which SIGCONT would not make it run.
    while (isInVfork(task)) {
      task.sandbox().thaw();
      task.waitForHeartbeat();
      task.stopSandbox(listener);
    }
    // Only the signal stop holds a process that is left to a debugger.
    try (var _ = task.sandbox().permitDebuggers(_ -> true)) {
      LauncherFixture.sendSignal("CONT", task.listPids().getFirst());
      assertThat(listener.takeEvent()).isEqualTo("continued");
      assertThat(listener.takeEvent()).isEqualTo("stopped");
      task.assertNoHeartbeat();
    }
  }

  @Test
  void reportsProcessThatADebuggerHasContinuedBetweenTwoVerifications() throws Exception {
    fixture.policy = SchedulingPolicy.NORMAL;
    TestTask task = fixture.launchTask("while :; do echo >>heartbeat; done");
    task.waitForHeartbeat();
    var listener = new RecordingListener();
    task.stopSandbox(listener);
    long initialCount = task.getHeartbeatCount();

    try (var _ = task.sandbox().permitDebuggers(_ -> true)) {
      LauncherFixture.sendSignal("CONT", task.listPids().getFirst());
      waitUntil(() -> task.getHeartbeatCount() > initialCount);
    }

    assertThat(listener.takeEvent()).isEqualTo("continued");
    assertThat(listener.takeEvent()).isEqualTo("stopped");
    task.assertNoHeartbeat();
  }

  @Test
  void backtraceBesideAnUnusedPermissionIsNotTakenForExecution() throws Exception {
    fixture.policy = SchedulingPolicy.NORMAL;
    TestTask task = fixture.launchTask("sleep 600 | while :; do echo >>heartbeat; done");
    task.waitForHeartbeat();
    var listener = new RecordingListener();
    task.stopSandbox(listener);

    try (var _ = task.sandbox().permitDebuggers(_ -> true)) {
      for (int pid : task.listPids()) {
        task.sandbox().permitTracing(pid).close();
      }
    }
    // This includes a verification of the stop.
    Thread.sleep(1500);

    assertThat(listener.events).isEmpty();
  }

  @Test
  void continueSignalLetsNoParentExecuteThatWaitsInVfork() throws Exception {
    // The child blocks in the open of the FIFO, before its exec.
    TestTask task =
        fixture.launchTask(
            """
            mkfifo fifo; exec python3 -c 'import os
            action = (os.POSIX_SPAWN_OPEN, 3, "fifo", os.O_RDONLY, 0)
            open("heartbeat", "w").close()
            os.posix_spawn("/bin/true", ["true"], {}, file_actions=[action])'
            """);
    waitUntil(
        () -> Files.exists(task.directory().resolve("heartbeat")) && task.listPids().size() == 2);
    var listener = new RecordingListener();
    task.stopSandbox(listener);

    try (var _ = task.sandbox().permitDebuggers(_ -> true)) {
      LauncherFixture.sendSignal("CONT", task.listPids().getFirst());
      // This includes a verification of the stop.
      Thread.sleep(1500);

      assertThat(isInVfork(task)).isTrue();
      assertThat(listener.events).isEmpty();
    }
  }

  private static boolean isInVfork(TestTask task) {
    return task.sandbox().listProcesses().getFirst().state() == 'D';
  }

  @Test
  void foreignContinueSignalLetsNothingExecute() throws Exception {
    fixture.policy = SchedulingPolicy.NORMAL;
    TestTask task = fixture.launchTask("while :; do echo >>heartbeat; done");
    task.waitForHeartbeat();
    var listener = new RecordingListener();
    task.stopSandbox(listener);
    long expectedCount = task.getHeartbeatCount();

    LauncherFixture.sendSignal("CONT", task.listPids().getFirst());
    task.assertNoHeartbeat();
    try (var _ = task.sandbox().permitDebuggers(_ -> true)) {
      task.assertNoHeartbeat();
    }

    assertThat(task.getHeartbeatCount()).isEqualTo(expectedCount);
    assertThat(listener.events).isEmpty();
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void hidesStopOfProcessGroupsFromJobControlShell() throws Exception {
    TestTask task =
        fixture.launchTask(
            """
            echo '[ $1 = 0 ] && { : >nested; exec sleep 600; }; sh nest.sh $(($1 - 1)) & wait' >nest.sh
            bash -c 'set -m; sh -c "%s"; echo >ended' &
            sleep 1.2; sh nest.sh 40
            """
                .formatted(HEARTBEAT_LOOP));
    waitUntil(() -> Files.exists(task.directory().resolve("nested")));

    for (int cycle = 0; cycle < 3; cycle++) {
      task.stopSandbox();
      task.sandbox().thaw();
      task.waitForHeartbeat();
    }

    assertThat(task.directory().resolve("ended")).doesNotExist();
  }

  @Test
  void thawContinuesProcessThatWasInExecFromAnotherThread(@TempDir Path directory)
      throws Exception {
    Path program = TestPrograms.compileProgram(directory, "execute_from_thread");
    fixture.policy = SchedulingPolicy.NORMAL;
    TestTask task = fixture.launchTask("for i in 1 2 3 4; do " + program + " & done; wait");

    for (int cycle = 0; cycle < 200; cycle++) {
      task.waitForHeartbeat();
      task.stopSandbox();
      task.sandbox().thaw();
    }
    Files.createFile(task.directory().resolve("end"));

    assertThat(task.waitForOutput()).isEmpty();
  }

  @Test
  void reportsDelayWhileProcessCannotActOnItsSignal() throws Exception {
    assumeTrue(!kind.cgroup, "only a signal needs the process to run");
    Path cgroup = LauncherFixture.createCgroup();
    TestTask task = fixture.launchTask("while :; do echo >>heartbeat; done");
    try {
      task.waitForHeartbeat();
      task.forbidTracing();
      Files.writeString(cgroup.resolve("cgroup.procs"), task.listPids().getFirst().toString());
      Files.writeString(cgroup.resolve("cgroup.freeze"), "1");
      waitUntil(() -> Files.readString(cgroup.resolve("cgroup.events")).contains("frozen 1"));
      var listener = new RecordingListener();
      task.sandbox().requestStop(listener);
      waitUntil(() -> !listener.delayReasons.isEmpty());
      assertThat(listener.events).isEmpty();
      Files.writeString(cgroup.resolve("cgroup.freeze"), "0");
      assertThat(listener.takeEvent()).isEqualTo("stopped");
    } finally {
      task.sandbox().kill();
      waitUntil(cgroup.toFile()::delete);
    }
  }

  @Test
  void leavesOrphansOfOtherSandboxesRunning() throws Exception {
    String command = "(env -i setsid sh -c '" + HEARTBEAT_LOOP + "' &); sleep 600";
    TestTask stoppedTask = fixture.launchTask(command);
    TestTask runningTask = fixture.launchTask(command);
    stoppedTask.waitForHeartbeat();
    runningTask.waitForHeartbeat();
    stoppedTask.stopSandbox();
    runningTask.waitForHeartbeat();
    stoppedTask.sandbox().kill();
    assertThat(stoppedTask.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    runningTask.waitForHeartbeat();
  }

  private void assertStopsHold(String command) throws Exception {
    assertStopsHold(command, /* traceable= */ true);
  }

  private void assertStopsHold(String command, boolean traceable) throws Exception {
    TestTask task = fixture.launchTask(command);
    if (!traceable) {
      task.forbidTracing();
    }
    for (int cycle = 0; cycle < 30; cycle++) {
      task.waitForHeartbeat();
      task.stopSandbox();
      // The number of zombies depends on when their reaper has last run.
      assertThat(task.sandbox().listProcesses())
          .filteredOn(process -> process.state() != 'Z')
          .hasSizeLessThan(1000);
      if (cycle % 10 == 0) {
        task.assertNoHeartbeat();
      }
      task.sandbox().thaw();
    }
    task.stopSandbox();
    List<Integer> pids = task.listPids();
    task.sandbox().kill();
    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    waitUntil(() -> pids.stream().noneMatch(LauncherFixture::isAlive));
  }
}
