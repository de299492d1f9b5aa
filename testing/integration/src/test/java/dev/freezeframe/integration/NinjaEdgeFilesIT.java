package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The unusual files of an edge reach its consumers and the build directory. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaEdgeFilesIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() {
    project.runScript("git init -q");
  }

  @Test
  void keepsTheStickyBit() throws IOException {
    project.writeManifest(
        """
        build staged: sh
          c = install -d -m 1777 tmp && touch staged
        build mode: sh staged
          c = stat -c %a tmp > mode
        """);

    project.buildTargets();

    assertThat(project.runScript("cat build/mode; stat -c %a build/tmp")).isEqualTo("1777\n1777\n");
  }

  @Test
  void keepsTheModificationTimeOfANewDirectory() throws IOException {
    project.writeManifest(
        "build tree: sh\n  c = mkdir tree && touch tree/file && touch -d @1000 tree\n");

    project.buildTargets();

    assertThat(project.runScript("stat -c %Y build/tree")).isEqualTo("1000\n");
  }

  @Test
  void keepsCompiledPythonModulesButCachesNoImport() throws IOException {
    project.writeFile("package/module.py", "");
    project.writeFile("helper.py", "");
    project.writeFile(
        "stage.py", "import compileall, helper; compileall.compile_dir('../package')");
    project.writeManifest(
        """
        build staged: sh
          c = python3 ../stage.py && touch staged
        build listing: sh staged
          c = ls ../package/__pycache__ > listing
        """);

    project.buildTargets();

    assertThat(project.resolveOutput("listing")).content().contains(".pyc");
    assertThat(project.directory().resolve("__pycache__")).doesNotExist();
  }

  @Test
  void replacesADirectoryThatHasAPythonCache() throws IOException {
    project.writeFile("build/stage/__pycache__/module.pyc", "");
    project.writeManifest("build stamp: sh\n  c = rm -r stage && ln -s .. stage && touch stamp\n");

    project.buildTargets();

    assertThat(project.resolveOutput("stage")).isSymbolicLink();
  }

  @Test
  void createsAnOutputDirectoryBehindSymbolicLinks() throws IOException {
    project.writeManifest("build out/share/file: sh\n  c = echo text > out/share/file\n");
    project.runScript("mkdir staging; ln -s $(pwd -P)/staging alias; ln -s ../alias build/out");

    project.buildTargets();

    assertThat(project.directory().resolve("staging/share/file")).hasContent("text");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void precompiledHeaderFollowsTheTimeOfAHeaderOnTheHost() throws IOException {
    Path header = Files.writeString(cluster.createDirectory("library").resolve("library.h"), "");
    Files.setLastModifiedTime(header, FileTime.fromMillis(1_000_000));
    project.writeFile("all.h", "#include <library.h>\n");
    project.writeManifest(
        "build all.h.gch: sh ../all.h\n  c = cc -I%s -x c-header ../all.h -o all.h.gch\n"
            .formatted(header.getParent()));
    project.buildTargets("--source-directory", project.directory());
    assertThat(project.buildTargets("--source-directory", project.directory())).isEmpty();

    Files.setLastModifiedTime(header, FileTime.fromMillis(2_000_000));

    assertThat(project.buildTargets("--source-directory", project.directory()))
        .containsExactly("all.h.gch");
  }

  @Test
  void removalOfAnEmptyDirectoryKeepsTheFileThatAnIndependentEdgeWritesThere() throws IOException {
    project.runScript("mkdir -p build/stage/first build/stage/second");
    project.writeManifest(
        """
        build stage/first/page: sh
          c = touch stage/first/page
        build pruned: sh
          c = find stage -type d -empty -delete && touch pruned
        build stage/second/page: sh
          c = touch stage/second/page
        build listing: sh stage/first/page pruned stage/second/page
          c = ls stage/*/* > listing
        """);

    project.buildTargets();

    assertThat(project.resolveOutput("listing")).hasContent("stage/first/page\nstage/second/page");
  }

  @Test
  void failedEdgeFollowsTheOtherWritersOfItsFiles() throws IOException {
    project.writeManifest(
        """
        build first: sh
          c = echo first >> results && touch first
        build failing: sh
          c = echo failing >> results && false
        build last: sh
          c = echo last >> results && touch last
        """);

    project.runNinja("-k", 0).expectExitCode(1);

    assertThat(Files.readAllLines(project.resolveOutput("results")))
        .containsExactlyInAnyOrder("first", "failing", "last");
  }

  @Test
  void publishesTheExactTargetOfASymbolicLink() throws IOException {
    project.writeManifest("build stamp: sh\n  c = ln -s ..//build/ link && touch stamp\n");

    project.buildTargets();

    assertThat(project.runScript("readlink build/link")).isEqualTo("..//build/\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stop", "hold"})
  void failedEdgeThatEndsTheRunReplacesNoOutputThatItHasNotSeen(String policy) throws IOException {
    Path gate = cluster.createDirectory("gate").resolve("open");
    project.writeManifest(
        """
        build passing: sh
          c = echo passing >> results && touch passing
        build failing: sh
          c = until test -e %s; do sleep 0.1; done; echo failing >> results; false
        """
            .formatted(gate));
    TestRun run =
        new TestRun(
            cluster,
            project
                .runNinja("--detach", "--paused", "--on-failure", policy)
                .expectSuccess()
                .parseJson()
                .path("run")
                .asText());
    run.resumeThroughApi();
    run.waitForTaskState("passing", "succeeded");
    Files.createFile(gate);

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stderr())
        .contains(project.resolveOutput("results").toString());
    assertThat(project.resolveOutput("results")).hasContent("passing");
  }
}
