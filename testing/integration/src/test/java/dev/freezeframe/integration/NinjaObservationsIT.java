package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What makes the next build execute an edge, beyond the inputs that the manifest declares. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaObservationsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() throws IOException {
    Files.createDirectory(project.directory().resolve(".git"));
  }

  @Test
  void pathsThatTheBuildItselfChangesCauseNoFurtherBuild() throws IOException {
    project.writeFile("source", "1");
    project.writeManifest(
        """
        build probe: sh
          c = (ls; ls include; cat later) > probe 2>&1; true
        build first: sh
          c = echo text > temporary && echo first >> log && touch first
        build reader: sh first
          c = cp temporary reader
        build last: sh reader probe ../source
          c = rm -f temporary && mkdir -p include && cat ../source >> log && cp log include/h && cp log later && touch last
        """);
    project.buildTargets("probe");
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("first", "reader", "last");
    assertThat(project.buildTargets()).isEmpty();

    project.writeFile("source", "2");
    assertThat(project.runNinja().expectSuccess().stderr()).contains("Leaving last to ninja");
    assertThat(project.resolveOutput("later")).hasContent("first\n12");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void readerOfAFileThatAnUnorderedEdgeRegeneratesExecutesAgain() throws IOException {
    project.writeFile("build/generated", "old");
    project.writeManifest(
        """
        build generated: sh
          c = echo new > generated
        build copy: sh
          c = cp generated copy
        """);
    project.buildTargets();

    assertThat(project.buildTargets()).containsExactly("copy");
    assertThat(project.resolveOutput("copy")).hasContent("new");
  }

  @Test
  void externalHeaderCountsAlsoWhenItIsEditedDuringTheBuild() throws IOException {
    Path header = Files.writeString(cluster.createDirectory("external").resolve("h"), "first");
    project.writeManifest(
        """
        build copy: sh
          c = cp %s copy
        build last: sh copy
          c = touch last
        """
            .formatted(header));
    TestRun run = project.runUntilTask("last");
    Files.writeString(header, "second");
    project.resumeAndAttach(run);

    project.buildTargets();
    assertThat(project.resolveOutput("copy")).hasContent("second");
    assertThat(project.buildTargets()).isEmpty();
    Files.writeString(header, "third");
    project.buildTargets();
    assertThat(project.resolveOutput("copy")).hasContent("third");
  }

  @Test
  void edgesThatNinjaAlwaysRunsStayOutOfDate() throws IOException {
    project.writeManifest(
        """
        build always: phony
        build forced: sh always
          c = touch forced
        build symbolic: sh
          c = true
        build group: phony symbolic || absent-directory
        build consumer: sh group
          c = touch consumer
        build ordered: sh forced || symbolic
          c = touch ordered
        """);
    project.buildTargets();

    assertThat(project.buildTargets()).containsExactlyInAnyOrder("forced", "symbolic", "consumer");
  }

  @Test
  void sourceBehindAPhonyEdgeCountsAndTheCommandOfAGeneratorDoesNot() throws IOException {
    String manifest =
        """
        build group: phony ../trigger
        build stamp: sh group
          c = touch stamp # %s
          generator = 1
        """;
    project.writeFile("trigger", "1");
    project.writeManifest(manifest.formatted("old"));
    project.buildTargets();

    project.writeManifest(manifest.formatted("new"));
    assertThat(project.buildTargets()).isEmpty();
    project.writeFile("trigger", "2");
    assertThat(project.buildTargets()).containsExactly("stamp");
  }

  @Test
  void precompiledHeaderFollowsTheTimesOfItsHeaders() throws IOException {
    Path header = project.writeFile("common.h", "");
    project.writeManifest(
        """
        build common.pch: sh
          c = stat -c %Y ../common.h > common.pch
        build copy: sh
          c = cp ../common.h copy
        """);
    project.buildTargets();
    assertThat(project.buildTargets()).isEmpty();

    Files.setLastModifiedTime(header, FileTime.fromMillis(7_000));
    assertThat(project.buildTargets()).containsExactly("common.pch");
    assertThat(project.resolveOutput("common.pch")).hasContent("7");
  }

  @Test
  void timestampComparisonKeepsNoOutputOfAReplacedSource() throws IOException {
    project.writeFile("source", "original");
    project.writeManifest(
        """
        build stamp: sh
          c = (test nested -nt ../source || cp ../source nested) && touch stamp
        """);
    TestRun run = project.runUntilTask("stamp");
    Path replacement = Files.writeString(cluster.createDirectory("fix").resolve("f"), "override");
    run.runJson("restart", "stamp", "--source", "source=" + replacement);
    project.resumeAndAttach(run);
    assertThat(project.resolveWithheldOutput("nested")).hasContent("override");

    project.buildTargets();

    assertThat(project.resolveOutput("nested")).hasContent("original");
  }

  @Test
  void failedEdgeLeavesItsFilesAndIsNeverUpToDate() throws IOException {
    project.writeManifest("build out: sh\n  c = test -e out || { echo partial > out; false; }\n");
    project.runNinja().expectExitCode(1);
    assertThat(project.resolveOutput("out")).hasContent("partial");

    assertThat(project.buildTargets()).containsExactly("out");
  }

  @Test
  void lostObservationsCostOneBuild() throws IOException {
    project.writeManifest("build out: sh\n  c = touch out\n");
    project.buildTargets();
    for (Path blob : LocalFiles.listChildren(project.resolveOutput(".freezeframe-ninja/blobs"))) {
      Files.writeString(blob, "damaged");
    }
    Files.writeString(project.resolveOutput(".freezeframe-ninja/summary"), "damaged");

    assertThat(project.buildTargets()).containsExactly("out");
    assertThat(project.buildTargets()).isEmpty();
  }
}
