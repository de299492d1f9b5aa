package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A command behaves as it does under plain {@code sh -c}, in the file system that was specified.
 */
@ParameterizedClass
@EnumSource(
    value = LauncherKind.class,
    names = {"NAMESPACES_SIGNAL", "SUBREAPER_SIGNAL"})
class SandboxTest {
  @Parameter LauncherKind kind;
  @TempDir private Path directory;
  @AutoClose private LauncherFixture fixture;

  @BeforeEach
  void createLauncher() throws IOException {
    fixture = new LauncherFixture(directory, kind);
  }

  @Test
  void refusesToAttachACommandDuringTheSetup() throws Exception {
    TestTask task;
    try (var _ = new StalledSpawn();
        var nullDevice = Descriptor.openNullDevice()) {
      task = fixture.launchTask("echo started");
      var streams = new StandardStreams(nullDevice, nullDevice, nullDevice);

      assertThatThrownBy(() -> task.sandbox().attachCommand("true", streams).close())
          .hasMessageContaining("being set up");
    }

    assertThat(task.waitForOutput()).isEqualTo("started\n");
  }

  @Test
  void raisesTheOomScoreOfTheCommandButNotOfTheWorker() throws Exception {
    Path scoreFile = Path.of("/proc/self/oom_score_adj");

    assertThat(fixture.launchTask("cat " + scoreFile).waitForOutput()).isEqualTo("1000\n");
    assertThat(Files.readString(scoreFile)).isNotEqualTo("1000\n");
  }

  @Test
  void distinguishesExitCodesFromSignals() throws Exception {
    assertThat(fixture.launchTask("exit 137").waitForExit()).isEqualTo(new SandboxExit.Exited(137));
    assertThat(fixture.launchTask("no-such-program").waitForExit())
        .isEqualTo(new SandboxExit.Exited(127));
    for (int signal : new int[] {2, 9, 13, 15}) {
      assertThat(fixture.launchTask("kill -" + signal + " $$").waitForExit())
          .isEqualTo(new SandboxExit.Signaled(signal));
    }
    assertThat(fixture.launchTask("kill 0").waitForExit()).isEqualTo(new SandboxExit.Signaled(15));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "# comment", "echo $? $# $0", "true\nmissing", "echo a; fi", "cat <<E\na\nE"})
  void givesOutputAndExitCodeOfPlainShell(String command) throws Exception {
    var builder = new ProcessBuilder("/bin/sh", "-c", command).redirectErrorStream(true);
    builder.environment().clear();
    Process shell = builder.start();
    // Only the first line, because bash quotes WAIT_PREFIX with a line that it cannot parse.
    Optional<String> expectedLine = shell.inputReader(UTF_8).lines().findFirst();

    TestTask task = fixture.launchTask(command);

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Exited(shell.waitFor()));
    assertThat(task.readLog().lines().findFirst()).isEqualTo(expectedLine);
  }

  @Test
  void listsShellWithItsOriginalCommand() throws Exception {
    TestTask task = fixture.launchTask(LauncherFixture.HEARTBEAT_LOOP);
    task.waitForHeartbeat();

    assertThat(task.sandbox().listProcesses().getFirst().commandLine())
        .isEqualTo("/bin/sh -c " + LauncherFixture.HEARTBEAT_LOOP);
  }

  @Test
  void distinguishesSetupFailure() throws Exception {
    TestTask task =
        fixture.launchTask(
            "true", List.of(), List.of(), Optional.of(Path.of("/no/such/directory")));
    assertThat(task.waitForExit())
        .isInstanceOf(SandboxExit.SetupFailed.class)
        .asString()
        .contains("/no/such/directory");
  }

  @Test
  void inheritsNothingFromTheWorker() throws Exception {
    String command =
        "env | grep -o '^[A-Z_]*=' | sort; echo \"$GREETING\" >&2; cat; ls /proc/$$/fd; true";
    assertThat(fixture.launchTask(command).waitForOutput())
        .isEqualTo("GREETING=\nPATH=\nPWD=\na b\n'c'\n0\n1\n2\n");
  }

  @Test
  void startsWithoutBlockedOrIgnoredSignals() throws Exception {
    assertThat(fixture.launchTask("exec grep -E '^Sig(Blk|Ign)' /proc/self/status").waitForOutput())
        .isEqualTo("SigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\n");
  }

  @Test
  void givesUnprivilegedTaskNoCapabilities() throws Exception {
    assumeTrue(!Files.getAttribute(directory, "unix:uid").equals(0), "root keeps its capabilities");
    assertThat(fixture.launchTask("grep CapPrm /proc/self/status").waitForOutput())
        .isEqualTo("CapPrm:\t0000000000000000\n");
  }

  @Test
  void givesAttachedCommandOnlyTheTracingCapability() throws Exception {
    assumeTrue(
        kind.namespaces && !Files.getAttribute(directory, "unix:uid").equals(0),
        "it needs a user namespace");
    TestTask task = fixture.launchTask(LauncherFixture.HEARTBEAT_LOOP);
    task.waitForHeartbeat();

    try (var nullDevice = Descriptor.openNullDevice();
        var command =
            task.sandbox()
                .attachCommand(
                    "grep -q 'CapEff:.0*80000$' /proc/self/status",
                    new StandardStreams(nullDevice, nullDevice, nullDevice))) {
      assertThat(command.waitForExit(LauncherFixture.TIMEOUT).isSuccess()).isTrue();
    }
  }

  @Test
  void namesTheMountThatFailed() throws Exception {
    assumeTrue(kind.namespaces, "mounts need namespaces");
    var exposed = new ExposedDirectory("socket", directory.resolve("missing"));
    assertThat(
            fixture.launchTask("true", List.of(exposed), List.of(), Optional.empty()).waitForExit())
        .isInstanceOf(SandboxExit.SetupFailed.class)
        .asString()
        .contains("cannot mount " + exposed.hostDirectory());
  }

  @Test
  void reportsKillDuringSetupAsSignal() throws Exception {
    for (int index = 0; index < 50; index++) {
      TestTask task = fixture.launchTask("sleep 600");
      LockSupport.parkNanos(index * 100_000L);
      task.sandbox().kill();
      assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
    }
  }

  @Test
  void runsAsTheWorkersUserAtIdlePriority() throws Exception {
    assertThat(fixture.launchTask("id -u; chrt -p $$").waitForOutput())
        .startsWith(Files.getAttribute(directory, "unix:uid") + "\n")
        .contains("SCHED_IDLE");
  }

  @Test
  void runsUnderTheSpecifiedPolicy() throws Exception {
    fixture.policy = SchedulingPolicy.BATCH;

    assertThat(fixture.launchTask("chrt -p $$").waitForOutput()).contains("SCHED_BATCH");
  }

  @Test
  void lowersTheNiceValueOfACriticalTaskAsFarAsTheWorkerMay() throws Exception {
    // Without the privilege, `nice` prints a warning and keeps the value.
    String expected =
        new ProcessBuilder("nice", "-n", "-5", "nice").start().inputReader().readLine();
    fixture.policy = SchedulingPolicy.BATCH;

    assertThat(fixture.launchTask("nice").waitForOutput()).isEqualTo(expected + "\n");
  }

  @Test
  void runsCommandThatExceedsTheArgumentLimit() throws Exception {
    assertThat(fixture.launchTask("printf " + "é".repeat(500_000) + " | wc -c").waitForOutput())
        .isEqualTo("1000000\n");
  }

  @Test
  void rejectsNulCharacter() {
    assertThatThrownBy(() -> fixture.launchTask("echo a\0b")).hasMessageContaining("NUL");
  }

  @Test
  void killsDaemonsBeforeReportingExit() throws Exception {
    TestTask task =
        fixture.launchTask(
            "(setsid sleep 600 >/dev/null 2>&1 &); until [ -e finish ]; do echo >>heartbeat; sleep 0.01; done");
    task.waitForHeartbeat();
    // The daemon has no command line while it is in exec.
    LauncherFixture.waitUntil(
        () ->
            task.sandbox().listProcesses().stream()
                .anyMatch(process -> process.commandLine().equals("sleep 600")));
    List<Integer> pids = task.listPids();
    Files.createFile(task.directory().resolve("finish"));
    assertThat(task.waitForOutput())
        .isEqualTo("\n[freezeframe: ending the background processes \"sleep 600\"]\n");
    assertThat(pids).noneMatch(LauncherFixture::isAlive);
  }

  @Test
  void givesNoTwoProcessesOfTwoWorkersTheSamePid(@TempDir Path otherDirectory) throws Exception {
    String command =
        "echo $$; for _ in $(seq 20); do sh -c 'echo $$'; done; until [ -e finish ]; do echo >>heartbeat; sleep 0.05; done";
    List<TestTask> tasks = new ArrayList<>();
    List<String> pids = new ArrayList<>();
    try (var otherFixture = new LauncherFixture(otherDirectory, kind)) {
      for (int index = 0; index < 4; index++) {
        Collections.addAll(tasks, fixture.launchTask(command), otherFixture.launchTask(command));
      }
      tasks.forEach(TestTask::waitForHeartbeat);
      for (TestTask task : tasks) {
        Files.createFile(task.directory().resolve("finish"));
        pids.addAll(task.waitForOutput().lines().toList());
      }
    }
    assertThat(pids).hasSize(8 * 21).doesNotHaveDuplicates();
  }

  @Test
  void givesSuccessiveShellsDifferentPids() throws Exception {
    List<String> pids = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      pids.add(fixture.launchTask("echo $$").waitForOutput());
    }
    assertThat(pids).doesNotHaveDuplicates();
  }

  @Test
  void reapsOrphans() throws Exception {
    String command =
        "pid=$(sleep 0.1 >/dev/null & echo $!); while kill -0 $pid; do sleep 0.01; done 2>/dev/null";
    assertThat(fixture.launchTask(command).waitForOutput()).isEmpty();
  }

  @Test
  void exposesDirectoryAtShortPath() throws Exception {
    var exposed = new ExposedDirectory("socket", fixture.createDirectory());
    Path taskPath = fixture.launcher.getTaskPath(exposed);
    fixture
        .launchTask(
            "echo written >" + taskPath + "/file", List.of(exposed), List.of(), Optional.empty())
        .waitForOutput();
    assertThat(exposed.hostDirectory().resolve("file")).hasContent("written");
    assertThat(taskPath.toString()).hasSizeLessThan(60);
  }

  @Test
  void hidesDataDirectoryAndSharesTheRest() throws Exception {
    assumeTrue(kind.namespaces, "hiding needs namespaces");
    Files.writeString(fixture.dataDirectory.resolve("key"), "secret");
    String command =
        "pwd; ls -A '" + fixture.dataDirectory + "'; echo shared >" + directory + "/file";
    assertThat(fixture.launchTask(command).waitForOutput()).isEqualTo("/tmp/.freezeframe/work\n");
    assertThat(directory.resolve("file")).hasContent("shared");
  }

  @Test
  void mountsOverlaysAtExistingAndMissingTargets() throws Exception {
    assumeTrue(kind.namespaces, "mounts need namespaces");
    assumeTrue(fixture.launcher.getCapabilities().overlays(), "overlays are not permitted");
    List<Path> targets =
        new ArrayList<>(List.of(directory, directory.resolve("missing/source tree")));
    // Root would create these targets on the host.
    Stream.of("/", "/usr")
        .map(Path::of)
        .filter(path -> !Files.isWritable(path))
        .forEach(path -> targets.add(path.resolve("freezeframe-missing/source")));
    for (Path target : targets) {
      OverlayMount source = createOverlay(target);
      OverlayMount build = createOverlay(target.resolve("build"));
      TestTask task =
          fixture.launchTask(
              "pwd -P; ls ..; cat ../file; echo changed >file",
              List.of(),
              List.of(build, source),
              Optional.of(build.target()));
      assertThat(task.waitForOutput()).isEqualTo(build.target() + "\nbuild\nfile\ntop");
      assertThat(build.upperDirectory().resolve("file")).hasContent("changed");
      assertThat(build.lowerDirectories().getFirst().resolve("file")).hasContent("top");
    }
  }

  @Test
  void mountsTheDirectoriesOfAnEndedSandboxAgain() throws Exception {
    assumeTrue(kind.namespaces, "mounts need namespaces");
    assumeTrue(fixture.launcher.getCapabilities().overlays(), "overlays are not permitted");
    List<OverlayMount> overlays = List.of(createOverlay(directory));
    fixture
        .launchTask("printf changed >file", List.of(), overlays, Optional.of(directory))
        .waitForOutput();

    TestTask task = fixture.launchTask("cat file", List.of(), overlays, Optional.of(directory));

    assertThat(task.waitForOutput()).isEqualTo("changed");
  }

  private OverlayMount createOverlay(Path target) throws IOException {
    List<Path> layers = List.of(fixture.createDirectory(), fixture.createDirectory());
    Files.writeString(layers.get(0).resolve("file"), "top");
    Files.writeString(layers.get(1).resolve("file"), "bottom");
    return new OverlayMount(layers, fixture.createDirectory(), fixture.createDirectory(), target);
  }
}
