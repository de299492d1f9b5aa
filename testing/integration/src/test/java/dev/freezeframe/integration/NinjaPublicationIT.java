package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes of a Ninja build reach the submitter's files, and with which times. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaPublicationIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private static final String GIT = "git -c user.name=test -c user.email=test@example.org";

  private final NinjaProject project = new NinjaProject(cluster);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "git init -q .",
        "git init -q --object-format=sha256 . && git config index.version 4",
        "git init -q . && git config core.splitIndex true",
        "git init -q . && git config core.splitIndex true && git config index.version 4"
            + " && git config splitIndex.maxPercentChange 100",
        "git init -q $0.main && %s -C $0.main commit -qm root --allow-empty"
            + " && git -C $0.main worktree add -q $0"
      })
  void gitGivesItsLocalAnswersAndKeepsItsIndex(String initialization) throws IOException {
    runShell(initialization.formatted(GIT));
    runShell(
        """
        echo build > .gitignore && echo 1 > source && echo 2 > touched && ln -s source link
        touch -hd 2020-01-01 .gitignore source touched link && git add -A && %s commit -qm first
        """
            .formatted(GIT));
    String query =
        "git diff-index --name-only HEAD; git describe --always --dirty; git status --short";
    project.writeManifest(
        "build answers: sh\n  c = (%s) > answers 2>&1\nbuild add: sh\n  c = git add ../new\n"
            .formatted(query));
    runShell("touch -d 2021-01-01 touched");
    Path index = project.directory().resolve(runShell("git rev-parse --git-path index").strip());
    byte[] indexContent = Files.readAllBytes(index);

    project.buildTargets("answers");

    assertThat(index).hasBinaryContent(indexContent);
    assertThat(project.resolveOutput("answers")).hasContent(runShell("cd build; " + query));
    project.writeFile("new", "staged on purpose");
    project.buildTargets("add");
    assertThat(runShell("git status --short")).isEqualTo("A  new\n");
  }

  @Test
  void downloadAgreesWithTheBuildDirectoryIfAFileReplacesAnIndependentDirectory(
      @TempDir Path gateDirectory) throws IOException {
    project.writeManifest(
        """
        build directory: sh
          c = mkdir shared && touch shared/entry directory
        build file: sh || gate
          c = echo content > shared && touch file
        build gate: sh
          c = until test -e %s; do sleep 0.1; done; touch gate
        """
            .formatted(gateDirectory.resolve("open")));
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    run.waitForTaskState("directory", "succeeded");
    Files.createFile(gateDirectory.resolve("open"));
    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput("shared")).hasContent("content");
    assertThat(run.downloadArtifacts().resolve("shared")).hasContent("content");
  }

  @Test
  void outputsAreNewerThanTheInputsOfAMachineWhoseClockIsAhead() throws IOException {
    Instant future = Instant.now().plus(Duration.ofMinutes(10));
    Files.setLastModifiedTime(project.writeFile("source", ""), FileTime.from(future));
    project.writeManifest(
        """
        build a: sh ../source
          c = touch a && touch -d @1000 dated
        build b: sh a
          c = test a -nt ../source && touch b
        build c: sh b
          c = test b -nt a && touch c
        """);

    project.buildTargets();

    assertThat(getModifiedTime("c")).isAfter(getModifiedTime("b")).isBefore(Instant.now());
    assertThat(getModifiedTime("b")).isAfter(getModifiedTime("a"));
    assertThat(getModifiedTime("dated")).isEqualTo(Instant.ofEpochSecond(1000));
  }

  @Test
  void anInputHasNoLinksThatItLacksUnderNinja() throws IOException {
    project.writeManifest(
        """
        build page: sh
          c = echo text > page
        build page.gz: sh page
          c = gzip --keep page
        """);

    project.buildTargets();

    assertThat(runShell("gzip -dc build/page.gz")).isEqualTo("text\n");
  }

  /** The task that writes below the directory comes last in the plan or first. */
  @ParameterizedTest
  @ValueSource(strings = {"restrict write", "write restrict"})
  void writeBelowADirectoryUndoesNoIndependentChmod(String targets) throws IOException {
    runShell("git init -q && mkdir -m 750 common restored");
    project.writeManifest(
        """
        build restrict: sh
          c = chmod 700 ../common ../restored && touch restrict
        build write: sh
          c = touch ../common/first write
        build join: sh %s
          c = touch ../common/second join && chmod 750 ../restored
        """
            .formatted(targets));

    project.buildTargets();

    assertThat(runShell("stat -c %a common restored")).isEqualTo("700\n750\n");
  }

  /** Whichever layer is on top, it has the earlier mode of one of the directories. */
  @Test
  @KnownIssue("write-hides-independent-chmod")
  void descendantSeesAChmodBesideAnIndependentWrite() throws IOException {
    runShell("mkdir -m 750 build build/first build/second");
    project.writeManifest(
        """
        build one: sh
          c = chmod 700 first && touch second/file one
        build other: sh
          c = chmod 700 second && touch first/file other
        build modes: sh one other
          c = stat -c %a first second >modes
        """);

    project.buildTargets();

    assertThat(project.resolveOutput("modes")).hasContent("700\n700\n");
  }

  @Test
  void compileFollowsTheNewProducerOfItsHeader() throws IOException {
    project.writeFile("main.c", "#include \"value.h\"\nint main(void) { return VALUE; }");
    project.writeFile("build/value.h", "#define VALUE 1");
    String edges = "build main.o: cc ../main.c\nbuild main: link main.o\n";
    project.writeManifest(edges);
    project.buildTargets();
    project.writeManifest(edges + "build value.h: sh\n  c = echo '#define VALUE 0' >value.h\n");

    assertThat(project.buildTargets()).contains("main.o");

    project.runProgram("main");
  }

  @Test
  void restatOfNinjaHidesNoEditOfAnUndeclaredOutput() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    project.writeManifest("build out: sh\n  c = echo 1 >out && echo 2 >side\n");
    runShell(
        """
        ninja -C build && echo first >build/side && echo second >build/out
        touch -d '1 hour' build/side && touch -d '2 hours' build/out
        ninja -C build -t restat && touch -d '3 hours' build/.ninja_log
        """);

    project.buildTargets();

    assertThat(project.resolveOutput("side")).hasContent("first");
  }

  private Instant getModifiedTime(String output) throws IOException {
    return Files.getLastModifiedTime(project.resolveOutput(output)).toInstant();
  }

  /** Runs {@code script} in the source directory, whose path is {@code $0}. */
  private String runShell(String script) {
    return CommandRunner.forProgram("sh")
        .run("-ec", "cd $0\n" + script, project.directory())
        .expectSuccess()
        .stdout();
  }
}
