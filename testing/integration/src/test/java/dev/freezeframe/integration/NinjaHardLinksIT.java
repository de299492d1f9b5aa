package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result never brings back an old version of a path that its task has not named. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaHardLinksIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @ParameterizedTest
  @ValueSource(strings = {"rm -rf stage", "mv stage moved", "ln stage/app third"})
  void changeOfOneNameKeepsTheNewContentOfAnother(String command) throws IOException {
    project.writeManifest(
        """
        build app: sh
          c = rm app && echo new > app
        build late: sh
          c = %s && touch late
        """
            .formatted(command));
    project.runScript("cd build && echo old > app && mkdir stage && ln app stage/app");
    TestRun run = project.submitPaused();
    run.runJson("break", "late", "--at", "after", "--once");
    run.runJson("step", "late");
    run.waitUntilFrozen();
    run.runJson("step", "app");
    run.waitForTaskState("app", "succeeded");

    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("app")).hasContent("new");
  }

  @Test
  void cachedLinkLeavesAFormerHardLinkOfItsOutputAlone() throws IOException {
    project.writeManifest(
        """
        build main.o: sh ../main.c
          c = cc -c -o main.o ../main.c
        build app: sh main.o
          c = cc -o app main.o
        """);
    buildVersion(1);
    project.runScript("ln build/app baseline");
    buildVersion(2);
    buildVersion(3);
    project.runScript("rm baseline && echo saved > baseline");

    buildVersion(2);

    assertThat(project.directory().resolve("baseline")).hasContent("saved");
  }

  @Test
  void cachedCompileLeavesTheModeOfItsDirectoryAlone() throws IOException {
    project.writeManifest("build out/main.o: sh ../main.c\n  c = cc -c -o out/main.o ../main.c\n");
    project.runScript("mkdir -m 777 build/out");
    buildVersion(1);
    buildVersion(2);
    project.runScript("chmod 700 build/out");

    buildVersion(1);

    assertThat(project.runScript("stat -c %a build/out")).isEqualTo("700\n");
  }

  private void buildVersion(int version) throws IOException {
    project.writeFile("main.c", "int main(void) { return %d; }\n".formatted(version));
    project.buildTargets();
  }
}
