package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Builds on workers that find different versions of one program in their search paths. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class ToolchainIT {
  private static final int TASK_COUNT = 8;

  @TempDir Path toolDirectory;

  private final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 1);
  private NinjaProject project;

  @BeforeEach
  void startCluster() throws IOException {
    selectVersion("old");
    project = new NinjaProject(cluster.start());
    project.writeManifest(
        IntStream.range(0, TASK_COUNT)
                .mapToObj("build out%1$d: sh\n  c = : && translate > out%1$d\n"::formatted)
                .collect(Collectors.joining())
            + "build other: sh\n  c = touch other\n");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void usesTheVersionOfTheClientIfAWorkerHasItAndOtherwiseTheMostCommonOne() throws IOException {
    restartWorker("worker-1", "new");

    assertThat(project.runNinja().expectSuccess().stderr())
        .contains("differs on worker-2, worker-3, so tasks that use translate do not run there");
    assertThat(readOutputs()).containsExactly("new\n");

    selectVersion("unknown");
    var result = project.runNinja("--rebuild").expectSuccess();

    assertThat(result.stderr()).contains("The toolchain of this machine differs", "translate");
    assertThat(readOutputs()).containsExactly("old\n");
    assertThat(listAttemptNumbers(new TestRun(cluster, result.parseJson().path("run").asText())))
        .containsExactly(1);
  }

  @Test
  void workerThatChangesAfterTheSubmissionRefusesItsTaskWithoutFailingIt() throws IOException {
    TestRun run = project.submitPaused();
    restartWorker("worker-1", "new");

    project.resumeAndAttach(run);

    assertThat(readOutputs()).containsExactly("old\n");
    assertThat(listAttemptNumbers(run)).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void buildFailsIfTheProgramChangesOnEveryWorker() throws IOException {
    TestRun run = project.submitPaused();
    Files.writeString(toolDirectory.resolve("old/translate"), "#!/bin/sh\necho repaired\n");
    run.resumeThroughApi();

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stdout())
        .contains("toolchain is not the one with which the run was submitted: translate");
    assertThat(project.resolveOutput("out0")).doesNotExist();
    project.runNinja().expectSuccess();
    assertThat(readOutputs()).containsExactly("repaired\n");
  }

  @Test
  void tasksWaitForTheOnlyWorkerWithTheirToolchainWhileItIsDrained() throws IOException {
    TestRun run = project.submitPaused();
    restartWorker("worker-2", "new");
    restartWorker("worker-3", "new");
    cluster.getCli().run("drain", "machine-1").expectSuccess();
    run.resumeThroughApi();
    Polling.waitUntil(
        "a task waits for a matching worker",
        () ->
            run.listTasks().values().stream()
                .anyMatch(task -> task.path("waiting_on").asText().equals("matching_worker")));

    cluster.getCli().run("drain", "machine-1", "--undo").expectSuccess();

    project.runNinja("--attach", run.id()).expectSuccess();
    assertThat(readOutputs()).containsExactly("old\n");
  }

  @Test
  void repeatedCommandFindsItsRunAlthoughTheWorkersHaveChanged() throws IOException {
    Object[] options = {"--detach", "--paused", "--idempotency-key", "nightly"};
    String run = project.runNinja(options).expectSuccess().parseJson().path("run").asText();
    restartWorker("worker-1", "new");
    selectVersion("old");

    assertThat(project.runNinja(options).expectSuccess().parseJson().path("run").asText())
        .isEqualTo(run);
  }

  @Test
  void buildThatNoWorkerCanTakeYetRequiresTheVersionOfTheClient() throws IOException {
    var submission = project.runNinja("--detach", "--paused", "--label", "late=yes");
    var run = new TestRun(cluster, submission.expectSuccess().parseJson().path("run").asText());
    for (String worker : List.of("worker-1", "worker-2")) {
      Files.writeString(
          cluster.getDirectory().resolve(worker).resolve("node.properties"),
          "label.late=yes\n",
          StandardOpenOption.APPEND);
    }
    restartWorker("worker-1", "old");
    restartWorker("worker-2", "new");

    project.resumeAndAttach(run);

    assertThat(readOutputs()).containsExactly("old\n");
  }

  @Test
  void buildThatIsSubmittedWhileTheWorkersRestartUsesTheirVersion() throws IOException {
    List.of("worker-1", "worker-2", "worker-3").forEach(cluster::killNode);
    selectVersion("unknown");
    Process build =
        cluster.getCli().createProcessBuilder("ninja", "-C", project.getBuildDirectory()).start();
    try (BufferedReader errors = build.errorReader(StandardCharsets.UTF_8)) {
      assertThat(errors.lines().anyMatch(line -> line.startsWith("Uploading"))).isTrue();

      selectVersion("old");
      cluster.start();

      String output = errors.lines().collect(Collectors.joining("\n"));
      assertThat(build.onExit().join().exitValue()).as(output).isZero();
    }
    assertThat(readOutputs()).containsExactly("old\n");
  }

  @Test
  void tasksUseOneVersionOfAProgramThatOnlyAScriptStarts() throws IOException {
    writeScriptEdges("sleep 1; translate\n");
    restartWorker("worker-1", "new");

    project.runNinja().expectSuccess();

    assertThat(readOutputs()).hasSize(1);
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void tasksUseOneVersionOfAConfigurationFile() throws IOException {
    Path settings = Files.writeString(toolDirectory.resolve("tool.conf"), "old");
    cluster.terminateNode("worker-1");
    replaceFileForCommand(settings, "new")
        .run(
            "local",
            "start",
            "--directory",
            cluster.getDirectory(),
            "--coordinators",
            1,
            "--workers",
            3,
            "--slots",
            1)
        .expectSuccess();
    cluster.start();
    // Each task waits until some task has read each version.
    writeScriptEdges(
        """
        version=$(cat %s); mkdir -p %2$s/.seen/$version
        until [ -d %2$s/.seen/old ] && [ -d %2$s/.seen/new ]; do sleep 0.05; done; echo $version
        """
            .formatted(settings, toolDirectory));

    assertThat(project.runNinja().expectSuccess().stderr())
        .contains("several versions of path " + settings);
    assertThat(readOutputs()).containsExactly("old\n");
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void commandNamesAConfigurationFileThatDiffersOnTheClient() throws IOException {
    Path settings = Files.writeString(toolDirectory.resolve("tool.conf"), "old");
    writeScriptEdges("cat " + settings);

    assertThat(
            replaceFileForCommand(settings, "new")
                .run("ninja", "-C", project.getBuildDirectory())
                .expectSuccess()
                .stderr())
        .contains("differ on this machine: " + settings);
  }

  @Test
  void nestedMakeUsesOneVersionOfAProgram() throws IOException {
    NinjaProject.assumeInstalled("make");
    project.writeFile("Makefile", "out%: ../Makefile\n\tsleep 1; translate > $@\n");
    project.writeManifest(
        IntStream.range(0, TASK_COUNT)
            .mapToObj(
                """
                build stamp%1$d: sh ../Makefile
                  c = make -s -f ../Makefile out%1$d && touch stamp%1$d
                build copy%1$d: sh stamp%1$d
                  c = cp out%1$d copy%1$d
                """
                    ::formatted)
            .collect(Collectors.joining()));
    restartWorker("worker-1", "new");

    project.runNinja().expectSuccess();

    Set<String> versions = readOutputs();
    assertThat(versions).hasSize(1);
    for (int index = 0; index < TASK_COUNT; index++) {
      assertThat(Files.readString(project.resolveOutput("copy" + index))).isIn(versions);
    }
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void nestedMakeWithOutputsOfAnEarlierCommandIsLeftToNinja() throws IOException {
    NinjaProject.assumeInstalled("make");
    project.writeFile(
        "Makefile", "out%: ../Makefile\n\tsleep 1; translate > $@\nout1: ../source\n");
    project.runScript("mkdir .git; echo original > source");
    project.writeManifest(
        "build first: sh\n  c = make -s -f ../Makefile out0 out1 && touch first\n"
            + IntStream.range(2, TASK_COUNT)
                .mapToObj(
                    "build stamp%1$d: sh\n  c = make -s -f ../Makefile out%1$d && touch stamp%1$d\n"
                        ::formatted)
                .collect(Collectors.joining()));
    project.buildTargets("first");

    restartWorker("worker-1", "new");

    assertThat(project.runNinja().expectSuccess().stderr())
        .contains("Leaving first to ninja", "reuses its earlier output");

    // As with ninja, an upgrade of a program repeats no rule of make.
    for (int index = 0; index < TASK_COUNT; index++) {
      assertThat(project.resolveOutput("out" + index)).hasContent(index < 2 ? "old" : "new");
    }
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void upgradeRepeatsNoCompletedRuleOfANestedMake() throws IOException {
    NinjaProject.assumeInstalled("make");
    project.writeFile(
        "Makefile",
        "out0: patched\n\ttranslate > $@\npatched: ../Makefile\n\techo 1 >> ../source; touch $@\n");
    project.runScript("mkdir .git; echo 0 > source");
    project.writeManifest("build always: sh\n  c = make -s -f ../Makefile\n");
    project.buildTargets();
    Files.writeString(toolDirectory.resolve("old/translate"), "#!/bin/sh\necho new\n");
    Files.delete(project.resolveOutput("out0"));

    project.buildTargets();

    assertThat(project.directory().resolve("source")).hasContent("0\n1\n");
  }

  @Test
  void incrementalNestedMakeIsLeftToNinja() throws IOException {
    NinjaProject.assumeInstalled("make");
    project.writeFile("Makefile", "out%: ../source%\n\ttranslate > $@\n");
    project.runScript("mkdir .git; touch source0 source1");
    project.writeManifest(
        """
        build result: sh
          c = make -s -f ../Makefile out0 out1 && cat out0 out1 > result
        """);
    project.buildTargets();
    // This execution does not start the program.
    project.expectSourcesOfNinja("--rebuild");
    Files.writeString(toolDirectory.resolve("old/translate"), "#!/bin/sh\necho new\n");
    project.writeFile("source0", "edited");

    project.expectSourcesOfNinja();

    assertThat(project.resolveOutput("result")).hasContent("old\nold\n");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void attachFailsIfAScriptHasStartedTwoVersionsAndTheNextBuildUsesOne() throws IOException {
    writeScriptEdges("sleep 1; translate\n");
    restartWorker("worker-1", "new");
    TestRun run = project.submitPaused();
    run.resumeThroughApi();

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stdout())
        .contains("several versions of translate");

    project.runNinja().expectSuccess();
    assertThat(readOutputs()).hasSize(1);
  }

  @Test
  void edgeRunsAgainIfASystemHeaderIsReplacedBeforeAnotherEdgeReadsIt() throws IOException {
    Path header = Files.writeString(toolDirectory.resolve("system.h"), "old");
    project.writeManifest(
        """
        build first: sh
          c = cp %1$s first
        build second: sh || first
          c = cp %1$s second
        """
            .formatted(header));
    var build = CompletableFuture.supplyAsync(() -> project.runNinja("--paused"));
    TestRun run = project.waitForFrozenRun();
    run.runJson("break", "second", "--once");
    run.resumeThroughApi();
    run.waitForTaskState("first", "succeeded");
    run.waitUntilFrozen();
    Files.writeString(header, "new");
    // A read within 20 ms of a change has no known answer.
    Instant changeTime = Files.getLastModifiedTime(header).toInstant();
    Polling.waitUntil(
        "the header is stable", () -> Instant.now().isAfter(changeTime.plusSeconds(2)));
    run.resumeThroughApi();

    assertThat(build.join().expectSuccess().stderr())
        .contains("several versions of path " + header);
    assertThat(project.resolveOutput("first")).hasContent("new");
    assertThat(project.resolveOutput("second")).hasContent("new");
  }

  @Test
  void scriptsMayNameTwoProgramsWithOneFileName() throws IOException {
    restartWorker("worker-1", "new");
    selectVersion("cross");
    project.writeFile("wrapper.sh", toolDirectory + "/$1/translate\n");
    project.writeManifest(
        """
        build native: sh
          c = sh ../wrapper.sh old > native
        build cross: sh
          c = sh ../wrapper.sh cross > cross
        """);

    assertThat(project.runNinja().expectSuccess().stderr()).doesNotContain("several versions");
  }

  /** A connection to a loopback socket makes the reads of a task unobservable. */
  @Test
  void unobservableTasksUseOneVersionOfAProgramThatOnlyAScriptStarts() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      writeScriptEdges(
          "bash -c ': </dev/tcp/127.0.0.1/%d'; sleep 1; translate\n"
              .formatted(server.getLocalPort()));
      restartWorker("worker-1", "new");

      project.runNinja().expectSuccess();

      assertThat(readOutputs()).hasSize(1);
    }
  }

  /** A task that requests a seccomp listener of its own runs again without the worker's filter. */
  @Test
  @KnownIssue("unfiltered-script-mixes-program-versions")
  void unfilteredTasksUseOneVersionOfAProgramThatOnlyAScriptStarts() throws IOException {
    writeScriptEdges(
        """
        python3 -c '
        import ctypes, platform
        number = 317 if platform.machine() == "x86_64" else 277
        empty_program = ctypes.create_string_buffer(16)
        ctypes.CDLL(None).syscall(number, 1, 8, empty_program)'
        sleep 1; translate
        """);
    restartWorker("worker-1", "new");

    project.runNinja().expectSuccess();

    assertThat(readOutputs()).hasSize(1);
  }

  @Test
  void buildIsRefusedWhileTheOnlyWorkerWithItsLabelIsFenced() throws IOException {
    Files.writeString(
        cluster.getDirectory().resolve("worker-1/node.properties"),
        "label.late=yes\n",
        StandardOpenOption.APPEND);
    restartWorker("worker-1", "old");
    cluster.killNode("worker-1");
    Polling.waitUntil(
        "the worker is fenced",
        () -> cluster.listWorkers().stream().anyMatch(worker -> worker.state().equals("fenced")));

    assertThat(project.runNinja("--detach", "--label", "late=yes").expectExitCode(5).stdout())
        .contains("no worker has said which versions");
  }

  /** Returns a CLI whose commands, and the nodes that they start, see another {@code file}. */
  private CommandRunner replaceFileForCommand(Path file, String content) throws IOException {
    Path replacement = Files.writeString(toolDirectory.resolve("replacement"), content);
    // A read within 20 ms of a change has no known answer.
    FileStatus status = FileStatus.readStatus(replacement);
    Polling.waitUntil("the files are stable", () -> status.isStableSince(Instant.now()));
    String script = "mount --bind %s %s && exec \"$@\"".formatted(replacement, file);
    return cluster.getCli().withWrapper("unshare", "--mount", "sh", "-c", script, "sh");
  }

  private void writeScriptEdges(String script) throws IOException {
    project.writeFile("wrapper.sh", script);
    project.writeManifest(
        IntStream.range(0, TASK_COUNT)
            .mapToObj(
                "build out%1$d: sh ../wrapper.sh\n  c = sh ../wrapper.sh > out%1$d\n"::formatted)
            .collect(Collectors.joining()));
  }

  /** Applies to the client, and to the nodes that start later. */
  private void selectVersion(String version) throws IOException {
    Path directory = Files.createDirectories(toolDirectory.resolve(version));
    Path program = Files.writeString(directory.resolve("translate"), "#!/bin/sh\necho " + version);
    assertThat(program.toFile().setExecutable(true)).isTrue();
    cluster.withEnvironment("PATH", directory + ":" + System.getenv("PATH"));
  }

  private void restartWorker(String worker, String version) throws IOException {
    cluster.terminateNode(worker);
    selectVersion(version);
    cluster.start();
  }

  private Set<String> readOutputs() throws IOException {
    Set<String> outputs = new HashSet<>();
    for (int index = 0; index < TASK_COUNT; index++) {
      outputs.add(Files.readString(project.resolveOutput("out" + index)));
    }
    return outputs;
  }

  private static Set<Integer> listAttemptNumbers(TestRun run) {
    return run.listTasks().values().stream()
        .map(task -> task.path("attempt").asInt())
        .collect(Collectors.toSet());
  }
}
