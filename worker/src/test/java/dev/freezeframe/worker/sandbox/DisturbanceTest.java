package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.disturbance.DisturbanceDetector.LONG_DELAY;
import static dev.freezeframe.worker.disturbance.DisturbanceDetector.SAMPLING_INTERVAL;
import static dev.freezeframe.worker.disturbance.DisturbanceDetector.TOLERANCE;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.worker.disturbance.DelayPolicy;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.KernelVersion;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.UserSignal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Which stops disturb which commands. The commands of one test share its stops, to save time. */
@ParameterizedClass
@EnumSource(
    value = LauncherKind.class,
    names = {"NAMESPACES_SIGNAL", "SUBREAPER_CGROUP"})
class DisturbanceTest {
  private static final String UNDISTURBED = "undisturbed";
  private static final String CLOCK_READER_REASON =
      "[\\w ]+ for (?![01]\\.)[\\d.]+ s.* (reads? a clock.*|with a timeout|imports \\w+)";
  private static final String WORK_LOOP = "while :; do sleep 0.1; done";
  private static final Duration LONG_STOP = TOLERANCE.plusMillis(100);

  @TempDir static Path programDirectory;

  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;
  private final List<Case> cases = new ArrayList<>();

  /** The commands for which a saturated machine has turned a short stop into a long one. */
  private final Set<TestTask> overlongTasks = ConcurrentHashMap.newKeySet();

  private record Case(String command, String expectedPattern, TestTask task) {}

  @BeforeAll
  static void compilePrograms() throws Exception {
    for (String fileName : List.of("wait_in_call.c", "start_program.c")) {
      try (InputStream source = DisturbanceTest.class.getResourceAsStream(fileName)) {
        Files.copy(source, programDirectory.resolve(fileName));
      }
    }
    String script =
        "cc wait_in_call.c -o plain && cc -DWITH_TIMERS wait_in_call.c -o timed"
            + " && cc -static wait_in_call.c -o static"
            + " && cc -shared -fPIC -DWITH_TIMERS wait_in_call.c -o libtimed.so"
            + " && cc -L. -ltimed -Wl,-rpath,$PWD -o linked"
            + " && cc start_program.c -o launcher && cc -DWITH_ALARM start_program.c -o wrapper";
    var compiler = new ProcessBuilder("sh", "-c", script).directory(programDirectory.toFile());
    compiler.environment().put("PATH", "/usr/bin:/bin");
    assertThat(compiler.inheritIO().start().waitFor()).isZero();
  }

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
    // Under SCHED_IDLE, a busy machine can turn a short stop into a long one.
    fixture.policy = SchedulingPolicy.NORMAL;
  }

  @Test
  void longStopDisturbsOnlyWhatCanMeasureIt() throws Exception {
    addCase("sleep 600", UNDISTURBED);
    addCase("sleep 600 | sort | awk '{ print $1 }'", UNDISTURBED);
    addCase(WORK_LOOP + " & sleep 600", UNDISTURBED);
    addCase("mkfifo source; cc -c -x c source", UNDISTURBED);
    addCase("timeout -k 5 10m sh -c '" + WORK_LOOP + "'", UNDISTURBED);
    addCase("python3 -c 'import time; time.sleep(600)'", UNDISTURBED);
    addCase("python3 - <<EOF\nimport os, time\nwhile True: time.sleep(0.1)\nEOF", UNDISTURBED);
    addCase("plain sleep", UNDISTURBED);
    addCase(
        "static sleep", "stopped for \\d+\\.\\d+ s, and static \\(PID \\d+\\) may read a clock");
    addCase("timed sleep", ".* timed .* imports .*");
    addCase("plain poll", ".* plain .* was in poll with a timeout");
    addCase("start=$(date +%s); " + WORK_LOOP, ".* reads a clock: 'date'");
    addCase("printf 'echo $SEC%s; sleep 600; :' ONDS >script; bash script", ".*'SECONDS'");
    addCase("printf 'd%s' ate >a; echo '. ./a; sleep 600; :' >b; sh b", ".*'date'");
    addCase("python3 -c 'import time as t; t.sleep(600)'", ".* python3 .* reads a clock.*");
    addCase("python3 -c 'import sched, time; time.sleep(600)'", ".* imports sched");
    addCase(
        "python3 -c 'import subprocess; subprocess.run([\"sleep\", \"600\"], timeout=500)'",
        ".* python3 .* contains 'timeout='");

    waitUntilBlocked();
    stopAndThaw(LONG_STOP);

    assertConclusions();
  }

  @Test
  void longStopDisturbsScriptsWhoseCodeIsElsewhere() throws Exception {
    String sleeper = "echo 'import time; time.sleep(600)' >__main__.py; ";
    addCase(
        sleeper + "mkdir a; mv __main__.py a; python3 -m zipapp -c a; exec python3 a.pyz",
        ".* python3 .* cannot find its script");
    addCase(
        sleeper + "python3 -m compileall -qb .; exec python3 __main__.pyc",
        ".* python3 .* cannot find its script");
    addCase(
        "python3 -c 'import subprocess; subprocess.run([\"sleep\", \"600\"], **{})'",
        ".* python3 .* contains ', \\*\\*'");
    addCase("bash -c 'eval \"$(cat /dev/null)\"; sleep 600; :'", ".* its command 'eval .*");
    addCase(
        "printf 'd%s' ate >helper; while sh helper; do sleep 600; done",
        ".* may take a deadline from its command 'sh helper'");
    addCase("while sleep 600; do linked; done", ".* its command 'linked'");
    addCase(
        "printf 'BEGIN { print sys%s() }' time >now; while sleep 600; do awk -f now; done",
        ".* its command 'awk -f now'");
    addCase("while sleep 600; do plain; done", UNDISTURBED);
    addCase("echo 'seq 1' >helper; while sh helper; do sleep 600; done", UNDISTURBED);
    addCase("printf 'd%s' ate >helper; sh helper; sleep 600", UNDISTURBED);
    TestTask loggedDate = fixture.launchTask("date; touch started; sleep 600; :");
    waitUntil(() -> Files.exists(loggedDate.directory().resolve("started")));
    loggedDate.stopSandbox();

    waitUntilSleeping();
    stopAndThaw(LONG_STOP);
    loggedDate.sandbox().setKeepsDisturbed(false);
    var thawed = new CompletableFuture<Boolean>();
    loggedDate.sandbox().thaw();
    loggedDate.sandbox().awaitThaw(() -> thawed.complete(true));

    waitUntil(() -> thawed.isDone() || loggedDate.exit().isDone());
    assertThat(thawed).isDone();
    assertConclusions();
  }

  @Test
  void longStopDisturbsProgramsThatCanTakeTheTimeFromAnother() throws Exception {
    String python = "printf 'd%s' ate >helper; python3 -c 'import os, subprocess; ";
    String sleep = "; subprocess.run([\"sleep\", \"600\"])'";
    String helperReason = ".* python3 .* from a program that its script starts";
    // Without the close its child can remain a zombie, which never looks blocked.
    addCase(python + "os.popen(\"sh helper\").close()" + sleep, helperReason);
    addCase(python + "subprocess.check_output([\"sh\", \"helper\"])" + sleep, helperReason);
    addCase(python + "subprocess.run([\"sh\"] + [\"helper\"])" + sleep, helperReason);
    addCase(python + "from subprocess import run" + sleep, helperReason);
    addCase(python + "os.system(\"seq 1\"); subprocess.run([\"ls\", os.sep])" + sleep, UNDISTURBED);
    addCase("launcher sleep 600", ".* launcher .* imports execvp");
    addCase("wrapper sleep 600; :", ".* its command 'wrapper sleep 600'");
    addCase("wrapper true; sleep 600", UNDISTURBED);
    addCase("ln -s /usr/bin tools; while sleep 600; do tools/sort /dev/null; done", UNDISTURBED);
    addCase("echo 'exec wrapper sleep 600' >a; sh a; :", ".* its command 'sh a'");
    addCase(
        "printf 'd%s' ate >a; echo '. ./a' >b; while sleep 600; do sh b; done",
        ".* its command 'sh b'");
    String awkFile = "printf 'END { print sys%s() }' time >now; ";
    for (String option : List.of("--file now", "--file=now", "-E now", "-W exec now")) {
      addCase(awkFile + "while sleep 600; do awk " + option + "; done", ".* its command 'awk .*");
    }
    addCase(awkFile + "sleep 600 | awk -fnow", ".* awk .* reads a clock.*");

    waitUntilSleeping();
    stopAndThaw(LONG_STOP);

    assertConclusions();
  }

  /** No script names the wrapper, and the signal stands for the expiry of its alarm. */
  @Test
  void alarmThatEndsAnyProcessAfterTheThawDisturbs() throws Exception {
    assumeTrue(KernelVersion.isAtLeast("6.15"), "the kernel keeps no exit status in a pidfd");
    TestTask task =
        addCase(
            "printf 'all:\\n\\t-wrapper sleep 600\\n' >Makefile; make",
            ".* sleep .* had an alarm that expired early");
    waitUntilSleeping();
    stopAndThaw(LONG_STOP);

    LauncherFixture.sendSignal("ALRM", findSleep(task).orElseThrow());

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    assertConclusions();
  }

  @Test
  void shortStopsAddUpForScriptsIfThePolicyCountsThem() throws Exception {
    String reason = "stopped .* reads a clock.*";
    addCase("python3 -c 'import time\nwhile time.time(): time.sleep(600)'", reason);
    addCase("bash -c 'while sleep 600; do echo $SECONDS; done'", reason);
    addCase(
        "node -e 'setTimeout(() => {}, 6e5)'", "stopped .* node .*(with a timeout|read a clock)");
    addCase("while sleep 600; do :; done", UNDISTURBED);
    addCase("mkfifo source; cc -c -x c source", UNDISTURBED);
    var policy = new DelayPolicy(/* isObserved= */ false, /* countsShortStops= */ true);
    cases.forEach(current -> current.task().sandbox().setDelayPolicy(policy));

    waitUntilBlocked();
    for (int index = 0; index < 14; index++) {
      stopAndThaw(Duration.ofMillis(200));
    }

    assertConclusions();
  }

  /** The first stop precedes any sample, so the later ones find a {@code restart_syscall}. */
  @Test
  void sleepsBeforeAReceiverExcludeStoppedTime() throws Exception {
    for (String sleep :
        List.of(
            "sleep 8",
            "timeout 600 sleep 8",
            "yes | sleep 600 & sleep 8",
            "python3 -c 'import time; time.sleep(8)'")) {
      addCase(sleep + "; touch ended", UNDISTURBED);
    }
    var policy =
        new DelayPolicy(
            /* isObserved= */ false,
            /* countsShortStops= */ false,
            /* countsSuspicions= */ true,
            /* suspectsDescriptors= */ true,
            /* mayPrecedeReceiver= */ true);
    cases.forEach(current -> current.task().sandbox().setDelayPolicy(policy));
    waitUntilBlocked();

    stopAndThaw(Duration.ZERO);
    stopAndThaw(Duration.ofSeconds(4));
    stopAndThaw(Duration.ofSeconds(5));
    stopAndThaw(Duration.ZERO);

    List<Path> endFiles =
        cases.stream().map(current -> current.task().directory().resolve("ended")).toList();
    assertThat(endFiles).noneMatch(Files::exists);
    waitUntil(() -> endFiles.stream().allMatch(Files::exists));
    assertConclusions();
  }

  @Test
  void disturbedCommandIsKilledOnlyOnceItsBarrierPermitsIt() throws Exception {
    TestTask task = addCase("static sleep", ".* may read a clock");
    var isAtSafepoint = new AtomicBoolean();
    task.sandbox().setDiscardBarrier(isAtSafepoint::get);
    task.sandbox().setKeepsDisturbed(false);
    waitUntilBlocked();

    stopAndThaw(LONG_STOP);

    assertThat(task.exit()).isNotDone();
    task.sandbox().setKeepsDisturbed(true);
    isAtSafepoint.set(true);
    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    assertConclusions();
  }

  @Test
  void stopsOfOverOneSecondAddUp() throws Exception {
    addCase("static sleep", "stopped.* and static .* may read a clock");
    addCase("plain sleep", UNDISTURBED);

    waitUntilBlocked();
    for (int index = 0; index < 2; index++) {
      stopAndThaw(LONG_DELAY.plusMillis(50));
    }

    assertConclusions();
  }

  @Test
  void sleepBesideABlockedPipelineIsATimeout() throws Exception {
    addCase("yes | sleep 600 & sleep 8; echo >ended", ".* sleep .* while other work was stopped");

    waitUntilBlocked();
    stopAndThaw(LONG_STOP);
    waitUntil(() -> Files.exists(cases.getFirst().task().directory().resolve("ended")));

    assertConclusions();
  }

  /** The signal stands for the expiry of an alarm that an earlier program has set. */
  @Test
  void alarmOfAnyProgramDisturbsEvenAfterADebuggerHasAttached() throws Exception {
    TestTask child = addCase("sleep 600", "");
    TestTask main = fixture.launchTask("exec sleep 600");
    waitUntilSleeping();
    waitUntil(() -> findSleep(main).isPresent());
    for (TestTask task : List.of(child, main)) {
      task.stopSandbox();
    }
    Thread.sleep(LONG_STOP);

    for (TestTask task : List.of(child, main)) {
      LauncherFixture.sendSignal("ALRM", findSleep(task).orElseThrow());
    }
    child.sandbox().permitTracing(child.listPids().getFirst()).close();

    for (TestTask task : List.of(child, main)) {
      task.sandbox().thaw();
      task.waitForExit();
      assertThat(task.sandbox().findDisturbance().orElseThrow().message())
          .containsPattern("had an alarm that expired|ended during the stop|the signal 14");
    }
  }

  @Test
  void disturbedCommandIsKilledUnlessItIsKept() throws Exception {
    TestTask discarded = addCase("static sleep", ".* may read a clock");
    TestTask kept = addCase("static sleep", ".* may read a clock");
    TestTask hanging = addCase("mkfifo rows; timeout 8 sleep 600 & cat rows", ".* expired early");
    discarded.sandbox().setKeepsDisturbed(false);

    waitUntilBlocked();
    stopAndThaw(LONG_STOP);

    assertThat(discarded.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    assertThat(hanging.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    assertThat(kept.sandbox().tryDiscardDisturbed()).isFalse();
    assertThat(kept.exit()).isNotDone();
    kept.sandbox().setKeepsDisturbed(false);
    kept.waitForExit();
    assertConclusions();
  }

  @Test
  void heldCallCountsLikeAStop() throws Exception {
    TestTask clockReader = addCase("static sleep", "delayed for .* may read a clock");
    TestTask timeout = addCase("timeout 8 sleep 600", "delayed for .* expired early");
    addCase("plain sleep", UNDISTURBED);
    waitUntilBlocked();

    for (Case current : cases) {
      current.task().sandbox().setKeepsDisturbed(false);
      current.task().sandbox().setCallHeld(true);
    }

    waitUntil(clockReader.sandbox()::tryDiscardDisturbed);
    waitUntil(timeout.sandbox()::tryDiscardDisturbed);
    assertConclusions();
  }

  @Test
  void timerDisturbsOnlyIfItExpires() throws Exception {
    addCase("timeout 6 sleep 600; echo >ended", ".* timeout .* had a timer that expired early");
    addCase(WORK_LOOP + " & sleep 6; echo >ended", ".* sleep .* while other work was stopped");
    addCase("mkfifo gate; timeout 6 cat gate; sleep 6; echo >ended", UNDISTURBED);

    waitUntilBlocked();
    stopAndThaw(LONG_STOP);
    Files.writeString(cases.getLast().task().directory().resolve("gate"), "");
    for (Case current : cases) {
      waitUntil(
          () ->
              current.task().exit().isDone()
                  || Files.exists(current.task().directory().resolve("ended")));
    }

    assertThat(cases.getLast().task().directory().resolve("ended")).exists();
    assertConclusions();
  }

  @Test
  void shortStopsAddUpOnlyForKernelTimers() throws Exception {
    addCase("static sleep", UNDISTURBED);
    addCase("python3 -c 'import time\nwhile time.time(): time.sleep(0.1)'", UNDISTURBED);
    addCase("plain poll", UNDISTURBED);
    addCase("python3 -c 'import threading\nwhile True: threading.Event().wait(1.4)'", UNDISTURBED);
    addCase(
        "timed alarm", "stopped \\d+ times for .* in total, and timed .* may have set an alarm");
    addCase("timed posix_timer", ".* had a POSIX timer");

    waitUntilBlocked();
    for (int index = 0; index < 10; index++) {
      stopAndThaw(Duration.ofMillis(300));
    }

    assertConclusions();
  }

  @Test
  void stopOfAnyLengthDisturbsItsObservers() throws Exception {
    addCase("plain wait_untraced", UNDISTURBED);
    addCase("bash -c 'set -m; sleep 600; exit 1'", UNDISTURBED);
    addCase("plain trace", kind.cgroup ? UNDISTURBED : ".* has a tracer, .*");
    addSignalCase("plain wait_continued", ".* is notified when a child stops or continues");
    addSignalCase("plain signalfd", ".* is notified when a child stops or continues");
    addSignalCase("sh -c 'trap : CONT; sleep 600; :'", ".* handles SIGCONT");
    addCase("plain epoll", ".* was in epoll_p?wait, which a stop interrupts");
    addCase("plain receive_timeout", ".* was in read, which a stop interrupts");
    addSignalCase("plain sigwait", ".* waits for blocked signals, which include SIGCONT");
    addSignalCase(
        "sh -c 'trap \": 1\" 2 1''7; sleep 600 & wait; :'", ".* may have a trap for SIGCHLD");
    addCase("trap ': 1' EXIT; : \"JDK 17\" -n 17; sleep 600; :", UNDISTURBED);
    addCase("plain low_water_mark", ".* was in read, which a stop interrupts");
    addSignalCase("sh -c 'trap : CHLD; sleep 600 & wait; :'", ".* may have a trap for SIGCHLD");

    waitUntilBlocked();
    stopAndThaw(Duration.ZERO);

    assertConclusions();
  }

  @Test
  void callThatIsRestartedOrCompletedStillWaitsAfterTheThaw() throws Exception {
    List<TestTask> tasks =
        List.of(
            addCase("plain untimed_epoll; echo >ended", UNDISTURBED),
            addCase("plain large_write; echo >ended", UNDISTURBED));

    for (int cycle = 0; cycle < 2; cycle++) {
      waitUntilBlocked();
      stopAndThaw(Duration.ZERO);
    }
    waitUntilBlocked();

    assertThat(tasks).noneMatch(task -> Files.exists(task.directory().resolve("ended")));
    assertConclusions();
  }

  @Test
  void watcherThatMayHangIsKilledAtTheThaw() throws Exception {
    assumeTrue(!kind.cgroup, "a watcher does not see a cgroup stop");
    TestTask task = addCase("plain signalfd", "");
    task.forbidTracing();

    waitUntilBlocked();
    stopAndThaw(Duration.ZERO);

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
  }

  @Test
  void shortStopOfClockReaderLeavesOnlyFailureInDoubt() throws Exception {
    TestTask clockReader = addCase("static sleep", UNDISTURBED);
    TestTask sleeper = addCase("sleep 600", UNDISTURBED);

    waitUntilBlocked();
    stopAndThaw(SAMPLING_INTERVAL);

    assertConclusions();
    assertThat(clockReader.sandbox().findDisturbance().orElseThrow().message())
        .startsWith("failed after it was stopped for ");
    assertThat(sleeper.sandbox().findDisturbance()).isEmpty();
  }

  @Test
  void stopThatEndsInKillDisturbsNothing() throws Exception {
    TestTask task = addCase("plain epoll", UNDISTURBED);
    waitUntilBlocked();
    task.stopSandbox();

    task.sandbox().kill();

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }

  /** The outer shell answers SIGUSR1 with a heartbeat, which shows that a thaw has taken effect. */
  private TestTask addCase(String command, String expectedPattern) throws IOException {
    TestTask task =
        fixture.launchTask(
            "PATH=$PATH:%s; trap 'echo >>heartbeat' USR1; { echo >>heartbeat; %s\n} & until wait; do :; done; sleep 600"
                .formatted(programDirectory, command));
    cases.add(new Case(command, expectedPattern, task));
    return task;
  }

  /** Adds a command that notices only a stop with signals. */
  private void addSignalCase(String command, String expectedPattern) throws IOException {
    addCase(command, UNDISTURBED);
    if (!kind.cgroup) {
      addCase(command, expectedPattern).forbidTracing();
    }
  }

  private static Optional<Integer> findSleep(TestTask task) {
    return task.sandbox().listProcesses().stream()
        .filter(process -> process.commandLine().equals("sleep 600"))
        .map(SandboxProcess::pid)
        .findFirst();
  }

  private void waitUntilSleeping() {
    for (Case current : cases) {
      waitUntil(
          () ->
              current.task().sandbox().listProcesses().stream()
                  .anyMatch(
                      process -> process.commandLine().matches("sleep 600|python3 \\S+\\.py[cz]")));
    }
    waitUntilBlocked();
  }

  /** A list of processes is not atomic, so it takes two equal ones. */
  private void waitUntilBlocked() {
    for (Case current : cases) {
      Sandbox sandbox = current.task().sandbox();
      waitUntil(
          () -> {
            List<SandboxProcess> processes = sandbox.listProcesses();
            return current.task().getHeartbeatCount() > 0
                && processes.stream().allMatch(process -> process.state() == 'S')
                && processes.equals(sandbox.listProcesses());
          });
    }
  }

  /** Each command has its own thread, so that its stop does not include the others' delays. */
  private void stopAndThaw(Duration length) throws Exception {
    List<Callable<Boolean>> stops = new ArrayList<>();
    cases.forEach(current -> stops.add(() -> stopAndThaw(current.task(), length)));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> stop : executor.invokeAll(stops)) {
        stop.get();
      }
    }
  }

  private boolean stopAndThaw(TestTask task, Duration length) throws Exception {
    int shellPid = task.listPids().getFirst();
    long startNanos = System.nanoTime();
    task.stopSandbox();
    long heartbeatCount = task.getHeartbeatCount();
    UserSignal.sendToPid(shellPid);
    Thread.sleep(length);
    task.sandbox().thaw();
    waitUntil(() -> task.exit().isDone() || task.getHeartbeatCount() > heartbeatCount);
    if (length.compareTo(LONG_DELAY) < 0 && System.nanoTime() - startNanos > LONG_DELAY.toNanos()) {
      overlongTasks.add(task);
    }
    return true;
  }

  private void assertConclusions() throws Exception {
    List<Executable> assertions = new ArrayList<>();
    for (Case current : cases) {
      current.task().sandbox().kill();
      current.task().waitForExit();
      Optional<Disturbance> disturbance =
          current.task().sandbox().findDisturbance().filter(Disturbance::affectsSuccess);
      String message = disturbance.map(Disturbance::message).orElse(UNDISTURBED);
      String pattern =
          current.expectedPattern()
              + (overlongTasks.contains(current.task()) ? "|" + CLOCK_READER_REASON : "");
      assertions.add(() -> assertThat(message).as("%s", current.command()).matches(pattern));
    }
    assertAll(assertions);
  }
}
