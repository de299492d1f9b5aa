package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A run after an edit of a large build has only the outdated edges. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaOmittedEdgesIT {
  private static final int OBJECT_COUNT = 1010;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @Test
  void editRunsOnlyItsEdgesAndARestartCannotMissTheOthers() throws IOException {
    buildObjectsWithNinja("build app: sh 0.o 1.o\n  c = cat 0.o 1.o > app\n");
    project.buildTargets();
    project.writeFile("0.c", "edited");

    TestRun run = runBuild();

    assertThat(run.listTasks()).containsOnlyKeys("0.o", "app");
    assertThat(project.resolveOutput("app")).hasContent("edited1");
    assertThat(project.buildTargets()).isEmpty();
    assertThat(project.runScript("ninja -C build -n")).contains("no work to do");
    Path replacement = project.writeFile("replacement", "fixed");
    assertThat(run.runCommand("restart", "app", "--source", "1.c=" + replacement).stderr())
        .contains("/1.c", "--all-edges");
    run.runJson("restart", "app", "--source", "0.c=" + replacement);
    project.runNinja("--attach", run.id()).expectSuccess();
    assertThat(project.resolveOutput("app")).hasContent("fixed1");

    project.writeFile("1.c", "2");
    assertThat(runBuild("--all-edges").listTasks()).containsKey("2.o");
    assertThat(project.resolveOutput("app")).hasContent("edited2");
  }

  @Test
  void omittedEdgeStaysUpToDateWhenALaterEdgeCreatesAPathThatItFoundAbsent() throws IOException {
    buildObjectsWithNinja(
        """
        build first: sh
          c = test -e marker || echo absent > first
        build second: sh first ../0.c
          c = touch second; ! grep -q edited ../0.c || touch marker
        """);
    project.runScript("rm build/first");
    project.buildTargets();
    project.writeFile("0.c", "edited");

    assertThat(project.buildTargets()).containsExactlyInAnyOrder("0.o", "second");
    assertThat(project.buildTargets()).isEmpty();
  }

  private TestRun runBuild(Object... arguments) {
    return new TestRun(
        cluster, project.runNinja(arguments).expectSuccess().parseJson().path("run").asText());
  }

  /** The compiles of {@code ninja} are adopted, which is much faster than running them again. */
  private void buildObjectsWithNinja(String furtherEdges) throws IOException {
    NinjaProject.assumeInstalled("ninja");
    StringBuilder manifest =
        new StringBuilder(
            """
            rule copy
              command = read -r text < $in; printf $$text > $out; echo $out: $in > $out.d
              depfile = $out.d
              deps = gcc
            """);
    for (int index = 0; index < OBJECT_COUNT; index++) {
      project.writeFile(index + ".c", index + "\n");
      manifest.append("build %1$d.o: copy ../%1$d.c\n".formatted(index));
    }
    project.writeManifest(manifest + furtherEdges);
    project.runScript("git init -q && ninja -C build -j 4 >/dev/null");
  }
}
