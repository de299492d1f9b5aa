package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which edges a second build or a restart runs again. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaRebuildIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @Test
  void secondBuildRunsOnlyWhatChanged() throws IOException {
    writeProgram();
    assertThat(project.buildTargets()).hasSize(4);
    writeProgram();
    assertThat(project.buildTargets()).isEmpty();

    project.writeFile("value.h", "#define VALUE 2");
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("a.o", "b.o", "app");
    assertThat(project.runProgram("app")).isEqualTo("2 2");

    Files.delete(project.resolveOutput("main.o"));
    assertThat(project.buildTargets("../main.c^")).containsExactly("main.o");
    assertThat(project.buildTargets()).isEmpty();
    assertThat(project.buildTargets("--env", "CPATH=.")).hasSize(4);
  }

  @Test
  void consumersOfUnchangedOutputsAreSkipped() throws IOException {
    StringBuilder manifest = new StringBuilder();
    StringBuilder copies = new StringBuilder();
    for (int index = 0; index < 20; index++) {
      manifest.append("build copy%1$d: sh first\n  c = cp first copy%1$d\n".formatted(index));
      copies.append(" copy").append(index);
    }
    project.writeManifest(
        manifest
            + """
        build always: phony
        build first second: sh always | ../first
          c = for f in first second; do cmp -s ../$$f $$f || cp ../$$f $$f; done
          restat = 1
        build copies: phony %s
        build first.log: sh copies
          c = cat copy7 >> first.log
        build second.log: sh second
          c = cat second >> second.log
        """
                .formatted(copies));
    project.writeFile("first", "a");
    project.writeFile("second", "x");
    project.buildTargets();
    project.writeFile("second", "y");
    project.buildTargets();
    project.writeFile("first", "b");
    project.buildTargets();

    assertThat(project.resolveOutput("first.log")).hasContent("ab");
    assertThat(project.resolveOutput("second.log")).hasContent("xy");
  }

  @Test
  void tasksSeeWhatALocalCommandWroteAfterTheScanHadStarted() throws IOException {
    project.writeFile("build/version", "old");
    project.writeManifest(
        """
        build always: phony
        build stamp: sh always
          c = sleep 1; echo new > version; touch -d 2001-01-01 stamp
        build build.ninja: sh stamp
          c = false
        build copy: sh
          c = cp version copy
        """);

    project.buildTargets("copy");

    assertThat(project.resolveOutput("copy")).hasContent("new");
  }

  @Test
  void regeneratedIncludeAppliesToTheSameBuild() throws IOException {
    Files.setLastModifiedTime(
        project.writeFile("build/settings.ninja", "value = old\n"), FileTime.fromMillis(1000));
    project.writeFile("settings", "value = new\n");
    project.writeManifest(
        """
        include settings.ninja
        build settings.ninja: sh ../settings ../absent/
          c = cp ../settings settings.ninja
        build build.ninja: phony settings.ninja
        build result: sh
          c = echo $value > result
        """);

    project.buildTargets("result");

    assertThat(project.resolveOutput("result")).hasContent("new");
  }

  @Test
  void failedBuildKeepsItsSuccesses() throws IOException {
    writeProgram();
    project.writeFile("a.c", "#error broken");
    JsonNode failure =
        project.runNinja("-k", 0).expectExitCode(1).parseJson().path("failures").get(0);
    assertThat(failure.path("log_tail").asText()).contains("broken");

    writeProgram();
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("a.o", "app");
  }

  @Test
  void replacedHeaderSupersedesExactlyItsReaders() throws IOException {
    writeProgram();
    TestRun run = project.runUntilTask("app");
    Path replacement = project.writeFile("fixed.h", "#define VALUE 7");

    JsonNode superseded =
        run.runJson("restart", "app", "--source", "value.h=" + replacement)
            .at("/restart/superseded");
    project.resumeAndAttach(run);

    assertThat(superseded.findValuesAsText("task")).containsExactlyInAnyOrder("a.o", "b.o", "app");
    assertThat(project.runProgram("app")).isEqualTo("7 7");
    assertThat(project.buildTargets()).containsExactlyInAnyOrder("a.o", "b.o", "app");
    assertThat(project.runProgram("app")).isEqualTo("1 1");
  }

  @Test
  void replacedHeaderReachesTheEdgesThatWereUpToDate() throws IOException {
    writeProgram();
    project.buildTargets("b.o");
    TestRun run = project.submitPaused();
    Path replacement = project.writeFile("fixed.h", "#define VALUE 7");

    run.runJson("restart", "a.o", "--source", "../value.h=" + replacement);
    project.resumeAndAttach(run);

    assertThat(project.runProgram("app")).isEqualTo("7 7");
  }

  @Test
  void restartReplacesUndeclaredOutputsAndItsCommandDoesNotOutliveTheRun() throws IOException {
    project.writeManifest(
        """
        build stamp: sh
          c = touch stamp old.side
        build middle: sh || stamp
          c = touch middle
        build listing: sh middle
          c = ls *.side > listing
        build last: sh listing
          c = touch last
        """);
    TestRun run = project.runUntilTask("last");

    run.runJson("restart", "stamp", "--command", "touch stamp new.side");
    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("listing")).hasContent("new.side");
    assertThat(project.resolveOutput("old.side")).doesNotExist();
    assertThat(project.buildTargets()).contains("stamp");
    assertThat(project.resolveOutput("listing")).content().contains("old.side");
  }

  @Test
  void restartRunsTheNewCommandOfAPendingEdgeThatIsUpToDate() throws IOException {
    project.writeManifest(
        """
        build always: phony
        build version: sh always
          c = [ -e version ] || echo original > version
          restat = 1
        build copy: sh version
          c = cp version copy
        """);
    project.buildTargets();
    TestRun run = project.submitPaused();

    run.runJson("restart", "copy", "--command", "echo patched > copy");
    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("copy")).hasContent("patched");
  }

  @Test
  void failedTaskCanBeInspectedAtItsOriginalPath() throws IOException {
    project.writeManifest(
        "build input: sh\n  c = echo in > input\nbuild out: sh input\n  c = echo partial > out; false\n");
    TestRun run =
        new TestRun(
            cluster,
            project
                .runNinja("--detach", "--on-failure", "freeze")
                .parseJson()
                .path("run")
                .asText());
    run.waitUntilFrozen();

    assertThat(
            cluster
                .getCli()
                .run("exec", run.id(), "out", "--", "cat", "input", project.resolveOutput("out"))
                .stdout())
        .isEqualTo("in\npartial\n");
    assertThat(run.runJson("inspect", "out").at("/inputs/0/task").asText()).isEqualTo("input");
    run.runCommand("cancel");
  }

  /** {@code b.c} reads the header through a symbolic link. */
  private void writeProgram() throws IOException {
    project.writeFile("value.h", "#define VALUE 1");
    Files.deleteIfExists(project.directory().resolve("alias.h"));
    Files.createSymbolicLink(project.directory().resolve("alias.h"), Path.of("value.h"));
    project.writeFile("a.c", "#include \"value.h\"\nint a = VALUE;");
    project.writeFile("b.c", "#include \"alias.h\"\nint b = VALUE;");
    project.writeFile(
        "main.c", "#include <stdio.h>\nextern int a, b; int main() { printf(\"%d %d\", a, b); }");
    project.writeManifest(
        """
        build a.o: cc ../a.c
        build b.o: cc ../b.c
        build main.o: cc ../main.c
        build app: link a.o b.o main.o
        """);
  }
}
