package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.run.BuildLoader;
import dev.freezeframe.ninja.run.NinjaBuild;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The options and targets that {@code ninja} has too, and a build after an interrupted one. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaOptionsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final NinjaProject project = new NinjaProject(cluster);

  @Test
  void dryRunExplainsEdgesAndExecutesNothing() throws IOException {
    project.writeFile("input", "1");
    project.writeManifest(
        """
        build copy: sh ../input
          c = cp ../input copy
        build always: phony
        build build.ninja: sh always
          c = touch regenerated
        default copy
        """);

    CommandResult dryRun = project.runNinja("-n", "-d", "explain").expectSuccess();

    assertThat(dryRun.parseJson().at("/edges/0/command").asText()).isEqualTo("cp ../input copy");
    assertThat(dryRun.stderr()).contains("explain: copy: this is its first build");
    assertThat(project.resolveOutput("copy")).doesNotExist();
    assertThat(project.resolveOutput("regenerated")).doesNotExist();
    assertThat(project.runNinja("-v").expectSuccess().stderr()).contains("cp ../input copy");
    assertThat(project.runNinja("-n").expectSuccess().parseJson().path("up_to_date").asBoolean())
        .isTrue();
    assertThat(project.runNinja("-d", "stats").exitCode()).isEqualTo(2);
    assertThat(project.runNinja("-j", "-1").exitCode()).isEqualTo(2);
  }

  @Test
  void coloredCompileErrorIsPrintedWithoutEscapes() throws IOException {
    project.writeFile("broken.c", "#error broken\n");
    project.writeManifest(
        "build broken.o: sh\n  c = cc -fdiagnostics-color=always -c ../broken.c\n");
    String runId = project.runNinja().parseJson().path("run").asText();

    CommandResult status = cluster.getCli().run("status", runId);

    assertThat(status.stdout()).contains("error: #error broken").doesNotContain("\\x1b", "\033");
  }

  @Test
  void directoryInputMayBeMissing() throws IOException {
    project.writeManifest("build stamp: sh ../plugins/\n  c = touch stamp\n");

    assertThat(project.buildTargets()).containsExactly("stamp");
    assertThat(project.buildTargets()).isEmpty();
    project.writeFile("plugins/first", "");
    assertThat(project.buildTargets()).containsExactly("stamp");
  }

  @Test
  void oneJobSerializesEdgesOfAllPools() throws IOException {
    project.writeManifest(
        """
        pool wide
          depth = 4
        rule interval
          command = date '+%s%N start' > $out && sleep 0.3 && date '+%s%N end' >> $out
        build a: interval
        build b: interval
        build c: interval
          pool = wide
        """);

    project.buildTargets("-j1");

    assertThat(project.runScript("cd build && sort a b c | cut -d' ' -f2").lines())
        .containsExactly("start", "end", "start", "end", "start", "end");
  }

  @Test
  void jobLimitCountsEdgesOfSmallerPools() throws IOException {
    project.writeManifest(
        """
        pool narrow
          depth = 1
        rule interval
          command = date '+%s%N 1' > $out && sleep 0.5 && date '+%s%N -1' >> $out
        build a: interval
        build b: interval
        build c: interval
          pool = narrow
        build d: interval
          pool = console
        """);

    project.buildTargets("-j", "2");

    assertThat(
            project.runScript("cd build && sort a b c d | awk '{print n += $2}' | sort | tail -1"))
        .isEqualTo("2\n");
  }

  @Test
  void caretTargetSurvivesAFailedCompileAndADeletedHeader() throws IOException {
    project.writeFile("value.h", "int value = 1;\n");
    project.writeFile("value.c", "#include \"value.h\"\n");
    project.writeManifest("build value.o: cc ../value.c\n");
    project.buildTargets();
    project.writeFile("value.h", "#error\n");
    assertThat(project.runNinja("../value.h^").exitCode()).isEqualTo(1);

    project.writeFile("value.h", "int value = 2;\n");
    assertThat(project.buildTargets("../value.h^")).containsExactly("value.o");

    Files.delete(project.directory().resolve("value.h"));
    project.writeFile("value.c", "int value = 3;\n");
    assertThat(project.buildTargets("../value.h^")).containsExactly("value.o");
  }

  @Test
  void failedEdgeExecutesAgainAfterItsInputIsRestored() throws IOException {
    project.writeFile("input", "good");
    project.writeManifest(
        "build out: sh ../input\n  c = grep -q good ../input && touch out || { touch log; false; }\n");
    project.buildTargets();
    project.writeFile("input", "bad");
    assertThat(project.runNinja().exitCode()).isEqualTo(1);
    project.writeFile("input", "good");

    assertThat(project.buildTargets()).containsExactly("out");
  }

  @Test
  void sameCommandContinuesWithTheUnfinishedRun() throws Exception {
    TestRun interrupted = submitWithoutClient("sleep 5");
    interrupted.pauseThroughApi();
    Path outputFile = cluster.createDirectory("client").resolve("output");

    Process client =
        cluster
            .getCli()
            .createProcessBuilder("ninja", "-C", project.getBuildDirectory())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      String expectedLine = "Continuing with run " + interrupted.id() + ",";
      waitUntil(
          "the client has adopted the run",
          () -> Files.readString(outputFile).contains(expectedLine));
      interrupted.resumeThroughApi();
      assertThat(client.waitFor()).isZero();
    } finally {
      client.destroyForcibly();
    }

    assertThat(cluster.runJson("list").path("runs").findValuesAsText("run"))
        .last()
        .isEqualTo(interrupted.id());
    assertThat(project.resolveOutput("copy")).hasContent("1");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void editDoesNotWaitForTheUnfinishedRun() throws Exception {
    TestRun interrupted = submitWithoutClient("{ grep -q 2 ../input || sleep 600; }");
    project.writeFile("input", "2");

    assertThat(project.runNinja().expectSuccess().stderr()).contains("cancel " + interrupted.id());
    assertThat(project.resolveOutput("copy")).hasContent("2");
    cluster.getClient().cancelRun(interrupted.id());
  }

  @Test
  void otherOptionsDoNotWaitForTheUnfinishedRun() throws Exception {
    TestRun interrupted = submitWithoutClient("{ printenv FAST || sleep 600; }");

    assertThat(project.buildTargets("--env", "FAST=1")).containsExactly("copy");
    cluster.getClient().cancelRun(interrupted.id());
  }

  @Test
  void buildReplacesACancelledOrDeletedRun() throws Exception {
    TestRun cancelled = submitWithoutClient("sleep 2");
    cluster.getClient().cancelRun(cancelled.id());
    assertThat(project.buildTargets()).containsExactly("copy");

    TestRun deleted = submitWithoutClient("true");
    deleted.waitUntilSucceeded();
    cluster.getClient().deleteRun(deleted.id());
    assertThat(project.buildTargets()).containsExactly("copy");
  }

  @Test
  void caretTargetFindsTheReaderOfAHeader() throws IOException {
    project.writeFile("value.h", "int value = 1;\n");
    project.writeFile("value.c", "#include \"value.h\"\n");
    project.writeFile("other.c", "int other = 1;\n");
    project.writeManifest("build other.o: cc ../other.c\nbuild value.o: cc ../value.c\n");
    project.buildTargets();
    project.writeFile("value.h", "int value = 2;\n");
    project.writeFile("other.c", "int other = 2;\n");

    assertThat(project.buildTargets("../value.h^")).containsExactly("value.o");
    assertThat(project.runNinja("../absent.h^").exitCode()).isNotZero();
  }

  @Test
  void buildCollectsTheOutputsOfAnInterruptedCommand() throws Exception {
    finishRunWithoutClient();

    assertThat(project.buildTargets()).isEmpty();
    assertThat(project.resolveOutput("copy")).hasContent("1");
  }

  @Test
  void editAfterAnInterruptedCommandIsBuilt() throws Exception {
    finishRunWithoutClient();
    project.writeFile("input", "2");

    assertThat(project.buildTargets()).containsExactly("copy");
    assertThat(project.resolveOutput("copy")).hasContent("2");
  }

  @Test
  void outputsOfAnInterruptedCommandReplaceNoNewFile() throws Exception {
    finishRunWithoutClient();
    project.writeFile("build/copy", "now a source");
    project.writeManifest("build other: sh copy\n  c = cp copy other\n");

    project.buildTargets();

    assertThat(project.resolveOutput("other")).hasContent("now a source");
  }

  private void finishRunWithoutClient() throws IOException, InterruptedException {
    submitWithoutClient("true").waitUntilSucceeded();
  }

  /** Submits an edge that runs {@code firstCommand} and copies a file, and collects nothing. */
  private TestRun submitWithoutClient(String firstCommand)
      throws IOException, InterruptedException {
    project.writeFile("input", "1");
    project.writeManifest(
        "build copy: sh ../input\n  c = " + firstCommand + " && cp ../input copy\n");
    BuildOptions options = NinjaProject.createBuildOptions(List.of());
    try (BuildLoader loader =
        new BuildLoader(project.getBuildDirectory(), "build.ninja", _ -> {})) {
      NinjaBuild build = loader.loadForNewRun(options).orElseThrow();
      String runId =
          build
              .submitRun(
                  cluster.getClient(),
                  build.planRun(Optional::empty).orElseThrow(),
                  SubmitOptions.DEFAULT)
              .run();
      return new TestRun(cluster, runId);
    }
  }
}
