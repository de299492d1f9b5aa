package dev.freezeframe.worker.debug;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.SignalCatcher;
import dev.freezeframe.worker.sandbox.TestPrograms;
import dev.freezeframe.worker.sandbox.TestTask;
import dev.freezeframe.worker.time.VirtualTime;
import dev.freezeframe.worker.tracer.FatalSignal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A watched task is held at each crash, and otherwise behaves as it would without the watch. */
@ParameterizedClass
@EnumSource(LauncherKind.class)
class SignalCatcherTest {
  private static Path program = Path.of("");

  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;
  private final BlockingQueue<FatalSignal> signals = new LinkedBlockingQueue<>();

  @BeforeAll
  static void compileProgram(@TempDir Path directory) throws Exception {
    program = TestPrograms.compileProgram(directory, "raise_signals");
  }

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
  }

  @ParameterizedTest
  @CsvSource({
    "fault,SIGSEGV,139",
    "overflow,SIGSEGV,139",
    "abort,SIGABRT,134",
    "reraise,SIGSEGV,139"
  })
  void holdsACrashAcrossStopsUntilItIsDelivered(String mode, String name, int exitCode)
      throws Exception {
    TestTask task =
        launchWatchedTask("sh -c '%s %s; echo $?' 2>/dev/null".formatted(program, mode));
    FatalSignal signal = takeSignal();
    assertThat(signal.describeSignal().getName()).isEqualTo(name);

    activateVirtualTime(task);

    assertThat(takeSignal()).isEqualTo(signal);
    assertThat(task.readLog()).isEmpty();
    assertThat(task.sandbox().isDisturbed()).isFalse();
    getCatcher(task).deliverSignal(signal);
    assertThat(task.waitForOutput()).isEqualTo(exitCode + "\n");
  }

  @Test
  void writesTheStackOfTheCrashingThreadToTheLog() throws Exception {
    TestTask task = launchWatchedTask(program + " fault; true");
    var reporter = new CrashReporter(task.sandbox());

    reporter.releaseSignal(takeSignal());
    reporter.releaseSignal(takeSignal());

    assertThat(task.waitForOutput())
        .containsSubsequence("raise_signals got SIGSEGV", "#0", "write_to_null", "Segmentation")
        .doesNotContain("pthread_join");
  }

  @Test
  void followsNewProgramsUnderVirtualTimeAndThroughStops() throws Exception {
    TestTask task =
        launchFilteredTask(
            "until [ -e end ]; do ls -l . >/dev/null; echo >>heartbeat; done; date +%%s.%%N >time; %s fault"
                .formatted(program));
    for (int cycle = 0; cycle < 30; cycle++) {
      task.waitForHeartbeat();
      task.stopSandbox();
      long heartbeatCount = task.getHeartbeatCount();
      Thread.sleep(2);
      assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
      task.sandbox().thaw();
    }
    Files.createFile(task.directory().resolve("end"));

    assertThat(takeSignal().program()).isEqualTo("raise_signals");

    Path timeFile = task.directory().resolve("time");
    assertThat(Double.parseDouble(Files.readString(timeFile)) * 1000)
        .isLessThan(Files.getLastModifiedTime(timeFile).toMillis() - 100.0);
    assertThat(task.sandbox().isDisturbed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"handle,handled", "ignore,timed out", "suspend,continued"})
  void leavesOtherSignalsUnchanged(String mode, String expectedOutput) throws Exception {
    TestTask task = launchWatchedTask(program + " " + mode);

    assertThat(task.waitForOutput()).isEqualTo(expectedOutput + "\n");
    assertThat(signals).isEmpty();
  }

  @Test
  void goesOnAfterTheExitOfAnOrphan() throws Exception {
    launchWatchedTask(
        "for index in $(seq 20); do (true &); done; sleep 0.1; %s fault".formatted(program));

    assertThat(takeSignal().program()).isEqualTo("raise_signals");
  }

  @Test
  void aStopLeavesAWatchedProcessToADebuggerThatWaitsForIt() throws Exception {
    TestTask task = launchWatchedTask(LauncherFixture.HEARTBEAT_LOOP);

    try (var _ = task.sandbox().permitDebuggers(_ -> true)) {
      task.stopSandbox();
      waitUntil(
          () ->
              task.sandbox().listProcesses().stream().anyMatch(process -> process.state() == 'T'));
    }

    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void yieldsToATracerOfTheTask() throws Exception {
    TestTask task = launchFilteredTask("%s attach".formatted(program));

    assertThat(task.waitForOutput()).isEqualTo("attached\n");
    assertThat(task.sandbox().isDisturbed()).isFalse();
  }

  @Test
  void yieldsToATracerOfATaskThatHasNeverBeenStopped() throws Exception {
    TestTask task =
        fixture.launchTask(
            "mkfifo gate; exec 9<>gate; : >ready; read -r _ <&9; %s attach".formatted(program));
    task.waitUntilFileExists("ready");
    enableWatch(task);
    Files.writeString(task.directory().resolve("gate"), "\n");

    assertThat(task.waitForOutput()).isEqualTo("attached\n");
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }

  @Test
  void discardsTheSuccessOfATaskWhoseTracerCannotBeReported() throws Exception {
    TestTask task = fixture.launchTask("exec %s filter".formatted(program));
    task.waitUntilFileExists("ready");
    enableWatch(task);

    assertThat(task.waitForOutput()).isEqualTo("refused\n");
    assertThat(task.sandbox().isDisturbed()).isTrue();
  }

  @Test
  void discardsATaskWhoseChildCannotBeTracedByItsParent() throws Exception {
    TestTask task = launchFilteredTask("%s traceme; true".formatted(program));

    task.waitForExit();

    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .contains("tracing a child");
  }

  @Test
  void deliversTheCaughtSignalWhenItIsDisabled() throws Exception {
    TestTask task = launchWatchedTask("sh -c '%s abort; echo $?' 2>/dev/null".formatted(program));
    takeSignal();

    getCatcher(task).disable();

    assertThat(task.waitForOutput()).isEqualTo("134\n");
  }

  private TestTask launchWatchedTask(String command) throws IOException {
    TestTask task = fixture.launchTask("until [ -e watched ]; do sleep 0.01; done; " + command);
    waitUntil(() -> !task.sandbox().listProcesses().isEmpty());
    enableWatch(task);
    return task;
  }

  private void enableWatch(TestTask task) throws IOException {
    getCatcher(task).enable(signals::add);
    int pid = task.sandbox().listProcesses().getFirst().pid();
    var table = new ProcessTable();
    waitUntil(() -> ThreadStatus.readStatus(table, pid, pid).getNumber("TracerPid") != 0);
    Files.createFile(task.directory().resolve("watched"));
  }

  /** The shell waits without a child, because a stop during a vfork cannot install the filter. */
  private TestTask launchFilteredTask(String command) throws Exception {
    TestTask task =
        launchWatchedTask("mkfifo gate; exec 9<>gate; : >ready; read -r _ <&9; " + command);
    task.waitUntilFileExists("ready");
    waitUntil(() -> task.sandbox().listProcesses().getFirst().state() == 'S');
    activateVirtualTime(task);
    Files.writeString(task.directory().resolve("gate"), "\n");
    return task;
  }

  private static void activateVirtualTime(TestTask task) throws InterruptedException {
    task.stopSandbox();
    Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(3));
    task.thawSandbox();
  }

  private FatalSignal takeSignal() {
    waitUntil(() -> !signals.isEmpty());
    return signals.remove();
  }

  private static SignalCatcher getCatcher(TestTask task) {
    return task.sandbox().getSignalCatcher();
  }
}
