package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.run.BuildLoader;
import dev.freezeframe.ninja.run.NinjaBuild;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build that has a summary still notices the changes that no edge has observed. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaSummaryIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() throws IOException {
    Files.createDirectory(project.directory().resolve(".git"));
  }

  @Test
  void includedManifestChangesWithoutItsSizeOrTime() throws Exception {
    Path included = project.writeFile("edges.ninja", "build out: sh\n  c = echo 1 > out\n");
    project.writeManifest("include ../edges.ninja\n");
    buildWithSummary();
    FileTime time = Files.getLastModifiedTime(included);
    Files.writeString(included, "build out: sh\n  c = echo 2 > out\n");
    Files.setLastModifiedTime(included, time);

    assertThat(project.buildTargets()).containsExactly("out");
  }

  @Test
  void buildRewritesItsOwnManifest() throws Exception {
    project.writeManifest(
        "build out: sh\n  c = echo first > out && sed -i s/first/second/ build.ninja\n");
    waitForStableFiles();
    project.buildTargets();

    assertThat(project.buildTargets()).containsExactly("out");
    assertThat(project.resolveOutput("out")).hasContent("second");
  }

  @Test
  void directoryOfAnIncludedManifestIsReplacedDuringTheBuild() throws Exception {
    project.writeFile("current/edges.ninja", "build out: sh\n  c = echo 1 > out\n");
    project.writeFile("next/edges.ninja", "build out: sh\n  c = echo 2 > out\n");
    project.writeManifest("include ../current/edges.ninja\n");
    buildWithSummary();
    BuildOptions options = NinjaProject.createBuildOptions(List.of("out"));
    try (var loader = new BuildLoader(project.getBuildDirectory(), "build.ninja", _ -> {})) {
      NinjaBuild build = loader.loadForNewRun(options).orElseThrow();
      project.runScript("mv current previous && mv next current");
      assertThat(build.planRun(Optional::empty)).isEmpty();
    }

    assertThat(project.buildTargets("out")).containsExactly("out");
    assertThat(project.resolveOutput("out")).hasContent("2");
  }

  @Test
  void otherTargetsOrVariablesAreBuilt() throws Exception {
    project.writeManifest("build a: sh\n  c = touch a\nbuild b: sh\n  c = touch b\n");
    buildWithSummary("a");

    assertThat(project.buildTargets("b")).containsExactly("b");
    assertThat(project.buildTargets("b", "--env", "NAME=1")).containsExactly("b");
    assertThat(project.buildTargets("b", "--env", "NAME=1", "--rebuild")).containsExactly("b");
  }

  @Test
  void deletedInputOfAPhonyEdgeIsAnError() throws Exception {
    Path source = project.writeFile("source", "");
    project.writeManifest("build out: sh\n  c = touch out\nbuild all: phony out ../source\n");
    buildWithSummary();
    Files.delete(source);

    assertThat(project.runNinja().exitCode()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inputs/file", "inputs"})
  void touchedInputRegeneratesTheManifest(String input) throws Exception {
    project.writeFile("inputs/file", "");
    project.writeManifest(
        "build out: sh\n  c = touch out\nbuild build.ninja: sh ../"
            + input
            + "\n  c = touch regenerated build.ninja\n");
    waitForStableFiles();
    project.buildTargets();
    project.runScript("touch " + input);

    assertThat(project.buildTargets()).isEmpty();
    assertThat(project.resolveOutput("regenerated")).exists();
  }

  @Test
  void editedDyndepFileNamesAnotherEdge() throws Exception {
    project.writeFile("inputs.dd", "ninja_dyndep_version = 1\nbuild a: dyndep\n");
    project.writeManifest(
        "build a: sh || ../inputs.dd\n  c = touch a\n  dyndep = ../inputs.dd\nbuild b: sh\n  c = touch b\n");
    buildWithSummary("a");
    project.writeFile("inputs.dd", "ninja_dyndep_version = 1\nbuild a: dyndep | b\n");

    assertThat(project.buildTargets("a")).contains("b");
  }

  private void buildWithSummary(Object... arguments) throws Exception {
    waitForStableFiles();
    project.buildTargets(arguments);
    assertThat(project.resolveOutput(".freezeframe-ninja/summary")).isNotEmptyFile();
    assertThat(project.buildTargets(arguments)).isEmpty();
  }

  /** A manifest that has changed within the last 20 ms gets no summary. */
  private static void waitForStableFiles() throws InterruptedException {
    Thread.sleep(30);
  }
}
