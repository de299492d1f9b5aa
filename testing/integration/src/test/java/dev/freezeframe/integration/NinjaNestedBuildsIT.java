package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A nested build, which compares modification times, keeps no output of other sources. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaNestedBuildsIT {
  private static final String NESTED_BUILD =
      "test object -nt ../source || { cat ../source; printenv SUFFIX; true; } > object";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void writeProject() throws IOException {
    project.runScript("mkdir .git; printf local > source; touch -d '1 minute ago' source");
    project.writeManifest(
        """
        build first: sh
          c = touch first
        build stamp: sh first
          c = %s; touch stamp
        """
            .formatted(NESTED_BUILD));
  }

  @Test
  @KnownIssue("nested-make-cannot-replace-excluded-output")
  void nestedMakeReplacesItsExcludedOutput() throws IOException {
    NinjaProject.assumeInstalled("make");
    project.runScript("mkdir dist");
    project.writeFile("Makefile", "dist/app: source\n\tcp source dist/app\n");
    project.writeManifest(
        """
        build stamp: sh ../source
          c = make -s -C .. && touch stamp
        """);
    Path output = project.directory().resolve("dist/app");
    project.buildTargets();
    project.writeFile("source", "edited");

    project.runNinja("--exclude", output).expectSuccess();

    assertThat(output).hasContent("edited");
  }

  @Test
  void nextBuildUndoesAnOverriddenVariable() {
    TestRun run = project.submitPaused();
    run.runJson("restart", "stamp", "--env", "SUFFIX=-experiment");
    project.resumeAndAttach(run);
    assertThat(project.resolveWithheldOutput("object")).hasContent("local-experiment");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
    assertThat(project.buildTargets()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"first, true", "stamp, cp ../source object"})
  void nextBuildUndoesAnEditThroughExec(String task, String command) {
    executeAfterTask(task, "echo experiment > ../source; " + command);
    assertThat(project.resolveWithheldOutput("object")).hasContent("experiment");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void fileOfAnOverriddenEdgeStaysNewerThanWhatWasBuiltBefore() throws IOException {
    project.writeManifest(
        """
        build first: sh ../source
          c = cmp -s ../source header || cp ../source header; touch first
        build stamp: sh first
          c = test object -nt header || cp header object; touch stamp
        """);
    project.buildTargets();
    project.writeFile("source", "edited");
    TestRun run =
        new TestRun(
            cluster,
            project
                .runNinja("--detach", "--paused", "first")
                .expectSuccess()
                .parseJson()
                .path("run")
                .asText());
    run.runJson("restart", "first", "--env", "NAME=value");
    project.resumeAndAttach(run);

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("edited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localBuildFollowsAnEditDuringTheRun(boolean hasSingleOutput) throws IOException {
    if (hasSingleOutput) {
      project.writeManifest("build object: sh ../source\n  c = %s\n".formatted(NESTED_BUILD));
    }
    TestRun run = project.submitPaused();
    project.writeFile("source", "edited");
    project.resumeAndAttach(run);
    assertThat(project.resolveOutput("object")).hasContent("local");

    project.runScript("cd build; " + NESTED_BUILD);

    assertThat(project.resolveOutput("object")).hasContent("edited");
  }

  @Test
  void nestedNinjaFollowsAnEditDuringTheRun() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    project.writeFile(
        "build/inner/build.ninja",
        """
        rule copy
          command = cp $in $out
          restat = 1
        build header: copy ../../source
        build object: copy header
        """);
    project.writeManifest("build stamp: sh\n  c = ninja -C inner && touch stamp\n");
    TestRun run = project.submitPaused();
    project.writeFile("source", "edited");
    project.resumeAndAttach(run);
    assertThat(project.resolveOutput("inner/object")).hasContent("local");

    project.runScript("ninja -C build/inner");

    assertThat(project.resolveOutput("inner/object")).hasContent("edited");
  }

  @Test
  void localBuildUndoesAReplacedSource() throws IOException {
    TestRun run = project.submitPaused();
    Path replacement = project.writeFile("replacement", "experiment");
    run.runJson("restart", "stamp", "--source", "source=" + replacement);
    project.resumeAndAttach(run);

    project.runScript("cd build; " + NESTED_BUILD);

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void nextBuildUndoesAnOverrideOfASingleOutput() throws IOException {
    project.writeManifest("build object: sh ../source\n  c = %s\n".formatted(NESTED_BUILD));
    TestRun run = project.submitPaused();
    run.runJson("restart", "object", "--env", "SUFFIX=-experiment");
    project.resumeAndAttach(run);
    assertThat(project.resolveWithheldOutput("object")).hasContent("local-experiment");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void nextBuildFollowsASourceMovedAfterAnOverride() throws IOException {
    project.writeManifest(
        """
        build library: sh ../source
          c = %s; touch library
        build product: sh library
          c = cp object product; touch second
        """
            .formatted(NESTED_BUILD));
    TestRun run = project.submitPaused();
    run.runJson("restart", "product", "--env", "NAME=value");
    project.writeFile("replacement", "edited");
    project.resumeAndAttach(run);
    project.runScript(
        "mv replacement source; until [ source -nt build/library ]; do touch source; done");

    project.buildTargets();

    assertThat(project.resolveOutput("product")).hasContent("edited");
  }

  @Test
  void nextBuildUndoesAReplacedSourceWhoseModeHasChanged() throws IOException {
    TestRun run = project.submitPaused();
    Path replacement = project.writeFile("replacement", "experiment");
    run.runJson("restart", "stamp", "--source", "source=" + replacement);
    project.resumeAndAttach(run);
    project.runScript("chmod g+w source");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "stamp"})
  void withheldObjectStaysOutdatedAfterExec(String task) throws IOException {
    project.buildTargets();
    project.writeFile("source", "edited");
    project.runScript("rm build/first");
    executeAfterTask(task, "true");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("edited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextBuildUndoesAFailedOverrideOfExtractedSources(boolean isIncremental) throws IOException {
    checkFailedOverrideIsUndone(isIncremental, "touch second;");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextBuildUndoesAFailedOverrideOfASingleOutput(boolean isIncremental) throws IOException {
    checkFailedOverrideIsUndone(isIncremental, "");
  }

  private void checkFailedOverrideIsUndone(boolean isIncremental, String extraCommand)
      throws IOException {
    project.writeManifest(
        """
        build first: sh
          c = cp -p ../source extracted; touch first
        build stamp: sh first
          c = test -z "$$SUFFIX" -a object -nt extracted || { cat extracted; printenv SUFFIX; true; } > object; $
              %s test -z "$$SUFFIX" && touch stamp
        """
            .formatted(extraCommand));
    if (isIncremental) {
      project.buildTargets();
      project.runScript("rm build/stamp");
    }
    TestRun run = project.submitPaused();
    run.runJson("restart", "stamp", "--env", "SUFFIX=-experiment");
    run.resumeThroughApi();
    project.runNinja("--attach", run.id()).expectExitCode(1);
    assertThat(project.resolveWithheldOutput("object")).hasContent("local-experiment");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void nextBuildUndoesAnEditThroughExecIfTheSourceIsExtractedAgain() throws IOException {
    project.writeManifest(
        """
        build first: sh
          c = cp ../source extracted; touch -d 2020-01-01 extracted; touch first
        build stamp: sh first
          c = test object -nt extracted || cp extracted object; touch stamp
        """);
    executeAfterTask("stamp", "echo experiment > extracted; cp extracted object");
    assertThat(project.resolveWithheldOutput("object")).hasContent("experiment");
    project.runScript("rm build/first");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void nextBuildUndoesAnIncrementalOverrideIfTheSourceIsExtractedAgain() throws IOException {
    project.writeManifest(
        """
        build first: sh
          c = cp -p ../source extracted; touch first
        build stamp: sh first
          c = test object -nt extracted -a -z "$$SUFFIX" || { cat extracted; printenv SUFFIX; true; } > object; $
              touch stamp
        """);
    project.buildTargets();
    project.runScript("rm build/stamp");
    TestRun run = project.submitPaused();
    run.runJson("restart", "stamp", "--env", "SUFFIX=-experiment");
    project.resumeAndAttach(run);
    project.runScript("rm build/first");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void restoredObjectStaysOlderThanItsSourceAfterAnOverride() throws IOException {
    project.runScript("printf outdated > backup; touch -d '2 minutes ago' backup");
    TestRun run = project.submitPaused();
    run.runJson("restart", "stamp", "--env", "SUFFIX=-experiment");
    project.resumeAndAttach(run);
    project.runScript("mv backup build/object");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @Test
  void outdatedObjectStaysOlderThanItsSourceIfAnOverrideReadsBoth() throws IOException {
    project.runScript("printf outdated > build/object; touch -d '2 minutes ago' build/object");
    project.writeManifest(
        """
        build stamp: sh
          c = test -n "$$SKIP" -a -e object -a -e ../source || { %s; }; touch stamp second
        """
            .formatted(
                NESTED_BUILD.replace("test object -nt ../source", "test ! ../source -nt object")));
    TestRun run = project.submitPaused();
    run.runJson("restart", "stamp", "--env", "SKIP=1");
    project.resumeAndAttach(run);

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @ParameterizedTest
  @ValueSource(strings = {"touch unrelated.d", "touch first second"})
  void failedOverrideKeepsAnEditedGeneratedSource(String command) throws IOException {
    project.writeManifest(
        """
        build always: sh
          c = test ../generated -nt ../source || cp ../source ../generated
        build unrelated: sh
          c = %s; false
          depfile = unrelated.d
        """
            .formatted(command));
    project.buildTargets("always");
    project.writeFile("generated", "edited");
    TestRun run = project.submitPaused();
    run.runJson("restart", "unrelated", "--env", "NAME=value");
    run.resumeThroughApi();
    project.runNinja("--attach", run.id()).expectExitCode(1);

    project.buildTargets("always");

    assertThat(project.directory().resolve("generated")).hasContent("edited");
  }

  @Test
  void nextBuildUndoesAnEditOfASingleOutputThroughExec() throws IOException {
    project.writeManifest("build object: sh ../source\n  c = %s\n".formatted(NESTED_BUILD));
    executeAfterTask("object", "echo experiment > object");

    project.buildTargets();

    assertThat(project.resolveOutput("object")).hasContent("local");
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void overrideOfAnUnrelatedGeneratorChangesNoRuleOfANestedBuild(String command, int exitCode)
      throws IOException {
    project.writeManifest(
        """
        build always: sh
          c = test ../object -nt ../source || { cp ../source ../object; echo run >> runs; }
        build table: sh
          c = %s > table
        """
            .formatted(command));
    project.buildTargets("always");
    if (exitCode == 0) {
      project.runScript(
          "echo rebuilt > object; touch -d '10 seconds ago' object; echo new > source");
    }
    JsonNode status = project.runNinja("--detach", "--paused", "table").expectSuccess().parseJson();
    TestRun run = new TestRun(cluster, status.path("run").asText());
    run.runJson("restart", "table", "--env", "NAME=value");
    run.resumeThroughApi();
    project.runNinja("--attach", run.id()).expectExitCode(exitCode);

    project.buildTargets("always");

    assertThat(project.resolveOutput("runs")).hasContent(exitCode == 0 ? "run\nrun\n" : "run\n");
  }

  private void executeAfterTask(String task, String script) {
    TestRun run = project.submitPaused();
    run.runJson("break", task, "--at", "after", "--once");
    run.resumeThroughApi();
    run.waitUntilFrozen();
    cluster.getCli().run("exec", run.id(), task, "--", "sh", "-c", script).expectSuccess();
    project.resumeAndAttach(run);
  }
}
