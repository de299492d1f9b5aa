package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge that writes an undeclared source makes its change once, also after a restart. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaSourceWritersIT {
  private static final String PATCH_EDGES =
      """
      build patched: sh
        c = echo patched >> ../source && touch patched
      build product: sh patched ../source
        c = cp ../source product
      """;

  private static final String FIX_EDGE =
      "build patched: sh ../fix\n  c = cat ../fix >> ../source && touch patched\n";
  private static final String OTHER_EDGE = "build other: sh\n  c = touch other\n";

  /** Like Git, it writes the patch before the source. */
  private static final String CHECKOUT_SCRIPT =
      "until [ fix -nt build/patched ]; do touch fix; done; echo original > source";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() throws IOException {
    Files.createDirectory(project.directory().resolve(".git"));
  }

  @Test
  void sourceThatExecHasWithheldIsWrittenInTheNextBuild() throws IOException {
    buildAndEditGenerator();
    TestRun run = project.submitPaused();
    run.runJson("break", "tool", "--at", "after");
    run.resumeThroughApi();
    run.waitUntilFrozen();
    cluster.runCommand("exec", run.id(), "tool", "--", "true").expectSuccess();
    project.resumeAndAttach(run);

    project.buildTargets();

    assertThat(project.resolveOutput("product")).hasContent("new");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void sourceThatAttachHasUndoneIsWrittenInTheNextBuild() throws IOException {
    buildAndEditGenerator();
    String run = project.runNinja().expectSuccess().parseJson().path("run").asText();
    var _ = cluster.runCommand("restart", run, "tool", "--command", "false");
    project.runNinja("--attach", run).expectExitCode(1);

    project.buildTargets();

    assertThat(project.resolveOutput("product")).hasContent("new");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void patchOfAReplacedSourceIsAppliedToTheLocalFileInTheNextBuild() throws IOException {
    Path source = project.writeFile("source", "original\n");
    Path replacement =
        Files.writeString(cluster.createDirectory("fix").resolve("source"), "replacement\n");
    project.writeManifest(PATCH_EDGES);
    TestRun run = project.submitPaused();
    run.runJson("restart", "product", "--source", source + "=" + replacement);
    project.resumeAndAttach(run);

    project.buildTargets();

    assertThat(project.resolveOutput("product")).hasContent("original\npatched");
  }

  @Test
  void edgesThatReturnToTheManifestAreUpToDate() throws IOException {
    Path source = project.writeFile("source", "original\n");
    project.writeManifest(PATCH_EDGES);
    project.buildTargets();
    project.writeManifest("build other: sh\n  c = touch other\n");
    project.buildTargets();
    project.writeManifest(PATCH_EDGES);

    assertThat(project.buildTargets()).isEmpty();

    assertThat(source).hasContent("original\npatched");
  }

  @Test
  void patchThatReturnsToTheManifestFollowsAnExtractionInItsAbsence() throws IOException {
    String extraction =
        "build extracted: sh ../version\n  c = cp ../version ../source && touch extracted\n";
    String patch =
        "build patched: sh extracted\n  c = echo patched >> ../source && touch patched\n";
    project.writeFile("version", "1\n");
    project.writeManifest(extraction + patch);
    project.buildTargets();
    project.writeFile("version", "2\n");
    project.writeManifest(extraction);
    project.buildTargets();
    project.writeManifest(extraction + patch);

    project.buildTargets();

    assertThat(project.directory().resolve("source")).hasContent("2\npatched");
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "../source"})
  void patchFollowsAnExtractionThatNinjaHasRepeatedAlone(String source) throws IOException {
    NinjaProject.assumeInstalled("ninja");
    project.writeManifest(
        """
        build extracted: sh
          c = echo original > %1$s && touch extracted
        build patched: sh extracted
          c = echo patched >> %1$s && touch patched
        build product: sh patched
          c = cp %1$s product
        """
            .formatted(source));
    project.buildTargets();
    assertThat(project.buildTargets()).isEmpty();
    project.runScript("ninja -C build extracted");

    project.buildTargets();

    assertThat(project.resolveOutput(source)).hasContent("original\npatched");
    assertThat(project.resolveOutput("product")).hasContent("original\npatched");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void declaredOutputMayGainARowThatEqualsThePreviousOne() throws IOException {
    project.writeFile("rows", "row\nend\n");
    project.writeManifest(
        """
        build table: sh
          c = tr a-z A-Z < ../rows | cmp -s - table || tr a-z A-Z < ../rows > table
          restat = 1
        """);
    project.buildTargets();
    project.writeFile("rows", "row\nrow\nend\n");

    project.buildTargets();

    assertThat(project.resolveOutput("table")).hasContent("ROW\nROW\nEND");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other branch\n", "original\npatched\n"})
  void patchThatReturnsToTheManifestFollowsACheckoutInItsAbsence(String otherContent)
      throws IOException {
    Path source = buildFixEdge();
    project.writeFile("source", otherContent);
    project.writeManifest(OTHER_EDGE);
    project.buildTargets();
    project.runScript(CHECKOUT_SCRIPT);
    project.writeManifest(FIX_EDGE);

    project.buildTargets();

    assertThat(source).hasContent("original\npatched");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void patchFollowsACheckoutAfterABuildWithoutWork() throws IOException {
    project.writeManifest(OTHER_EDGE);
    project.buildTargets();
    Path source = buildFixEdge();
    project.writeFile("source", "other branch\n");
    project.writeManifest(OTHER_EDGE);
    project.buildTargets();
    project.runScript(CHECKOUT_SCRIPT);
    project.writeManifest(FIX_EDGE);

    project.buildTargets();

    assertThat(source).hasContent("original\npatched");
  }

  @Test
  void patchThatReturnsToTheManifestIsNotRepeatedAfterAnEdit() throws IOException {
    String edge = "build patched: sh\n  c = sed -i s/1/10/ ../source && touch patched\n";
    Path source = project.writeFile("source", "1\n");
    project.writeManifest(edge);
    project.buildTargets();
    project.writeFile("source", "10\ncomment\n");
    project.writeManifest(OTHER_EDGE);
    project.buildTargets();
    project.writeManifest(edge);

    project.buildTargets();

    assertThat(source).hasContent("10\ncomment");
  }

  @Test
  void slowExtractionIsNotRepeatedAfterACompleteBuildOfNinja() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    project.writeManifest(
        """
        build extracted: sh
          c = sleep 1; echo original | tee ../source ../other && touch extracted
        build patched: sh extracted
          c = sed -i s/original/patched/ ../source && touch patched
        """);
    project.buildTargets();
    project.runScript("ninja -C build");
    Path edited = project.writeFile("other", "edited");

    assertThat(project.buildTargets()).isEmpty();

    assertThat(edited).hasContent("edited");
  }

  @Test
  void edgeThatHasPatchedAReplacedSourcePatchesItsOtherSourceOnce() throws IOException {
    Path source = project.writeFile("source", "1");
    Path other = project.writeFile("other", "1");
    Path replacement = Files.writeString(cluster.createDirectory("fix").resolve("source"), "1 fix");
    project.writeManifest(
        "build patched: sh\n  c = sed -i s/1/10/ ../source ../other && touch patched\n");
    TestRun run = project.submitPaused();
    run.runJson("restart", "patched", "--source", source + "=" + replacement);
    project.resumeAndAttach(run);

    project.buildTargets();

    assertThat(source).hasContent("10");
    assertThat(other).hasContent("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../marker", "marker"})
  void patchWithAMarkerFileSurvivesTheReplacementOfAnotherSource(String marker) throws IOException {
    Path other = project.writeFile("other", "1");
    project.writeManifest(
        """
        build patched: sh
          c = test -f %1$s || sed -i s/1/10/ ../source ../other; touch %1$s patched
        """
            .formatted(marker));
    buildWithReplacedSource("patched");

    project.buildTargets();

    assertThat(other).hasContent("10");
  }

  @Test
  void replacedSourceOfALaterEdgeRepeatsNoEarlierPatch() throws IOException {
    Path other = project.writeFile("other", "1 2");
    project.writeManifest(
        """
        build first: sh
          c = sed -i s/1/10/ ../other && touch first
        build second: sh first
          c = sed -i s/2/20/ ../source ../other && touch second
        """);
    buildWithReplacedSource("second");

    project.buildTargets();

    assertThat(other).hasContent("10 20");
  }

  @Test
  void overrideOfAGeneratorKeepsAnEditedFileOfANestedBuild() throws IOException {
    project.writeFile("source", "original");
    project.writeManifest(
        """
        build nested: sh
          c = test ../generated -nt ../source || cp ../source ../generated
        build text html: sh ../source
          c = cat ../source | tee text > html
        """);
    project.buildTargets("nested");
    Path generated = project.writeFile("generated", "edited");
    TestRun run = project.submitPaused();
    run.runJson("restart", "text", "--env", "NAME=value");
    project.resumeAndAttach(run);

    project.buildTargets("nested");

    assertThat(generated).hasContent("edited");
  }

  private Path buildFixEdge() throws IOException {
    project.writeFile("fix", "patched\n");
    Path source = project.writeFile("source", "original\n");
    project.writeManifest(FIX_EDGE);
    project.buildTargets();
    return source;
  }

  private void buildWithReplacedSource(String task) throws IOException {
    Path source = project.writeFile("source", "text");
    Path replacement = Files.writeString(cluster.createDirectory("fix").resolve("source"), "fix");
    TestRun run = project.submitPaused();
    run.runJson("restart", task, "--source", source + "=" + replacement);
    project.resumeAndAttach(run);
  }

  private void buildAndEditGenerator() throws IOException {
    project.writeFile("version", "old");
    project.writeManifest(
        """
        build tool: sh ../version
          c = cp ../version tool
        build generated: sh tool ../version
          c = cat ../version > ../header && touch generated
        build product: sh || generated
          c = cp ../header product
        """);
    project.buildTargets();
    project.writeFile("version", "new");
  }
}
