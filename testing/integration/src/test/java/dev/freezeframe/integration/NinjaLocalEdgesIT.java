package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.protocol.BuildState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster and the {@code ninja} of this machine share one build directory. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaLocalEdgesIT {
  private static final String PATCH_EDGES =
      """
      build tool: sh ../tool.in
        c = cp ../tool.in tool
      build patched: sh tool
        c = sed -i s/^/patched-/ ../source && touch patched
      build product: sh patched
        c = cp ../source product
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void writeSources() {
    NinjaProject.assumeInstalled("ninja");
    project.runScript("mkdir .git; echo a > source; echo 1 > tool.in");
  }

  @Test
  void neitherToolRepeatsTheCompilesOfTheOther() throws IOException {
    project.writeFile(
        "main.c", "#include \"value.h\"\n#include \"version.h\"\nint main() { return 0; }");
    project.writeFile("value.h", "");
    project.writeManifest(
        """
        build version.h: sh
          c = echo > version.h
        build main.o: cc ../main.c || version.h
        build app: link main.o
        """);
    project.runScript("ninja -C build");
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("version.h", "app");
    expectNoWorkForNinja();

    project.writeFile("value.h", "int first;");
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("main.o", "app");
    expectNoWorkForNinja();

    project.writeFile("value.h", "int second;");
    assertThat(project.runScript("ninja -C build")).contains("[2/2]");
    assertThat(project.buildTargets()).containsExactly("app");

    project.runScript("touch value.h; ninja -C build");
    project.runScript("echo 'int third;' > value.h; touch -d 2020-01-01 value.h");
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("main.o", "app");
  }

  @Test
  void undeclaredProductOfNinjaKeepsItsEdgeRemote() throws IOException {
    project.writeManifest(
        "build app: sh ../source\n  c = tr a-z A-Z < ../source > app.map && cp ../source app\n");
    project.runScript("ninja -C build");
    project.writeFile("source", "b");

    assertThat(project.buildTargets()).containsExactly("app");
  }

  @Test
  @KnownIssue("plain-ninja-keeps-override-of-existing-output")
  void ninjaKeepsNoOverrideOfACommandThatKeepsItsOutput() throws IOException {
    project.writeManifest(
        "build settings: sh\n  c = test -e settings || echo regular > settings\n");
    TestRun run = project.submitPaused();
    run.runJson("restart", "settings", "--command", "echo debug > settings");
    project.resumeAndAttach(run);

    project.runScript("ninja -C build");

    assertThat(project.resolveOutput("settings")).hasContent("regular");
  }

  @Test
  void firstExecutionOfAPatchIsRemoteAndLaterOnesAreNot() throws IOException {
    project.writeManifest(PATCH_EDGES);
    assertThat(project.runNinja().expectSuccess().stderr())
        .contains("patched changes " + project.directory().resolve("source"));
    expectNoWorkForNinja();

    assertThat(project.buildTargets("--rebuild")).containsExactly("product");
    assertThat(project.resolveOutput("product")).hasContent("patched-a");
    assertThat(project.submitPaused().runCommand("restart", "patched").exitCode()).isNotZero();
  }

  @Test
  void patchIsAppliedOnceIfNinjaWouldRepeatASkippedAncestor() throws IOException {
    project.writeManifest(PATCH_EDGES);
    project.buildTargets("tool");
    project.runScript("until [ tool.in -nt build/tool ]; do touch tool.in; done");

    project.buildTargets();

    expectNoWorkForNinja();
    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  @Test
  void attachWritesNothingOfARunThatHasRepeatedAPatch() throws IOException {
    project.writeManifest(PATCH_EDGES);
    project.runScript("ninja -C build");
    TestRun run = project.submitPaused();
    run.resumeThroughApi();

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stdout())
        .contains("patched changes");
    project.buildTargets();
    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  @Test
  void conflictKeepsEveryFileOfAPatchUnchanged() throws IOException {
    project.writeFile("other", "b");
    project.writeManifest(
        "build patched: sh\n  c = sed -i s/^/patched-/ ../source ../other && touch patched\n");
    TestRun run = project.submitPaused();
    Path edited = project.writeFile("other", "edited");
    run.resumeThroughApi();

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stdout())
        .contains(edited.toString());
    project.buildTargets();
    assertThat(project.runScript("cat source other")).isEqualTo("patched-a\npatched-edited");
  }

  @Test
  void editOfADeclaredOutputSurvivesTheRestatTool() throws IOException {
    project.writeManifest("build ../generated: sh ../source\n  c = cp ../source ../generated\n");
    project.runScript("ninja -C build; echo edited > generated; ninja -C build -t restat");

    project.buildTargets();

    assertThat(project.directory().resolve("generated")).hasContent("edited");
  }

  @ParameterizedTest
  @ValueSource(strings = {"install", "deploy"})
  void edgeThatWritesOutsideTheProjectRunsHereAfterItsAncestors(String target) throws IOException {
    // A temporary directory would not count.
    Path prefix =
        Files.createTempDirectory(Path.of(System.getProperty("user.home")), "freezeframe-test-");
    try {
      project.writeManifest(
          """
          build app: sh ../source
            c = cp ../source app
          build %s: sh app
            c = (cat app; printenv FREEZEFRAME_TASK || echo local) > %s/app
          """
              .formatted(target, prefix));
      assertThat(project.runNinja().expectSuccess().stderr()).contains("Leaving " + target);
      assertThat(prefix.resolve("app")).hasContent("a\nlocal");

      project.writeFile("source", "b\n");
      assertThat(project.buildTargets()).containsExactly("app");
      assertThat(prefix.resolve("app")).hasContent("b\nlocal");
    } finally {
      LocalFiles.deleteRecursively(prefix);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "generator = 1"})
  void ninjaKeepsNoResultOfAnOverride(String variable) throws IOException {
    project.writeManifest(
        """
        build header: sh
          c = echo regular > header
          %s
        build product: sh || header
          c = cat header *.extra > product || true
        """
            .formatted(variable));
    project.buildTargets();
    project.runScript("rm build/product");
    TestRun run = project.submitPaused();
    run.runJson("restart", "header", "--command", "echo debug | tee header > debug.extra");
    project.resumeAndAttach(run);
    assertThat(project.resolveOutput("product")).hasContent("debug\ndebug");
    assertThat(project.resolveWithheldOutput("debug.extra")).hasContent("debug");

    project.runScript("ninja -C build");

    assertThat(project.resolveOutput("product")).hasContent("regular");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void patchOfAnEarlierReleaseIsRefusedUntilItsOutputIsDeleted(int version) throws IOException {
    project.writeManifest(PATCH_EDGES);
    project.buildTargets();
    Path source = project.directory().resolve("source");
    Path stateFile = project.resolveOutput(".freezeframe-ninja/state");
    BuildState state = BuildState.parseFrom(Files.readAllBytes(stateFile));
    var record =
        state.getEdgesOrThrow("patched").toBuilder().addRewrittenSources(source.toString());

    Files.write(
        stateFile,
        state.toBuilder()
            .setFormatVersion(version)
            .putEdges("patched", record.build())
            .build()
            .toByteArray());
    project.runScript("cd build; rm .ninja_log .freezeframe-ninja/local-edges");

    for (int count = 0; count < 2; count++) {
      assertThat(project.runNinja().expectExitCode(1).stdout())
          .contains("earlier version", project.resolveOutput("patched").toString());
    }
    assertThat(source).hasContent("patched-a");

    project.runScript("echo a > source; rm build/patched");
    project.buildTargets();
    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  @ParameterizedTest
  @CsvSource({
    "cat ../source >> log, restat = 1, 1",
    "cat ../source >> log; echo log: > log.d, depfile = log.d, 1",
    "count=$$(cat log); echo $${count}a > log, restat = 1, 0"
  })
  void edgeThatExtendsItsDeclaredOutputIsLeftToNinja(String command, String variable, int editCount)
      throws IOException {
    project.writeManifest("build log: sh\n  c = %s\n  %s\n".formatted(command, variable));
    project.buildTargets();
    project.writeFile("source", "a\n" + "b\n".repeat(editCount));

    project.expectSourcesOfNinja("--rebuild");

    assertThat(project.resolveOutput("log")).hasContent("a");
  }

  @Test
  void counterOfNinjaIsNotIncrementedAgain() throws IOException {
    project.writeManifest("build log: sh\n  c = n=$$(cat log); echo $${n}a > log\n  restat = 1\n");
    project.runScript("ninja -C build");

    project.expectSourcesOfNinja();

    assertThat(project.resolveOutput("log")).hasContent("a");
  }

  @Test
  @KnownIssue("restat-counter-follows-undeclared-input")
  void counterIgnoresAnUndeclaredInput() throws IOException {
    project.writeManifest(
        "build log: sh\n  c = n=$$(cat log); echo $$n$$(cat ../source) > log\n  restat = 1\n");
    project.buildTargets();
    project.writeFile("source", "b");

    project.runNinja().expectSuccess();

    assertThat(project.resolveOutput("log")).hasContent("a");
  }

  @Test
  void overrideOfAnAncestorRepeatsNoPatchOfNinja() throws IOException {
    project.writeManifest(PATCH_EDGES);
    project.runScript("ninja -C build");
    TestRun run = project.submitPaused();
    run.runJson("restart", "tool", "--command", "echo debug > tool");
    project.resumeAndAttach(run);
    assertThat(project.resolveWithheldOutput("tool")).hasContent("debug");

    project.runScript("ninja -C build");

    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  @Test
  void datedAncestorRepeatsNoPatchOfNinja() throws IOException {
    project.writeManifest(PATCH_EDGES.replace("cp ../tool.in tool", "date +%N > tool"));
    project.runScript("ninja -C build");
    project.runNinja("tool").expectSuccess();

    project.runNinja().expectSuccess();

    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "ninja -C build"})
  void replacementOfAFileThatALocalEdgeReadsIsRefused(String firstBuild) throws IOException {
    project.runScript("touch main.c value.h script settings unrelated");
    project.writeFile("main.c", "#include \"value.h\"\n");
    project.writeManifest(
        """
        build main.o: cc ../main.c
        build tool: sh main.o
          c = cat ../settings > tool
        build patched: sh tool
          c = cat ../script && echo patch >> ../source && touch patched
        build product: sh patched
          c = cat ../source ../unrelated > product
        """);
    project.runScript(firstBuild);
    project.buildTargets();
    Files.delete(project.resolveOutput("product"));
    Path replacement = project.writeFile("replacement", "replaced");
    TestRun run = project.submitPaused();

    for (String name : List.of("value.h", "settings", "script")) {
      CommandResult result =
          run.runCommand("restart", "product", "--source", name + "=" + replacement);
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.stdout()).contains(name + " is an input of", "left to ninja");
    }
    run.runJson("restart", "product", "--source", "source=" + replacement);
    project.resumeAndAttach(run);
    assertThat(project.resolveOutput("product")).hasContent("replaced");
  }

  @Test
  void variableOverwritesNoEditInADirectoryOfAnEarlierRelease() throws IOException {
    project.writeManifest("build stamp: sh\n  c = echo original > ../source && touch stamp\n");
    project.buildTargets();
    Path stateFile = project.resolveOutput(".freezeframe-ninja/state");
    BuildState state = BuildState.parseFrom(Files.readAllBytes(stateFile));
    Files.write(stateFile, state.toBuilder().setFormatVersion(3).build().toByteArray());
    Files.delete(project.resolveOutput(".ninja_log"));
    Path source = project.writeFile("source", "edited");

    assertThat(project.runNinja("--env", "NAME=value").expectExitCode(1).stdout())
        .contains(source.toString());

    assertThat(source).hasContent("edited");
  }

  @Test
  void ninjaThatIsInstalledAfterTheFirstBuildRepeatsNoPatch() throws IOException {
    buildWithoutNinja();

    project.buildTargets();

    expectNoWorkForNinja();
    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  private void buildWithoutNinja() throws IOException {
    project.writeManifest(PATCH_EDGES);
    Path programDirectory = cluster.createDirectory("programs");
    Files.createSymbolicLink(programDirectory.resolve("ninja"), Path.of("/bin/false"));
    cluster
        .getCli()
        .withEnvironment("PATH", programDirectory + ":" + System.getenv("PATH"))
        .run("ninja", "-C", project.getBuildDirectory())
        .expectSuccess();
  }

  @Test
  @KnownIssue("late-ninja-repeats-patch")
  void ninjaThatRunsRightAfterItsInstallationRepeatsNoPatch() throws IOException {
    assumeTrue(
        project.runScript("ninja --version").matches("(?s)1\\.1[0-2]\\..*"),
        "ninja reads a log of version 7");
    buildWithoutNinja();

    project.runScript("ninja -C build");

    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  private void expectNoWorkForNinja() {
    assertThat(project.runScript("ninja -C build -n -d explain 2>&1")).contains("no work to do");
  }

  @Test
  void overrideRepeatsNoPatchThatOnlyNinjaHasRun() throws IOException {
    project.writeManifest(PATCH_EDGES);
    project.runScript("ninja -C build");
    TestRun run =
        new TestRun(
            cluster,
            project
                .runNinja("--detach", "--paused", "tool")
                .expectSuccess()
                .parseJson()
                .path("run")
                .asText());
    run.runJson("restart", "tool", "--command", "echo debug > tool");
    project.resumeAndAttach(run);

    project.runScript("ninja -C build");

    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }
}
