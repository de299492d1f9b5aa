package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Ninja build replaces only the local files that its tasks have seen or that it has written. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaLocalFilesIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private static final String DESCRIBE_PATH = "tar -c --mtime=@0 --ignore-failed-read item | cksum";

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() {
    project.runScript("git init -q");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true                     | echo task > item         | echo user > item
          true                     | mkdir item; touch item/a | echo user > item
          true                     | ln -s task item          | ln -s user item
          echo old > item          | chmod +x item            | rm item
          echo old > item          | echo task > item         | chmod +x item
          ln -s old item           | rm item                  | ln -sf user item
          mkdir item               | touch item/a             | rmdir item; ln -s .git item
          mkdir item; touch item/a | rm -r item; touch item   | touch item/user
          """)
  void keepsAndNamesAPathThatHasChangedSinceTheSubmission(
      String setup, String command, String localChange) throws IOException {
    project.runScript(setup);
    project.writeManifest("build stamp: sh\n  c = touch stamp; cd ..; " + command + "\n");
    TestRun run = project.submitPaused();
    project.runScript(localChange + "; test ! -d item/ || rm -f item/a");
    String expected = project.runScript(DESCRIBE_PATH);
    run.resumeThroughApi();

    assertThat(project.runNinja("--attach", run.id()).expectExitCode(1).stderr())
        .contains(project.directory().resolve("item").toString());
    assertThat(project.runScript(DESCRIBE_PATH)).isEqualTo(expected);
    // An edge that deletes a file of the user is written as a whole, or not at all.
    assertThat(Files.exists(project.resolveOutput("stamp"))).isEqualTo(!command.startsWith("rm "));
  }

  @Test
  void keepsAndNamesAFileThatWasNotUploaded() throws IOException {
    Path history = project.writeFile("releases/history", "1.0\n");
    project.writeManifest(
        "build stamp: sh\n  c = mkdir -p ../releases; echo 1.1 >> ../releases/history; touch stamp\n");

    assertThat(project.runNinja("--exclude", history.getParent()).expectExitCode(1).stderr())
        .contains(history.toString());
    assertThat(history).hasContent("1.0");
  }

  @Test
  void replacesItsOwnEarlierOutputThatWasNotUploaded() throws IOException {
    project.writeFile("source", "first");
    project.writeManifest("build copy: sh ../source\n  c = cp ../source copy\n");
    project.buildTargets();
    project.writeFile("source", "second");

    project.buildTargets("--exclude", project.resolveOutput("copy"));

    assertThat(project.resolveOutput("copy")).hasContent("second");
  }

  @Test
  void neverWritesASourceThatARestartHasReplaced() throws IOException {
    Path script = project.writeFile("script", "uncommitted");
    project.writeManifest(
        "build copy: sh ../script\n  c = chmod +x ../script; cp ../script copy\n");
    TestRun run = project.submitPaused();
    run.runJson("restart", "copy", "--source", "script=" + project.writeFile("stub", "stub"));

    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("copy")).hasContent("stub");
    assertThat(script).hasContent("uncommitted");
  }

  @Test
  void attachUndoesTheOutputsOfSupersededAttempts() throws IOException {
    project.runScript(
        """
        mkdir build; cd build; echo broken > ../mode; echo correct > ../fixed
        echo small > small; seq 100000 > large; cp large twin; ln -s small link; mkdir old; touch old/a
        """);
    project.writeManifest(
        """
        build stamp: sh ../mode
          c = touch stamp; grep correct ../mode || { rm -r link old; mkdir extra; $
              tee small large twin link extra/file < ../mode; false; }
        """);
    String describeFiles = "cd build; tar -c --sort=name --mtime=@0 --exclude=stamp * | cksum";
    String expected = project.runScript(describeFiles);
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    project.runNinja("--attach", run.id()).expectExitCode(1);
    assertThat(project.resolveOutput("large")).hasContent("broken");

    run.runJson("restart", "stamp", "--source", "mode=" + project.directory().resolve("fixed"));
    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput("small")).hasContent("small");
    assertThat(project.resolveOutput("extra")).doesNotExist();
    assertThat(project.runScript(describeFiles)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rm -rf library; tar xf library.tar", "tar xf library.tar"})
  void editsOfExtractedSourcesSurviveAndReachTheirReaders(String extraction) throws IOException {
    project.writeManifest(
        """
        build extracted: sh ../library.tar
          c = touch extracted; cd ..; %s
        build product: sh extracted
          c = cat ../library/* > product
        """
            .formatted(extraction));
    // The second extraction finds the files of the first.
    for (String version : List.of("first", "second")) {
      project.runScript(
          "mkdir -p upstream/library; echo %s > upstream/library/a; tar cf library.tar -C upstream library"
              .formatted(version));
      project.buildTargets();
      project.runScript("echo fix >> library/a; echo notes > library/b");

      assertThat(project.buildTargets()).containsExactly("product");
      assertThat(project.resolveOutput("product")).hasContent(version + "\nfix\nnotes");
      assertThat(project.directory().resolve("library/a")).hasContent(version + "\nfix");
    }
  }

  @Test
  void editSurvivesAnEdgeThatReadsAFileBeforeExtractingOverIt() throws IOException {
    Path source = project.writeFile("library/a", "first\n");
    project.runScript("touch -d 2020-01-01 library/a; tar cf library.tar library");
    project.writeManifest(
        """
        build extracted: sh ../library.tar
          c = touch extracted; cd ..; cat library/a; tar xf library.tar
        build product: sh extracted
          c = cat ../library/a > product
        """);
    project.buildTargets();
    project.runScript("echo fix >> library/a");

    project.expectSourcesOfNinja();
    assertThat(source).hasContent("first\nfix");
    assertThat(project.resolveOutput("product")).hasContent("first\nfix");
  }

  @ParameterizedTest
  @CsvSource({
    "../source, sed -i s/^/-/ ../source, -second, -second",
    "'', chmod +x ../source, second, second",
    "'', sed -i s/^/-/ ../source, second, -first"
  })
  void editRerunsAnEdgeUnlessThatHasChangedTheContentWithoutDeclaringIt(
      String inputs, String command, String expectedSource, String expectedCopy)
      throws IOException {
    project.writeFile("source", "first");
    project.writeManifest(
        "build copy: sh %s\n  c = %s; cp ../source copy\n".formatted(inputs, command));
    project.buildTargets();
    Path source = project.writeFile("source", "second");

    project.buildTargets();

    assertThat(source).hasContent(expectedSource);
    assertThat(project.resolveOutput("copy")).hasContent(expectedCopy);
  }

  @Test
  void buildsWhileItsOwnLogGrowsAmongTheSources() throws Exception {
    project.writeManifest("build stamp: sh\n  c = touch stamp\n");
    Path log = project.writeFile("build.log", UUID.randomUUID().toString().repeat(10_000));

    cluster
        .getCli()
        .withWrapper("sh", "-c", "\"$@\" >> \"$0\" 2>&1", log)
        .run("ninja", "-C", project.getBuildDirectory())
        .expectSuccess();

    assertThat(project.resolveOutput("stamp")).exists();
  }

  @Test
  void attachReplacesTheOutputsOfAReleaseThatKeptNoRecordOfPublications() throws IOException {
    project.writeFile("source", "first");
    project.writeManifest("build copy: sh ../source\n  c = cp ../source copy\n");
    TestRun run =
        new TestRun(cluster, project.runNinja().expectSuccess().parseJson().path("run").asText());
    Files.delete(project.resolveOutput(".freezeframe-ninja/publication"));
    run.runJson("restart", "copy", "--source", "source=" + project.writeFile("other", "second"));

    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput("copy")).hasContent("second");
  }

  @Test
  void refusesResultsToAClientThatMayMisreadThem() throws IOException {
    project.writeManifest("build stamp: sh\n  c = touch stamp; false\n");
    String run = project.runNinja().expectExitCode(1).parseJson().path("run").asText();
    ApiCall oldRequest =
        ApiCall.post("/v1/runs/{run}/build-results", run)
            .withBody(MediaTypes.PROTOBUF, new byte[0]);

    assertThatThrownBy(() -> cluster.getClient().getConnection().openStream(oldRequest).close())
        .hasMessageContaining("too old");
  }
}
