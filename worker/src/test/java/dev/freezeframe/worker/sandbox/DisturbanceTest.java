package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.disturbance.DelayRecord.TOLERANCE;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.freezeframe.protocol.OnPause;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.time.VirtualTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

/**
 * Which stops disturb which commands, and when a disturbed one is killed. The commands of one test
 * share its stops, to save time. {@code VirtualTimeTest} checks what the commands see.
 */
@ParameterizedClass
@EnumSource(
    value = LauncherKind.class,
    names = {"NAMESPACES_SIGNAL", "SUBREAPER_CGROUP"})
class DisturbanceTest {
  private static final String UNDISTURBED = "undisturbed";
  private static final Duration LONG_STOP = TOLERANCE.plusMillis(100);
  private static final SandboxExit KILLED = new SandboxExit.Signaled(9);

  private static Path program;

  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;
  private final List<Case> cases = new ArrayList<>();

  private record Case(String command, String expectedPattern, TestTask task) {}

  @BeforeAll
  static void compileProgram(@TempDir Path directory) throws Exception {
    program = TestPrograms.compileProgram(directory, "wait_in_call");
  }

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
    fixture.policy = SchedulingPolicy.NORMAL;
  }

  @Test
  void longStopDisturbsOnlyWhatTheWorkerCannotTrace() throws Exception {
    for (String mode :
        "poll epoll untimed_epoll receive_timeout large_write sigwait wait_untraced wait_continued signalfd alarm posix_timer"
            .split(" ", -1)) {
      addCase(program + " " + mode, UNDISTURBED);
    }
    addCase("mkfifo source; cc -c -x c source", UNDISTURBED);
    addCase("timeout -k 5 10m sh -c 'sleep 600; :'", UNDISTURBED);
    addCase("bash -c 'set -m; sleep 600; exit 1'", UNDISTURBED);
    addCase("sh -c 'trap : CONT CHLD; sleep 600 & wait; :'", UNDISTURBED);
    addCase("node -e 'setTimeout(() => {}, 6e5)'", UNDISTURBED);
    addCase(
        "python3 -c 'import subprocess as s; s.run([\"sleep\", \"600\"], stdout=-1, timeout=500)'",
        UNDISTURBED);
    addCase(program + " trace", "stopped for \\d+\\.\\d+ s, and .* has a tracer.*");
    addCase(program + " low_water_mark", ".* was in read, which a stop interrupts");

    stopAndThaw(LONG_STOP);

    waitUntilBlocked();
    assertThat(cases)
        .noneMatch(current -> Files.exists(current.task().directory().resolve("ended")));
    assertConclusions();
  }

  @Test
  void stallDisturbsOnlyACommandWhoseCallsWaitForTheWorker() throws Exception {
    String command = ": >started; while :; do [ -e gate ] && : >polled; sleep 0.01; done";
    TestTask poller = fixture.launchTask(command);
    TestTask unfiltered = fixture.launchTask(command);
    for (TestTask task : List.of(poller, unfiltered)) {
      waitUntil(() -> Files.exists(task.directory().resolve("started")));
    }
    poller.stopSandbox();
    Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(2));
    poller.thawSandbox();
    Files.createFile(poller.directory().resolve("gate"));
    waitUntil(() -> Files.exists(poller.directory().resolve("polled")));

    for (TestTask task : List.of(poller, unfiltered)) {
      ((LinuxSandbox) task.sandbox()).recordStall(LONG_STOP.multipliedBy(10));
    }

    assertThat(poller.sandbox().findDisturbance().filter(Disturbance::affectsSuccess))
        .hasValueSatisfying(found -> assertThat(found.message()).endsWith("calls waited for it"));
    assertThat(unfiltered.sandbox().findDisturbance().filter(Disturbance::affectsSuccess))
        .isEmpty();
  }

  @Test
  void shortStopInstallsNothing() throws Exception {
    TestTask task = addCase(program + " epoll", UNDISTURBED);
    waitUntilBlocked();
    int pid = task.listPids().getLast();
    int filterCount = countFilters(pid);

    long startNanos = System.nanoTime();
    stopAndThaw(Duration.ZERO);

    boolean wasShort = System.nanoTime() - startNanos < Duration.ofMillis(100).toNanos();
    assertThat(countFilters(pid)).isBetween(filterCount, filterCount + (wasShort ? 0 : 1));
    stopAndThaw(Duration.ofMillis(110));
    assertThat(countFilters(pid)).isEqualTo(filterCount + 1);
    assertConclusions();
  }

  @Test
  void noTaskMaySetTheClock() throws Exception {
    int capSysTime = 25;

    String mask = fixture.launchTask("sed -n 's/CapPrm:.//p' /proc/self/status").waitForOutput();

    assertThat(Long.parseLong(mask.strip(), 16) >> capSysTime & 1).isZero();
  }

  @Test
  void pausePolicyOverridesTheVerdict() throws Exception {
    addCase("sleep 600", ".* its on_pause is rerun")
        .sandbox()
        .setPausePolicy(OnPause.ON_PAUSE_RERUN);
    addCase(program + " low_water_mark", UNDISTURBED)
        .sandbox()
        .setPausePolicy(OnPause.ON_PAUSE_CONTINUE);

    stopAndThaw(Duration.ZERO);

    assertConclusions();
  }

  @Test
  void disturbedCommandIsKilledOnlyOnceItsBarrierPermitsIt() throws Exception {
    TestTask task = addRerunCase();
    var isAtSafepoint = new AtomicBoolean();
    task.sandbox().setDiscardBarrier(isAtSafepoint::get);
    task.sandbox().setKeepsDisturbed(false);

    stopAndThaw(Duration.ZERO);

    assertThat(task.exit()).isNotDone();
    task.sandbox().setKeepsDisturbed(true);
    isAtSafepoint.set(true);
    assertThat(task.waitForExit()).isEqualTo(KILLED);
    assertConclusions();
  }

  @Test
  void disturbedCommandIsKilledUnlessItIsKeptAndCannotHang() throws Exception {
    TestTask discarded = addRerunCase();
    TestTask kept = addRerunCase();
    TestTask hanging = addCase(program + " trace", ".* has a tracer.*");
    discarded.sandbox().setKeepsDisturbed(false);

    stopAndThaw(LONG_STOP);

    assertThat(discarded.waitForExit()).isEqualTo(KILLED);
    assertThat(hanging.waitForExit()).isEqualTo(KILLED);
    assertThat(kept.sandbox().tryDiscardDisturbed()).isFalse();
    assertThat(kept.exit()).isNotDone();
    kept.sandbox().setKeepsDisturbed(false);
    kept.waitForExit();
    assertConclusions();
  }

  @Test
  void heldCallStopsTheClocksUnlessAPauseWaitsForASafepoint() throws Exception {
    TestTask stopped = addCase("timeout 600 sleep 600", UNDISTURBED);
    TestTask running = addCase("sleep 600", "delayed for .* by a held call, .*");
    waitUntilBlocked();
    running.sandbox().setRunningToSafepoint(true);

    cases.forEach(current -> current.task().sandbox().setCallHeld(true));

    waitUntil(running.sandbox()::isDisturbed);
    waitUntil(() -> hasOnlyState(stopped, 't'));
    assertThat(hasOnlyState(running, 'S')).isTrue();
    // The worker releases a call only after it has been told of the thaw.
    var thawed = new CompletableFuture<Boolean>();
    stopped.sandbox().awaitThaw(() -> thawed.complete(true));
    waitUntil(thawed::isDone);
    stopped.sandbox().setCallHeld(false);
    waitUntil(() -> hasOnlyState(stopped, 'S'));
    assertConclusions();
  }

  @Test
  void stopThatEndsInKillDisturbsNothing() throws Exception {
    TestTask task = addCase(program + " low_water_mark", UNDISTURBED);
    waitUntilBlocked();
    task.stopSandbox();

    task.sandbox().kill();

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }

  private TestTask addCase(String command, String expectedPattern) throws IOException {
    TestTask task =
        fixture.launchTask(
            "echo >>heartbeat; %s; %s sleep 600"
                .formatted(command, expectedPattern.equals(UNDISTURBED) ? "echo >ended;" : ""));
    cases.add(new Case(command, expectedPattern, task));
    return task;
  }

  private TestTask addRerunCase() throws IOException {
    TestTask task = addCase("sleep 600", ".* its on_pause is rerun");
    task.sandbox().setPausePolicy(OnPause.ON_PAUSE_RERUN);
    return task;
  }

  private static int countFilters(int pid) {
    return ThreadStatus.readStatus(new ProcessTable(), pid, pid).getNumber("Seccomp_filters");
  }

  private static boolean hasOnlyState(TestTask task, char state) {
    return task.sandbox().listProcesses().stream().allMatch(process -> process.state() == state);
  }

  /** A list of processes is not atomic, so it takes two equal ones. */
  private void waitUntilBlocked() {
    for (Case current : cases) {
      Sandbox sandbox = current.task().sandbox();
      waitUntil(
          () -> {
            List<SandboxProcess> processes = sandbox.listProcesses();
            return current.task().getHeartbeatCount() > 0
                && processes.size() != 1
                && processes.stream().allMatch(process -> "StT".indexOf(process.state()) >= 0)
                && processes.equals(sandbox.listProcesses());
          });
    }
  }

  private void stopAndThaw(Duration length) throws Exception {
    waitUntilBlocked();
    for (Case current : cases) {
      current.task().stopSandbox();
    }
    Thread.sleep(length);
    cases.forEach(current -> current.task().thawSandbox());
  }

  private void assertConclusions() throws Exception {
    List<Executable> assertions = new ArrayList<>();
    for (Case current : cases) {
      current.task().sandbox().kill();
      current.task().waitForExit();
      String message =
          current.task().sandbox().findDisturbance().map(Disturbance::message).orElse(UNDISTURBED);
      assertions.add(
          () -> assertThat(message).as("%s", current.command()).matches(current.expectedPattern()));
    }
    assertAll(assertions);
  }
}
