package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An override in a Ninja build takes full effect, or the command or the build fails. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaRestartIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 2);

  @Test
  void newCommandFollowsTheProducerOfAnOutputThatItDoesNotName() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build library: sh ../library.c
          c = cp ../library.c library
        build app: sh ../main.c
          c = cp ../main.c app
        """);
    project.writeFile("library.c", "version-1");
    project.writeFile("main.c", "");
    project.buildTargets();
    project.writeFile("library.c", "version-2");
    TestRun run = project.submitPaused();

    run.runJson("restart", "app", "--command", "name=lib; cp ${name}rary app");
    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("app")).hasContent("version-2");
  }

  @Test
  void unobservableNewCommandFollowsTheProducerOfAnOutputThatItDoesNotName() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build library: sh ../library.c
          c = cp ../library.c library
        build app: sh ../main.c
          c = cp ../main.c app
        """);
    project.writeFile("library.c", "version-1");
    project.writeFile("main.c", "");
    project.buildTargets();
    project.writeFile("library.c", "version-2");
    TestRun run = project.submitPaused();

    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      run.runJson(
          "restart",
          "app",
          "--command",
          "bash -c ': </dev/tcp/127.0.0.1/%d' && name=lib && cp ${name}rary app"
              .formatted(server.getLocalPort()));
      project.resumeAndAttach(run);
    }

    assertThat(project.resolveOutput("app")).hasContent("version-2");
  }

  @Test
  void newCommandFollowsAProducerThatOnlyASharedFileHasOrderedAfterIt() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    project.writeManifest(
        """
        build library: sh ../library.c
          c = sh %s && cp ../library.c library && echo library >> shared.log
        build app: sh
          c = touch app && echo app >> shared.log
        """
            .formatted(script));
    project.writeFile("library.c", "version-2");
    project.writeFile("build/library", "version-1");
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    run.waitForTaskState("app", "succeeded");
    probe.openGate("end");
    run.waitUntilSucceeded();

    run.runJson("restart", "app", "--command", "name=lib; cp ${name}rary app");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("app")).isEqualTo("version-2");
  }

  @Test
  void restartedEdgeExecutesOnceAlthoughItChangesAHostFileThatItReads() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    Path count = Files.writeString(cluster.createDirectory("host").resolve("count"), "0\n");
    project.writeManifest(
        "build app: sh\n  c = read n < %1$s && echo $$((n + 1)) > %1$s && touch app\n"
            .formatted(count));
    TestRun run = project.submitPaused();

    run.runJson("restart", "app", "--env", "VERBOSE=1");
    run.resumeThroughApi();

    run.waitUntilSucceeded();
    assertThat(run.getTask("app").path("attempt").asInt()).isOne();
  }

  @Test
  void newCommandFollowsTheLaterProducerOfAnUndeclaredOutput() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    project.writeManifest(
        """
        build library: sh
          c = sh %s && touch library && printf version-2 > library.map
        build app: sh
          c = touch app
        """
            .formatted(script));
    project.writeFile("build/library.map", "version-1");
    TestRun run = project.submitPaused();
    run.runJson("restart", "app", "--command", "cp library.map app");
    run.resumeThroughApi();
    run.waitForTaskState("app", "succeeded");

    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("app")).isEqualTo("version-2");
  }

  @ParameterizedTest
  @CsvSource({
    "printf new > new.part, cat *.part, false",
    "printf new > new.part, cat *.part, true",
    "ln -s parts link, cat link/file, false"
  })
  void newCommandFollowsAProducerThatItFindsByAGlobOrThroughALink(
      String producer, String reader, boolean hasProducerFinished) throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    project.writeManifest(
        """
        build library: sh
          c = sh %s && touch library && %s
        build app: sh
          c = touch app
        """
            .formatted(script, producer));
    project.writeFile("build/parts/file", "new");
    TestRun run = project.submitPaused();
    if (hasProducerFinished) {
      probe.openGate("end");
      run.resumeThroughApi();
      run.waitUntilSucceeded();
    }

    run.runJson("restart", "app", "--command", reader + " > app || true");
    if (!hasProducerFinished) {
      run.resumeThroughApi();
      run.waitForTaskState("app", "succeeded");
      probe.openGate("end");
    }

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("app")).isEqualTo("new");
  }

  @Test
  void restartCanReverseADyndepDependencyOfAMergedManifest() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    String manifest =
        """
        rule generate
          command = cp ../manifest.in build.ninja
          generator = 1
        build build.ninja: generate ../manifest.in
        rule scan
          command = (echo ninja_dyndep_version = 1; for f in a b; do $
              echo "build $$f | $$f.mod: dyndep | $$(sed s/$$/.mod/ ../$$f)"; done) > $out
        rule compile
          command = (cat $in; for m in $$(cat $in); do cat $$m.mod; done) | tee $out.mod > $out
          dyndep = modules.dd
        rule link
          command = cat b > app # %s
        build modules.dd: scan ../a ../b
        build a: compile ../a || modules.dd
        build b: compile ../b || modules.dd
        build app: link a b ../main
        """;
    project.writeFile("manifest.in", manifest.formatted("first"));
    project.writeFile("build/build.ninja", manifest.formatted("first"));
    Path firstSource = project.writeFile("a", "b\n");
    Path secondSource = project.writeFile("b", "");
    project.writeFile("main", "1");
    project.buildTargets();
    project.writeFile("main", "2");
    var build = CompletableFuture.supplyAsync(() -> project.runNinja("--paused"));
    TestRun run = project.waitForFrozenRun();
    Path input = project.writeFile("manifest.in", manifest.formatted("second"));
    run.runJson("restart", "app", "--source", input + "=" + input);
    Polling.waitUntil(
        "the manifest is merged",
        () -> run.readResource("history").toString().contains("regenerated"));
    run.resumeThroughApi();
    build.join().expectSuccess();

    run.runJson(
        "restart",
        "app",
        "--source",
        firstSource + "=" + project.writeFile("new-a", ""),
        "--source",
        secondSource + "=" + project.writeFile("new-b", "a\n"));

    project.runNinja("--attach", run.id()).expectSuccess();
    assertThat(project.resolveOutput("app")).hasContent("a");
  }

  @Test
  void undeclaredOutputOfAnUnfinishedTaskIsNotTakenForASource() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build parser.c: sh ../parser.y
          c = cp ../parser.y parser.c && cp ../parser.y parser.h
        build lexer.o: sh
          c = touch lexer.o
        """);
    project.writeFile("parser.y", "tokens-1");
    project.buildTargets();
    project.writeFile("parser.y", "tokens-2");
    TestRun run = project.submitPaused();

    CommandResult refusal = run.runCommand("restart", "lexer.o", "--input", "parser.h");

    assertThat(refusal.expectExitCode(2).stdout()).contains("no finished task has written it");
  }

  @Test
  void replacementHasOneTimeThatIsLaterThanAllOtherFiles() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build time: sh ../source ../other
          c = cat ../other > /dev/null && stat -c %y ../source > time
        build newer: sh ../source
          c = cat ../source > /dev/null; find ../source -newer ../old > newer
        """);
    project.writeFile("source", "old");
    project.writeFile("other", "");
    project.writeFile("old", "");
    Path fix = project.writeFile("fix", "fixed");
    // The client's clock is ten minutes ahead.
    project.runScript("touch -d '+600 seconds' old fix");
    TestRun run = project.submitPaused();
    run.runJson("restart", "time", "--source", "source=" + fix);
    run.resumeThroughApi();
    run.waitUntilSucceeded();
    String time = run.readArtifact("time");
    assertThat(run.readArtifact("newer")).isEqualTo("../source\n");

    run.runJson("restart", "time", "--source", "other=" + fix);

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("time")).isEqualTo(time);
  }

  @Test
  void buildFailsInsteadOfDroppingAnOverrideInAFurtherRun() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build app.dd: sh
          c = printf 'ninja_dyndep_version = 1\\nbuild app: dyndep | extra.h\\n' > app.dd
        build extra.h: sh
          c = touch extra.h
        build main.o: sh ../main.c
          c = cp ../main.c main.o
        build app: sh main.o || app.dd
          c = cp main.o app
          dyndep = app.dd
        default app
        """);
    project.writeFile("main.c", "broken");
    Path fix = project.writeFile("fix", "fixed");
    var build = CompletableFuture.supplyAsync(() -> project.runNinja("--paused"));
    TestRun run = waitForRun();

    run.runJson("restart", "main.o", "--source", "main.c=" + fix);
    run.resumeThroughApi();

    assertThat(build.join().expectExitCode(1).stdout()).contains("would drop the changes");
  }

  @Test
  void taskFailsIfAProgramOfAMergedManifestChangesOnEveryWorker() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    Path tool = cluster.createDirectory("tools").resolve("translate");
    assertThat(Files.writeString(tool, "#!/bin/sh\necho 1").toFile().setExecutable(true)).isTrue();
    String manifest =
        """
        rule generate
          command = cp ../manifest.in build.ninja
          generator = 1
        build build.ninja: generate ../manifest.in
        rule run
          command = %s > $out
        build app: run
        """;
    project.writeFile("manifest.in", manifest.formatted("echo"));
    project.writeFile("build/build.ninja", manifest.formatted("echo"));
    var build =
        CompletableFuture.supplyAsync(
            () -> project.runNinja("--paused", "--source-directory", project.directory()));
    TestRun run = waitForRun();
    Path input = project.writeFile("manifest.in", manifest.formatted(tool));
    run.runJson("restart", "app", "--source", input + "=" + input);
    Polling.waitUntil(
        "the manifest is merged",
        () -> run.readResource("history").toString().contains("regenerated"));
    Files.writeString(tool, "#!/bin/sh\necho 2");

    run.resumeThroughApi();

    assertThat(run.waitUntilFailed().at("/failures/0/message").asText()).contains("toolchain");
    build.join().expectExitCode(1);
  }

  private TestRun waitForRun() {
    Polling.waitUntil(
        "the run is submitted",
        () -> !cluster.runCommand("list").parseJson().path("runs").isEmpty());
    return new TestRun(cluster, "r-1");
  }

  @Test
  void replacedSourceRerunsOnlyTheLiveEdgesThatReadIt() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    TaskProbe probe = cluster.createProbe();
    // An open of a FIFO waits without a timer, so the pause disturbs no task.
    Path gates = cluster.createDirectory("gates");
    project.runScript(
        "git init -q && ln -s value.txt link.txt && cd %s && mkfifo unrelated late linked never"
            .formatted(gates));
    project.writeFile("value.txt", "old");
    project.writeFile("start.sh", probe.createCommand("true"));
    project.writeManifest(
        """
        build unrelated: sh
          c = sh ../start.sh && : < %1$s/unrelated && touch unrelated
        build hung: sh
          c = cp ../value.txt hung && sh ../start.sh && { grep new hung || : < %1$s/never; }
        build late: sh
          c = sh ../start.sh && { [ $$FREEZEFRAME_ATTEMPT = 2 ] || : < %1$s/late; } && grep new ../value.txt > late
        build linked: sh
          c = sh ../start.sh && { [ $$FREEZEFRAME_ATTEMPT = 2 ] || : < %1$s/linked; } && cp ../link.txt linked
        build last: sh unrelated hung late linked
          c = cat hung late linked > last
        """
            .formatted(gates));
    TestRun run = project.submitPaused();
    run.runJson("break", "*", "--at", "failure");
    run.resumeThroughApi();
    List.of("unrelated", "hung", "late", "linked").forEach(probe::waitForStart);
    run.pauseThroughApi();

    run.runJson("restart", "last", "--source", "value.txt=" + project.writeFile("new.txt", "new"));
    run.resumeThroughApi();
    project.runScript("cd %s && : > unrelated && : > late && : > linked".formatted(gates));

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("last")).isEqualTo("newnew\nnew");
    assertThat(probe.listStartedAttempts("unrelated")).containsExactly(1);
  }
}
