package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt has its own {@code /tmp}, and the host cannot change its files unnoticed. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class PrivateSandboxIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  /** A directory in the host's {@code /tmp}. */
  private Path hostDirectory;

  @BeforeEach
  void createHostDirectory() throws IOException {
    hostDirectory = Files.createTempDirectory(Path.of("/tmp"), "ff-test-");
  }

  @AfterEach
  void deleteHostDirectory() throws IOException {
    LocalFiles.deleteRecursively(hostDirectory);
  }

  @Test
  void execSeesTheTemporaryFilesWhichEndWithAKilledAttempt() {
    workflow.addTask(
        "task",
        "echo a >/tmp/leftover; echo b >/dev/shm/leftover; "
            + probe.createCommand("wait_for_gate never"));
    TestRun run = workflow.submit();
    probe.waitForStart("task");
    run.pauseThroughApi();

    assertThat(execute(run, "stat -c %a /tmp /dev/shm; cat /tmp/leftover /dev/shm/leftover"))
        .isEqualTo("1777\n1777\na\nb\n");
    assertThat(findLeftovers()).isNotEmpty();
    run.runJson("cancel");
    waitForValue("the temporary file is deleted", this::findLeftovers, String::isEmpty);
  }

  @Test
  void execSeesTheTemporaryFilesOfAFailedAttempt() {
    workflow.addTask("task", "echo kept >/tmp/file; exit 1");
    TestRun run = workflow.submit();
    run.waitUntilFailed();

    assertThat(execute(run, "cat /tmp/file")).isEqualTo("kept\n");
  }

  @Test
  void failureNamesTheHiddenFileThatHostPathsShares() throws IOException {
    Path file = Files.writeString(hostDirectory.resolve("file"), "text");
    workflow.addTask("shared", "cp " + file + " out").outputs("out").hostPaths(file.toString());
    workflow.addTask("private", "cat " + file).inputs("out");

    TestRun run = workflow.submit();

    assertThat(run.waitUntilFailed().toString()).contains("host has " + file, "host_paths");
    assertThat(run.getTask("shared").path("state").asText()).isEqualTo("succeeded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"cc -I%s", "cc -isystem '%s'", "CPATH=/missing:%s cc", "C_INCLUDE_PATH='%s' cc"})
  void unobservedTaskDoesNotSkipAHiddenSearchPath(String compiler) throws IOException {
    expectHostHeaderOrRefusal(compiler.formatted(hostDirectory));
  }

  @Test
  @KnownIssue("script-skips-hidden-toolchain")
  void unobservedScriptDoesNotSkipAHiddenSearchPath() throws IOException {
    Path script = cluster.createDirectory("tools").resolve("compile.sh");
    Files.writeString(script, "exec cc -I%s \"$@\"".formatted(hostDirectory));

    expectHostHeaderOrRefusal("sh " + script);
  }

  @Test
  void taskMaySearchItsOwnDirectoryOfWhichTheHostHasALeftover() {
    workflow.addTask(
        "task", "mkdir %1$s && cc -I%1$s -E - </dev/null && rmdir %1$s".formatted(hostDirectory));

    workflow.submit().waitUntilSucceeded();
  }

  @Test
  void variableWithAScratchDirectoryIsNoSearchPath() {
    workflow.addTask(
        "task", "BUILD_PATH=%s; mkdir $BUILD_PATH && rmdir $BUILD_PATH".formatted(hostDirectory));

    workflow.submit().waitUntilSucceeded();
  }

  private void expectHostHeaderOrRefusal(String compiler) throws IOException {
    Files.writeString(hostDirectory.resolve("stdio.h"), "int from_host;");
    workflow
        .addTask("task", "echo '#include <stdio.h>' | " + compiler + " -E - >out")
        .outputs("out");

    TestRun run = workflow.submit();
    waitForValue("the run ends", run::getState, List.of("succeeded", "failed")::contains);

    if (run.getState().equals("succeeded")) {
      assertThat(run.readArtifact("out").contains("from_host"))
          .as("has the host's header")
          .isTrue();
    } else {
      assertThat(run.getStatus().toString()).contains("host has " + hostDirectory, "host_paths");
    }
  }

  @Test
  void buildBelowTmpIsRefusedUntilItsToolchainIsShared() throws IOException {
    var project = new NinjaProject(cluster, hostDirectory.resolve("project"));
    Path sdk = Files.createDirectory(hostDirectory.resolve("sdk"));
    Files.writeString(sdk.resolve("version"), "1");
    // The host's leftover of the edge's own temporary file is no reason for a refusal.
    Path stage = Files.createDirectory(hostDirectory.resolve("stage"));
    project.writeManifest(
        """
        build out: sh
          c = test -d %1$s || mkdir %1$s; cat %2$s/version >out || echo fallback >out
        """
            .formatted(stage, sdk));

    CommandResult refusal = project.runNinja();
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.stdout()).contains(sdk + "/version", "--host-path");

    assertThat(project.buildTargets("--host-path", sdk)).containsExactly("out");
    assertThat(project.resolveOutput("out")).hasContent("1");
    Files.writeString(sdk.resolve("version"), "2");
    project.buildTargets("--host-path", sdk);
    assertThat(project.resolveOutput("out")).hasContent("2");
  }

  @Test
  void edgeRunsAgainIfItsCheckoutIsReplacedDuringAPause() throws IOException {
    var project = new NinjaProject(cluster);
    createCheckout(project, "old");
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    probe.waitForStart("out");
    run.pauseThroughApi();

    LocalFiles.deleteRecursively(project.directory());
    createCheckout(project, "new");
    run.resumeThroughApi();
    probe.openGate("read");

    run.waitUntilSucceeded();
    assertThat(probe.readLines("versions")).last().isEqualTo("old");
    assertThat(probe.listStartedAttempts("out")).containsExactly(1, 2);
    assertThat(cluster.getCli().run("nodes").expectSuccess().stdout()).doesNotContain("avoided");
  }

  /** Setting the counter, which only root may do, stands for as many forks. */
  @Test
  @KnownIssue("overrun-pid-range-shares-file-name")
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void taskThatOutgrowsItsPidRangeGetsNoPidOfAnother() {
    workflow.addTask("first", probe.createCommand("echo $$ >$PROBE/pids; wait_for_gate end"));
    workflow.addTask(
        "second",
        probe.createCommand(
            """
            until [ -s $PROBE/pids ]; do sleep 0.05; done
            echo $(($(cat $PROBE/pids) - 1)) >/proc/sys/kernel/ns_last_pid
            sh -c 'echo $$ >>$PROBE/pids'; touch $PROBE/end.gate
            """));

    workflow.submit().waitUntilSucceeded();

    assertThat(probe.readLines("pids")).hasSize(2).doesNotHaveDuplicates();
  }

  private void createCheckout(NinjaProject project, String version) throws IOException {
    Path file = project.writeFile("version", version + "\n");
    project.runScript("git init -q");
    String command =
        probe.createCommand("wait_for_gate read; cat " + file + " >>$PROBE/versions; touch out");
    project.writeManifest("build out: sh\n  c = " + command.replace("$", "$$") + "\n");
  }

  private static String execute(TestRun run, String script) {
    return cluster
        .getCli()
        .run("exec", run.id(), "task", "--", "sh", "-c", script)
        .expectSuccess()
        .stdout();
  }

  private String findLeftovers() {
    return CommandRunner.forProgram("find")
        .run(cluster.getDirectory(), "-name", "leftover")
        .stdout();
  }
}
