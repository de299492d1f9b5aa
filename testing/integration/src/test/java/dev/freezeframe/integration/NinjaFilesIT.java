package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the tasks of a Ninja build see, and what reaches the build directory. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaFilesIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compileThatASharedServerHasTakenOverFailsUnlessItHasRestat(boolean hasRestat)
      throws IOException {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      project.writeFile("main.c", "new");
      project.writeFile("build/main.o", "old");
      project.writeManifest(
          """
          build main.o: sh ../main.c
            c = bash -c ': </dev/tcp/127.0.0.1/%d'
            depfile = main.o.d
            restat = %s
          """
              .formatted(server.getLocalPort(), hasRestat ? "1" : ""));

      String status = project.runNinja().expectExitCode(hasRestat ? 0 : 1).stdout();

      assertThat(status.contains("neither an output nor its depfile")).isEqualTo(!hasRestat);
    }
  }

  @Test
  void eachTaskHasItsOwnSccacheSocket() throws IOException {
    project.writeManifest(
        """
        build first: sh
          c = mkdir $$SCCACHE_SERVER_UDS && touch first
        build second: sh first
          c = mkdir $$SCCACHE_SERVER_UDS && touch second
        """);

    assertThat(project.buildTargets()).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void undeclaredChangesReachDescendantsAndTheBuildDirectory() throws IOException {
    checkUndeclaredChanges(project);
  }

  @Test
  void writeShowsThroughAnUndeclaredHardLinkOfALargeFile() throws IOException {
    project.writeManifest(
        """
        build linked: sh
          c = seq 300000 > first && ln first second && touch linked
        build last-line: sh linked
          c = echo appended >> first && tail -n 1 second > last-line
        """);

    project.buildTargets();

    assertThat(project.resolveOutput("last-line")).hasContent("appended");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo appended >> tree/100 && grep -q appended copy/100",
        "echo appended >> tree/100 && rm tree/100",
        "mv tree moved && echo appended >> moved/100",
        "ln tree/100 third && echo appended >> third"
      })
  void writeShowsThroughOneOfManyUndeclaredHardLinks(String command) throws IOException {
    project.writeManifest(
        """
        build linked: sh
          c = mkdir tree && (cd tree && touch $$(seq 100 300) && seq 300000 > 100) && cp -al tree copy && touch linked
        build last-line: sh linked
          c = %s && tail -n 1 copy/100 > last-line
        """
            .formatted(command));

    project.buildTargets();

    assertThat(project.resolveOutput("last-line")).hasContent("appended");
    assertThat(project.resolveOutput("copy/100")).content().endsWith("300000\nappended\n");
  }

  @ParameterizedTest
  @CsvSource({
    "mkdir -p assets, rm -rf assets && ln -s ../assets assets, -L",
    "ln -s ../assets assets, rm -f assets && mkdir assets, ! -L"
  })
  void laterEdgeReplacesTheDirectoryOrLinkOfAnIndependentOne(
      String firstCommand, String secondCommand, String expectedTest) throws IOException {
    TaskProbe probe = cluster.createProbe();
    project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    project.writeFile("assets/logo", "");
    project.writeManifest(
        """
        build second: sh
          c = sh ../wait.sh && %s && touch second
        build first: sh
          c = %s && touch first
        """
            .formatted(secondCommand, firstCommand));
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    run.waitForTaskState("first", "succeeded");

    probe.openGate("end");
    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.runScript("test %s build/assets && echo kept".formatted(expectedTest)))
        .contains("kept");
  }

  @Test
  void undeclaredChangesWorkForAnOrdinaryUser() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      checkUndeclaredChanges(new NinjaProject(unprivileged));
      checkDirectoryRename(new NinjaProject(unprivileged));
      checkUnreadableOutput(new NinjaProject(unprivileged));
    }
  }

  @Test
  void renameOfTheWorkingDirectoryGivesNoEmptyListingForAnOrdinaryUser() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      NinjaProject other = new NinjaProject(unprivileged);
      other.writeManifest(
          """
          build staged: sh
            c = mkdir old && touch old/file staged
          build listing: sh staged
            c = (cd old && mv ../old ../new && ls) > listing
          """);
      other.runScript("chmod -R a+rwX .");

      var result = other.runNinja();

      assertThat(result.exitCode()).isNotZero();
      assertThat(result.stdout()).contains("leave that directory first");
    }
  }

  @Test
  @KnownIssue("harmless-rename-fails-edge")
  void ordinaryUserCanRenameAWorkingDirectoryThatIsNotUsedAgain() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      NinjaProject other = new NinjaProject(unprivileged);
      other.writeManifest(
          """
          build staged: sh
            c = mkdir old && touch old/file staged
          build listing: sh staged
            c = (cd old && mv ../old ../new) && ls new > listing
          """);
      other.runScript("chmod -R a+rwX .");

      other.runNinja().expectSuccess();

      assertThat(other.resolveOutput("listing")).hasContent("file");
    }
  }

  @Test
  @KnownIssue("unlistable-home-fails-every-edge")
  void ordinaryUserCanBuildBelowAnUnlistableDirectory() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      var other =
          new NinjaProject(unprivileged, unprivileged.createDirectory("home").resolve("project"));
      other.writeManifest("build stamp: sh\n  c = touch stamp\n");
      other.runScript("chmod -R a+rwX .");
      TestRun run = other.submitPaused();
      // The workers then lack the project.
      other.runScript("cd .. && rm -r project && chown root . && chmod 711 .");

      run.resumeThroughApi();

      run.waitUntilSucceeded();
    }
  }

  @Test
  void ordinaryUserCanLeaveAnUnreadableDirectory() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      NinjaProject other = new NinjaProject(unprivileged);
      other.writeManifest("build stamp: sh\n  c = mkdir -m 000 private && touch stamp\n");
      other.runScript("chown -R nobody .");

      other.runNinja().expectSuccess();

      assertThat(Files.getPosixFilePermissions(other.resolveOutput("private"))).isEmpty();
    }
  }

  @Test
  void ordinaryUserCanBuildAgainAfterAnUnreadableOutput() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      NinjaProject other = new NinjaProject(unprivileged);
      checkUnreadableOutput(other);
      other.writeManifest("build added: sh\n  c = touch added\n");

      other.runNinja().expectSuccess();

      assertThat(other.resolveOutput("added")).exists();
    }
  }

  @Test
  void unreadableOutputDoesNotBlockAnotherBuildDirectory() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      NinjaProject other = new NinjaProject(unprivileged);
      other.runScript("mkdir .git");
      checkUnreadableOutput(other);
      other.runScript("mkdir debug && cp build/build.ninja debug && chown nobody debug");
      Path buildDirectory = other.directory().resolve("debug");

      unprivileged.runCommand("ninja", "-C", buildDirectory).expectSuccess();

      assertThat(buildDirectory.resolve("second")).exists();
    }
  }

  @Test
  void ordinaryUserCanChangeUnreadableOutputsInLaterTasksAndBuilds() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      NinjaProject other = new NinjaProject(unprivileged);
      other.writeManifest(
          """
          build first: sh
            c = mkdir -p private/inner && echo a | tee private/old private/inner/kept $
                && chmod 000 private/inner/kept private/inner private && touch first
          build second: sh first ../input
            c = ! ls private && chmod 700 private && ! ls private/inner && rm -f private/old private/new $
                && cp ../input private/new && chmod 000 private/new private && touch second
          """);
      for (String input : List.of("1", "2")) {
        other.writeFile("input", input);
        other.runScript("chown -R nobody .");

        other.runNinja().expectSuccess();

        assertThat(other.runScript("cd build; find private -printf '%p %m\\n' | sort").lines())
            .containsExactly(
                "private 0", "private/inner 0", "private/inner/kept 0", "private/new 0");
        assertThat(other.resolveOutput("private/new")).hasContent(input);
      }
    }
  }

  static TestCluster startUnprivilegedCluster() {
    assumeTrue(System.getProperty("user.name").equals("root"), "all tests run as an ordinary user");
    assumeTrue(
        CommandRunner.forProgram("runuser")
                .run("-u", "nobody", "--", "test", "-r", CommandRunner.findRepositoryRoot())
                .exitCode()
            == 0,
        "the user nobody cannot read the checkout");
    return new TestCluster("--coordinators", 1, "--workers", 2).runAsUser("nobody").start();
  }

  private static void checkUnreadableOutput(NinjaProject project) throws IOException {
    project.writeManifest(
        """
        build first: sh
          c = echo text > private && chmod 000 private && touch first
        build second: sh first
          c = ! cat private && touch second
        """);
    project.runScript("chown -R nobody .");

    project.runNinja().expectSuccess();

    assertThat(Files.getPosixFilePermissions(project.resolveOutput("private"))).isEmpty();
    assertThat(project.resolveOutput("private")).hasContent("text");
  }

  /** Unlike {@code mv}, the system call does not copy a directory that it cannot rename. */
  private static void checkDirectoryRename(NinjaProject project) throws IOException {
    project.writeManifest(
        """
        build staged: sh
          c = mkdir -p old/nested && echo text > old/nested/file && ln -s nested old/link $
              && chmod 500 old/nested && touch staged
        build renamed: sh staged
          c = python3 -c "import os; os.rename('old', 'new'); os.rename('new', 'last')" $
              && touch renamed
        build listing: sh renamed
          c = (ls -A; cat last/link/file; stat -c %a last/nested) > listing
        """);
    project.runScript("chmod -R a+rwX .");

    project.buildTargets();

    assertThat(project.resolveOutput("listing"))
        .hasContent("build.ninja\nlast\nlisting\nrenamed\nstaged\ntext\n500");
  }

  private static void checkUndeclaredChanges(NinjaProject project) throws IOException {
    for (String path :
        List.of("source", "build/obsolete", "build/replaced/old", "build/gone/deep/file")) {
      project.writeFile(path, "text\n");
    }
    project.writeManifest(
        """
        build never-created: sh ../source
          c = rm -r obsolete replaced gone && mkdir replaced empty && cp ../source replaced/new && $
              ln -s replaced/new link1 && ln -s link1 link2 && cd .. && echo generated > in-source
        build middle: sh || never-created
          c = mkdir gone && echo more >> link2
        build listing: sh || middle
          c = test ! -e obsolete && (find replaced gone empty; cat link2 ../in-source) > listing
        build unrelated: sh
          c = sleep 1; ls obsolete replaced/* > unrelated
        """);
    CommandRunner.forProgram("chmod").run("-R", "a+rwX", project.directory()).expectSuccess();

    project.buildTargets();

    assertThat(project.resolveOutput("listing"))
        .hasContent("replaced\nreplaced/new\ngone\nempty\ntext\nmore\ngenerated");
    assertThat(project.resolveOutput("unrelated")).hasContent("obsolete\nreplaced/old");
    assertThat(project.resolveOutput("link2")).isSymbolicLink().hasContent("text\nmore");
    assertThat(project.resolveOutput("../in-source")).hasContent("generated");
    assertThat(project.resolveOutput("gone")).isEmptyDirectory();
    assertThat(project.resolveOutput("obsolete")).doesNotExist();
    assertThat(project.resolveOutput("replaced/old")).doesNotExist();
  }

  @Test
  void handlesThinArchivesLargeResponseFilesAndManyOutputs() throws IOException {
    String names =
        IntStream.range(0, 400).mapToObj(index -> "out/" + index).collect(Collectors.joining(" "));
    project.writeFile("main.c", "int puts(const char *); int main() { puts(\"thin\"); }");
    project.writeManifest(
        """
        build main.o: cc ../main.c
        build thin.a: sh main.o
          c = ar rcsT thin.a main.o
        build app: link thin.a
        rule create
          command = touch $out
        build %1$s: create
        rule count
          command = cat $in $out.rsp | wc -c > $out
          rspfile = $out.rsp
          rspfile_content = %2$s
        build deep/size: count %1$s
        """
            .formatted(names, "x".repeat(500_000)));

    project.buildTargets();

    assertThat(project.runProgram("app")).isEqualTo("thin\n");
    assertThat(project.resolveOutput("deep/size")).hasContent("500000");
    assertThat(project.resolveOutput("deep/size.rsp")).doesNotExist();
    assertThat(project.resolveOutput("main.o.d")).doesNotExist();
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void tasksSeeTheSubmittedFilesWithTheirTimesAndNotTheOriginals() throws IOException {
    Files.setLastModifiedTime(
        project.writeFile("source", "submitted\n"), FileTime.fromMillis(1_000_000));
    project.writeFile("cluster/ca.pem", "certificate");
    project.writeFile("cluster/join-token", "token");
    project.writeManifest(
        "build copy: sh ../source\n  c = (cat ../source; stat -c %Y ../source; ls ..) > copy\n");
    TestRun run = project.submitPaused();
    project.writeFile("source", "edited\n");
    project.writeFile("added", "");

    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("copy")).hasContent("submitted\n1000\nbuild\nsource");
    assertThat(run.readArtifact("copy")).startsWith("submitted");
    assertThat(project.buildTargets("--exclude", project.directory().resolve("added")))
        .containsExactly("copy");
    assertThat(project.resolveOutput("copy"))
        .content()
        .startsWith("edited")
        .doesNotContain("added");
  }

  @Test
  void tasksSeeEveryFileOfALargeTreeBeforeAndAfterAnEdit() throws IOException {
    Random random = new Random(1);
    for (int index = 0; index < 1_500; index++) {
      // Equal packs, empty packs, and files on both sides of the size limit of a pack.
      project.writeFile("tree/equal/" + index, index < 40 ? "x".repeat(200_000) : "");
      int length = index % 100 == 0 ? (256 << 10) + index / 100 - 7 : random.nextInt(5_000);
      project.writeFile(
          "tree/%d/%d/%d".formatted(index % 7, index % 90, index),
          "%04d".formatted(index).repeat(length).substring(0, length));
    }
    Files.createDirectories(project.directory().resolve("tree/empty/nested"));
    Files.createSymbolicLink(project.directory().resolve("tree/0/link"), Path.of("../1"));
    assertThat(project.directory().resolve("tree/1/1/1").toFile().setExecutable(true)).isTrue();
    String script =
        """
        cd "$(dirname "$0")"
        find tree -type f -printf '%p %T@\\n' -exec sha256sum {} + -o -printf '%p %y %l\\n' | LC_ALL=C sort
        find tree -type f -perm -u+x
        """;
    Path scriptFile = project.writeFile("list.sh", script);
    project.writeManifest("build listing: sh\n  c = sh ../list.sh > listing\n");

    for (String content : List.of("first", "second")) {
      project.writeFile("tree/3/3/3", content);
      project.buildTargets("--rebuild");

      assertThat(project.resolveOutput("listing"))
          .hasContent(CommandRunner.forProgram("sh").run(scriptFile).expectSuccess().stdout());
    }
  }

  @Test
  void keepsALocalEditOfAFileThatATaskRewrote() throws IOException {
    project.writeFile("source", "submitted");
    project.writeManifest("build format: sh ../source\n  c = echo formatted > ../source\n");
    TestRun run = project.submitPaused();
    Path source = project.writeFile("source", "edited");
    run.resumeThroughApi();

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stderr())
        .contains(source.toString());
    assertThat(source).hasContent("edited");
  }

  @Test
  void poolLimitsConcurrencyAndLabelsLimitPlacement() throws IOException {
    StringBuilder manifest =
        new StringBuilder(
            "pool one\n  depth = 1\nlock = " + cluster.createDirectory("pool") + "/lock\n");
    for (int index = 0; index < 4; index++) {
      manifest.append(
          "build t"
              + index
              + ": sh\n  pool = one\n  c = mkdir $lock && sleep 0.2 && rmdir $lock\n");
    }
    project.writeManifest(manifest.toString());
    assertThat(project.buildTargets()).hasSize(4);

    TestRun run =
        new TestRun(
            cluster,
            project
                .runNinja("--detach", "--label", "gcc=99", "t0")
                .parseJson()
                .path("run")
                .asText());
    assertThat(run.getTask("t0").path("waiting_detail").asText()).contains("gcc=99");
    run.runCommand("cancel");
  }

  @Test
  void workersQueueShortTasksWithoutExceedingTheirSlots() throws IOException {
    Path markers = cluster.createDirectory("markers");
    Path gate = cluster.createDirectory("gate").resolve("open");
    StringBuilder manifest =
        new StringBuilder(
            """
        rule block
          command = touch %s/$out && timeout 60 sh -c 'until test -e %s; do sleep 0.1; done'
        """
                .formatted(markers, gate));
    manifest.append("build short: sh\n  c = touch short\n");
    for (int index = 0; index < 24; index++) {
      manifest.append("build t" + index + ": block short\n");
    }
    project.writeManifest(manifest.toString());
    TestRun run = project.submitPaused();
    run.resumeThroughApi();

    String queuedTask =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    run.listTasks().values().stream()
                        .filter(
                            task -> task.path("waiting_detail").asText().startsWith("a free slot"))
                        .findAny(),
                Optional::isPresent)
            .orElseThrow()
            .path("task")
            .asText();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> markers.toFile().list(), names -> names.length >= 6);
    run.pauseThroughApi();
    assertThat(markers.toFile().list()).hasSize(6).doesNotContain(queuedTask);

    Files.createFile(gate);
    run.runJson("step", queuedTask);
    assertThat(markers.toFile().list()).hasSize(7).contains(queuedTask);

    project.resumeAndAttach(run);
    assertThat(markers.toFile().list()).hasSize(24);
  }

  /** Large enough for a parallel upload, prefetched inputs and a layer that dependents share. */
  @Test
  void dependentsOfAHighFanInEdgeSeeARestartedInput() throws IOException {
    StringBuilder manifest = new StringBuilder("build unwritten: sh\n  c = true\n");
    StringBuilder inputs = new StringBuilder("unwritten");
    for (int index = 0; index < 260; index++) {
      for (int part = 0; part < 4; part++) {
        project.writeFile(
            "build/src/%d.%d".formatted(index, part),
            "%4d.%d\n".formatted(index, part).repeat(200));
      }
      manifest.append("build %d.o: sh\n  c = cat src/%d.* > %d.o\n".formatted(index, index, index));
      inputs.append(" %d.o".formatted(index));
    }
    manifest.append("build lib: sh %s\n  c = cat *.o | wc -l > lib\n".formatted(inputs));
    for (int index = 0; index < 10; index++) {
      manifest.append("build app%d: sh lib\n  c = cat 7.o lib > app%d\n".formatted(index, index));
    }
    project.writeManifest(manifest.toString());
    TestRun run = project.runUntilTask("app9");

    run.runJson("restart", "7.o", "--command", "echo fixed > 7.o");
    project.resumeAndAttach(run);

    for (int index = 0; index < 10; index++) {
      assertThat(project.resolveOutput("app" + index)).hasContent("fixed\n" + (259 * 4 * 200 + 1));
    }
  }

  @Test
  void downloadKeepsAnAbsoluteOutputApartFromARelativeOne() throws IOException {
    Path outside = project.directory().toRealPath().resolve("out");
    project.writeFile("source", "");
    project.writeManifest(
        "build .%1$s: sh ../source\n  c = echo inside > .%1$s && echo outside > %1$s\n"
            .formatted(outside));
    TestRun run = project.submitPaused();
    project.resumeAndAttach(run);

    Path download = run.downloadArtifacts();

    assertThat(download.resolve("." + outside)).hasContent("inside");
    assertThat(download.resolve(".absolute" + outside)).hasContent("outside");
  }

  @Test
  void workerWithoutOverlaysRefusesTheTask() throws IOException {
    try (TestCluster restricted =
        new TestCluster("--coordinators", 1, "--workers", 2, "--sandbox", "none").start()) {
      NinjaProject refused = new NinjaProject(restricted);
      refused.writeManifest("build out: sh\n  c = touch out\n");

      assertThat(refused.runNinja().expectExitCode(1).stdout()).contains("needs overlay mounts");
      assertThat(refused.resolveOutput("out")).doesNotExist();
    }
  }

  @Test
  void tasksAvoidAWorkerWithoutOverlays() throws IOException {
    try (TestCluster mixed =
        new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 1).start()) {
      mixed.terminateNode("worker-1");
      NodeDirectory directory = new NodeDirectory(mixed.getDirectory().resolve("worker-1"));
      NodeProperties.load(directory).withEntries(Map.of("sandbox", "none")).save(directory);
      mixed.start();
      NinjaProject build = new NinjaProject(mixed);
      build.writeManifest(
          "build a: sh\n  c = touch a\nbuild b: sh\n  c = touch b\nbuild c: sh\n  c = touch c\n");

      assertThat(build.buildTargets()).hasSize(3);
      assertThat(mixed.readNodeLog("worker-1")).contains("namespaces=\"false\"");
    }
  }

  @Test
  void refusesWhatItCannotBuildByName() throws IOException {
    project.writeManifest(
        "build a: sh absent\nbuild b: sh\n  deps = msvc\nbuild /elsewhere/out: sh\n");

    assertThat(project.runNinja("a").expectExitCode(2).stderr())
        .contains("build.ninja:9: \"absent\"");
    assertThat(project.runNinja("b").expectExitCode(2).stderr())
        .contains("build.ninja:10: \"b\" uses deps = msvc");
    assertThat(project.runNinja("/elsewhere/out").expectExitCode(2).stderr())
        .contains("would stay on a worker");
    assertThat(project.runNinja("c").expectExitCode(2).stderr()).contains("unknown target \"c\"");
  }

  @Test
  void tasksGetTheVariablesThatChangeOutputs() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest("build out: sh\n  c = echo $$SOURCE_DATE_EPOCH $$RELEASE > out\n");
    CommandRunner cli =
        cluster.getCli().withEnvironment("SOURCE_DATE_EPOCH", 7).withEnvironment("RELEASE", "beta");

    assertThat(cli.run("ninja", "-C", project.getBuildDirectory()).expectExitCode(2).stderr())
        .contains("--env RELEASE");
    cli.run("ninja", "-C", project.getBuildDirectory(), "--env", "RELEASE").expectSuccess();

    assertThat(project.resolveOutput("out")).hasContent("7 beta");
  }

  @Test
  void scriptDoesNotLoseAVariable() throws IOException {
    expectVariableOrRefusal("sh ../print.sh");
  }

  @Test
  @KnownIssue("program-misses-variable-of-client")
  void programDoesNotLoseAVariable() throws IOException {
    expectVariableOrRefusal("printenv RELEASE");
  }

  private static void expectVariableOrRefusal(String command) throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeFile("print.sh", "echo $RELEASE");
    project.writeManifest("build out: sh\n  c = %s >out || true\n".formatted(command));

    CommandResult result =
        cluster
            .getCli()
            .withEnvironment("RELEASE", "beta")
            .run("ninja", "-C", project.getBuildDirectory());

    if (result.exitCode() == 0) {
      assertThat(project.resolveOutput("out")).hasContent("beta");
    } else {
      assertThat(result.stderr()).contains("--env RELEASE");
    }
  }
}
