package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.ninja.run.BuildLoader;
import dev.freezeframe.ninja.run.NinjaBuild;
import dev.freezeframe.ninja.run.PlannedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An incremental build reuses a result only if the answers that its task got still hold. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaRecordsIT {
  private static final String VARIANTS =
      """
      build first.stamp: sh ../first.config
        c = cp ../first.config config && touch first.stamp
      build first: sh first.stamp ../main
        c = cat config ../main > first
      build second.stamp: sh ../second.config first
        c = cp ../second.config config && touch second.stamp
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() throws IOException {
    Files.createDirectory(project.directory().resolve(".git"));
  }

  @Test
  void copyOfABuiltProjectChecksItsOwnFiles() throws IOException {
    project.writeFile("input", "old");
    project.writeManifest("build copy: sh\n  c = cp ../input copy\n");
    project.buildTargets();
    NinjaProject copy = new NinjaProject(cluster);
    project.runScript("cp -a . " + copy.directory());
    copy.writeFile("input", "new");

    copy.buildTargets();

    assertThat(copy.resolveOutput("copy")).hasContent("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerOfAnOverwrittenFileFollowsItsAncestor(boolean buildsAncestorAlone) throws IOException {
    buildVariants();
    project.writeFile("first.config", "2");
    if (buildsAncestorAlone) {
      project.buildTargets("first.stamp");
    }

    project.buildTargets();

    assertThat(project.resolveOutput("first")).hasContent("2a");
  }

  @Test
  void overwrittenFileIsWrittenAgainForAnOutdatedReader() throws IOException {
    buildVariants();
    project.writeFile("main", "b");

    project.buildTargets();

    assertThat(project.resolveOutput("first")).hasContent("1b");
    assertThat(project.resolveOutput("config")).hasContent("2");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void addedDependencyEndsTheAbsenceOfItsOutput() throws IOException {
    String manifest =
        """
        build feature: sh
          c = echo enabled > feature
        build app: sh || %s
          c = (cat feature || echo disabled) > app
        """;
    project.writeManifest(manifest.formatted(""));
    project.buildTargets();
    assertThat(project.buildTargets()).isEmpty();
    project.writeManifest(manifest.formatted("feature"));

    project.buildTargets();

    assertThat(project.resolveOutput("app")).hasContent("enabled");
  }

  @Test
  void dependencyInAnEditedDyndepFileEndsTheAbsenceOfItsOutput() throws IOException {
    String dyndep = "ninja_dyndep_version = 1\nbuild app: dyndep%s\n";
    project.writeFile("app.dd", dyndep.formatted(""));
    project.writeManifest(
        """
        build feature: sh
          c = echo enabled > feature
        build app: sh || ../app.dd
          c = (cat feature || echo disabled) > app
          dyndep = ../app.dd
        """);
    project.buildTargets();
    project.writeFile("app.dd", dyndep.formatted(" | feature"));

    project.buildTargets();

    assertThat(project.resolveOutput("app")).hasContent("enabled");
  }

  @Test
  void depfileInputCountsInADirectoryThatTheEdgeHasCreated() throws IOException {
    project.writeFile("defaults/limit", "1");
    project.writeManifest(
        """
        build app: sh
          c = (test -d ../config || cp -r ../defaults ../config) && cp ../config/limit app $
              && echo app: ../config/limit > app.d
          depfile = app.d
        """);
    project.buildTargets();
    project.writeFile("config/limit", "2");

    project.buildTargets();

    assertThat(project.resolveOutput("app")).hasContent("2");
  }

  @Test
  void edgeAddsItsFileAgainToASourceDirectoryThatAnAncestorHasReplaced() throws IOException {
    project.writeFile("version", "1");
    project.writeManifest(
        """
        build extracted: sh ../version
          c = rm -rf ../library && mkdir ../library && cp ../version ../library && touch extracted
        build updated: sh extracted
          c = touch updated
        build patched: sh updated
          c = echo site > ../library/site && touch patched
        """);
    project.buildTargets();
    assertThat(project.buildTargets()).isEmpty();
    project.writeFile("version", "2");

    project.buildTargets();

    assertThat(project.directory().resolve("library/site")).hasContent("site");
    project.writeFile("library/site", "edited");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void logThatATaskWritesIsNoConflictForALaterAttempt() throws IOException {
    project.writeManifest(
        "build stamp: sh\n  c = printf '1\\t2\\t3\\tstamp\\t%s\\n' $$(date +%N)1 > .ninja_log && touch stamp\n");
    TestRun run =
        new TestRun(cluster, project.runNinja().expectSuccess().parseJson().path("run").asText());
    run.restartThroughApi("stamp");

    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput(".ninja_log"))
        .content()
        .startsWith("# ninja log")
        .containsOnlyOnce("stamp");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tar -xmf library.tar", "tar -xf library.tar", "cp -r upstream/. library"})
  void editSurvivesAnEdgeThatHasExtractedOverExistingFiles(String extraction) throws IOException {
    project.writeFile("upstream/source", "original");
    project.writeFile("library/source", "original");
    project.runScript("tar -cf library.tar library");
    project.writeManifest(
        """
        build stamp: sh ../library.tar
          c = touch stamp && cd .. && %s
        build product: sh stamp
          c = cp ../library/source product
        """
            .formatted(extraction));
    project.buildTargets();
    Path source = project.writeFile("library/source", "edited");

    assertThat(project.buildTargets()).containsExactly("product");

    assertThat(source).hasContent("edited");
    assertThat(project.resolveOutput("product")).hasContent("edited");
  }

  @Test
  void editSurvivesAnEdgeThatReadsAFileAndExtractsOverItWithANewTime() throws IOException {
    project.writeFile("library/source", "original");
    project.runScript("tar -cf library.tar library");
    project.writeManifest(
        """
        build stamp: sh ../library.tar
          c = touch stamp && cd .. && cat library/source && tar -xmf library.tar
        """);
    project.buildTargets();
    Path source = project.writeFile("library/source", "edited");

    var _ = project.runNinja();

    assertThat(source).hasContent("edited");
  }

  @Test
  void editOfAPatchedSourceDoesNotRepeatThePatch() throws IOException {
    project.writeManifest(
        """
        build extracted: sh
          c = mkdir ../library && echo original > ../library/source && touch extracted
        build patched: sh extracted
          c = grep original ../library/source && sed -i s/original/patched/ ../library/source && touch patched
        """);
    project.buildTargets();
    Path source = project.writeFile("library/source", "patched and edited");

    project.buildTargets();

    assertThat(source).hasContent("patched and edited");
  }

  @Test
  void orderOnlyAncestorRepeatsNeitherACopyNorAPatch() throws IOException {
    project.writeFile("version", "1");
    project.writeManifest(
        """
        build created: sh ../version
          c = (test -d ../library || (mkdir ../library && echo a > ../library/source)) && cp ../version created
        build copied: sh || created
          c = echo default > ../library/settings && touch copied
        build patched: sh || created
          c = sed -i s/^/patched-/ ../library/source && touch patched
        """);
    project.buildTargets();
    Path settings = project.writeFile("library/settings", "edited");
    project.writeFile("version", "2");

    project.buildTargets();

    assertThat(settings).hasContent("edited");
    assertThat(project.directory().resolve("library/source")).hasContent("patched-a");
  }

  @Test
  void patchIsRepeatedAfterAnExtractionWhoseOutputKeepsItsTime() throws IOException {
    project.writeManifest(
        """
        build ../library/README: sh ../version
          c = cp ../version ../library/source && touch -d 2020-01-01 ../library/README
        build patched: sh ../library/README
          c = sed -i s/^/patched-/ ../library/source && touch patched
        """);
    for (String version : List.of("1", "2")) {
      project.writeFile("version", version);
      project.buildTargets();
      assertThat(project.directory().resolve("library/source")).hasContent("patched-" + version);
    }
  }

  @Test
  void copyIsRepeatedAfterTheExtractionCommandHasChanged() throws IOException {
    for (String version : List.of("1", "2")) {
      project.writeManifest(
          """
          build ../library/README: sh
            c = echo %s > ../library/config && touch -d 2020-01-01 ../library/README
          build copied: sh ../library/README
            c = echo site > ../library/config && touch copied
          """
              .formatted(version));
      project.buildTargets();
      assertThat(project.directory().resolve("library/config")).hasContent("site");
    }
  }

  @Test
  void unchangedRestatOutputRepeatsNoCopyOverAnEdit() throws IOException {
    project.writeFile("version", "1");
    project.writeManifest(
        """
        build created: sh ../version
          c = mkdir -p ../library && cp ../version ../library/version && touch created
        build major: sh created
          c = test -e major || touch major
          restat = 1
        build copied: sh major
          c = echo default > ../library/settings && touch copied
        """);
    project.buildTargets();
    Path settings = project.writeFile("library/settings", "edited");
    project.writeFile("version", "2");

    project.buildTargets();

    assertThat(settings).hasContent("edited");
  }

  @Test
  void editRepeatsNoPatchThatHasAnOrderOnlyDependency() throws IOException {
    project.writeManifest(
        """
        build extracted: sh
          c = mkdir ../library && echo a > ../library/source && touch extracted
        build patched: sh || extracted
          c = sed -i s/^/patched-/ ../library/source && touch patched
        """);
    project.buildTargets();
    Path source = project.writeFile("library/source", "patched-a edited");

    project.buildTargets();

    assertThat(source).hasContent("patched-a edited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void patchIsRepeatedAfterAnotherExtraction(boolean hasDirectory) throws IOException {
    if (hasDirectory) {
      project.writeFile("library/other", "");
    }
    project.writeManifest(
        """
        build extracted: sh ../version
          c = mkdir -p ../library && cp ../version ../library/source && touch extracted
        build patched: sh extracted
          c = sed -i s/^/patched-/ ../library/source && touch patched
        build product: sh patched
          c = cp ../library/source product
        """);
    for (String version : List.of("1", "2", "3")) {
      project.writeFile("version", version);
      project.buildTargets();
      assertThat(project.resolveOutput("product")).hasContent("patched-" + version);
      assertThat(project.buildTargets()).isEmpty();
      project.writeFile("library/source", "edited");
      assertThat(project.buildTargets()).containsExactly("product");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "cp ../source ../dist/app, 2, app",
    "cat ../source >> ../dist/app, 12, app unrelated",
    "test -e ../dist/app || cp ../source ../dist/app, 1, app unrelated"
  })
  void edgeFindsItsEarlierOutputBesideTheUploadedPaths(
      String command, String expectedContent, String expectedListing) throws IOException {
    project.runScript("rm -rf .git");
    project.writeFile("source", "1");
    project.writeFile("dist/unrelated", "");
    project.writeManifest(
        "build stamp: sh ../source\n  c = mkdir -p ../dist; %s; ls ../dist > stamp\n"
            .formatted(command));
    project.buildTargets();
    project.writeFile("source", "2");

    project.buildTargets();

    assertThat(project.directory().resolve("dist/app")).hasContent(expectedContent);
    // Only a local edge sees the files that are not uploaded.
    assertThat(project.resolveOutput("stamp")).hasContent(expectedListing.replace(' ', '\n'));
  }

  @Test
  void logOfANestedBuildIsKeptIfItHasChangedLocally() throws IOException {
    project.writeManifest("build stamp: sh\n  c = echo task > nested/.ninja_log && touch stamp\n");
    Path log = project.writeFile("build/nested/.ninja_log", "submitted");
    TestRun run = project.submitPaused();
    Files.writeString(log, "local");
    run.resumeThroughApi();

    project.runNinja("--attach", run.id()).expectExitCode(1);

    assertThat(log).hasContent("local");
  }

  @ParameterizedTest
  @ValueSource(strings = {"POSIX", ""})
  void generatorHasTheLocaleOfTheCaller(String locale) throws IOException {
    project.writeManifest(
        "build build.ninja: sh ../input\n  c = echo \"[$$LC_ALL]\" > locale && touch build.ninja\n  generator = 1\n");
    project.runScript("touch -d 2020-01-01 build/build.ninja && touch input");

    cluster
        .getCli()
        .withWrapper("env", "LC_ALL=" + locale)
        .run("ninja", "-C", project.getBuildDirectory())
        .expectSuccess();

    assertThat(project.resolveOutput("locale")).hasContent("[" + locale + "]");
  }

  @ParameterizedTest
  @CsvSource({
    "cp ../source ../dist/app, 0, 2",
    "test -e ../dist/app || (cp ../source new && mv new ../dist/app), 1, 1",
    "test -e ../dist/app || cp ../source ../dist/app, 1, 1",
    "cat ../source >> ../dist/app, 1, 1",
    "test -e ../dist/app || cat ../source > ../dist/app, 1, 1"
  })
  void publishedFileThatIsNotUploadedIsReplacedOnlyByATaskThatIgnoresIt(
      String command, int expectedExitCode, String expectedContent) throws IOException {
    project.runScript("rm -rf .git");
    project.writeFile("source", "1");
    project.writeManifest(
        "build stamp: sh ../source\n  c = touch stamp; mkdir -p ../dist; %s\n".formatted(command));
    project.buildTargets();
    project.writeFile("source", "2");

    project
        .runNinja("--exclude", project.directory().resolve("dist"))
        .expectExitCode(expectedExitCode);

    assertThat(project.directory().resolve("dist/app")).hasContent(expectedContent);
  }

  @ParameterizedTest
  @CsvSource({
    "cat ../dist/app; cp ../source ../dist/app, 2",
    "cat ../source >> ../dist/app, 12",
    "test -e ../dist/app; cat ../source > ../dist/app, 2"
  })
  void buildAfterAConflictDoesNotSucceedWithAStaleFile(String command, String expectedContent)
      throws IOException {
    project.runScript("rm -rf .git");
    project.writeFile("source", "1");
    project.writeManifest(
        "build stamp: sh ../source\n  c = touch stamp; mkdir -p ../dist; %s\n".formatted(command));
    project.buildTargets();
    project.writeFile("source", "2");
    Path output = project.directory().resolve("dist/app");
    var _ = project.runNinja("--exclude", output);

    var result = project.runNinja("--exclude", output);

    if (result.exitCode() == 0) {
      assertThat(output).as("output after exit code 0").hasContent(expectedContent);
    } else {
      assertThat(result.stderr()).contains(output.toString());
    }
  }

  @Test
  void installReplacesTheNewerFileOfAnotherBuildDirectory() throws IOException {
    project.writeFile("app", "release");
    Path installed = project.writeFile("dist/app", "first");
    project.runScript("touch -d @1 dist/app && touch -d @100 app");
    project.writeManifest("build install: sh ../app\n  c = cp -p ../app ../dist/app\n");
    project.buildTargets();
    Files.writeString(installed, "debug");

    project.buildTargets();

    assertThat(installed).hasContent("release");
  }

  @Test
  void skippedEdgeDoesNotAdoptAnOverwriteOfItsOutput() throws IOException {
    String input = "release\n";
    for (String overwrite : List.of("", "echo debug > config;", "")) {
      input += "comment\n";
      project.writeFile("input", input);
      project.writeManifest(
          """
        build header: sh ../input
          c = head -n 1 ../input > header
        build config: sh header
          c = cp header config
        build report: sh config
          c = %s touch report
        """
              .formatted(overwrite));
      project.buildTargets();
    }

    assertThat(project.resolveOutput("config")).hasContent("release");
  }

  @Test
  void variablesThatPrintAlikeAreDistinguished() throws IOException {
    project.writeManifest("build arch: sh\n  c = printenv ARCH > arch\n");
    project.buildTargets("--env", "ARCH=arm, MODE=release");

    project.buildTargets("--env", "ARCH=arm", "--env", "MODE=release");

    assertThat(project.resolveOutput("arch")).hasContent("arm");
  }

  @Test
  void nestedMakeSeesAFileThatWasAddedDuringTheBuild() throws IOException {
    NinjaProject.assumeInstalled("make");
    project.writeFile("parts/1", "first ");
    project.writeFile("Makefile", "all: $(sort $(wildcard ../parts/*))\n\tcat $^ > $@\n");
    project.writeManifest("build always: phony\nbuild all: sh always\n  c = make -f ../Makefile\n");
    TestRun run = project.submitPaused();
    project.writeFile("parts/2", "second");
    project.resumeAndAttach(run);

    project.buildTargets();

    assertThat(project.resolveOutput("all")).hasContent("first second");
  }

  @Test
  void ninjaRebuildsAnOutputThatAnotherCommandHasWritten() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    String manifest = "builddir = logs\nbuild mode: sh\n  c = echo %s > mode\n";
    project.writeManifest(manifest.formatted("release"));
    project.runScript("ninja -C build");
    project.writeManifest(manifest.formatted("debug"));
    project.buildTargets();
    project.writeManifest(manifest.formatted("release"));

    project.runScript("ninja -C build");

    assertThat(project.resolveOutput("mode")).hasContent("release");
  }

  @Test
  void restartExecutesAStaleReaderOfAChangedHostFile() throws IOException {
    Path header = writeHostReader();
    TestRun run = project.runUntilTask("last");
    Files.writeString(header, "new");

    run.restartThroughApi("first");
    project.resumeAndAttach(run);

    assertThat(project.resolveOutput("last")).hasContent("new");
  }

  @Test
  void adoptedRunThatHasReadAnOldHostFileIsNotTheResult() throws Exception {
    Path header = writeHostReader();
    TestRun run;
    try (var loader = new BuildLoader(project.getBuildDirectory(), "build.ninja", _ -> {})) {
      NinjaBuild build =
          loader.loadForNewRun(NinjaProject.createBuildOptions(List.of())).orElseThrow();
      var options = new SubmitOptions(true, OnFailure.STOP, null);
      PlannedRun plan = build.planRun(Optional::empty).orElseThrow();
      run = new TestRun(cluster, build.submitRun(cluster.getClient(), plan, options).run());
    }
    run.runJson("break", "last", "--once");
    run.resumeThroughApi();
    run.waitUntilFrozen();
    Files.writeString(header, "new");

    Path log = cluster.createDirectory("log").resolve("stderr");
    Process command =
        cluster
            .getCli()
            .createProcessBuilder("ninja", "-C", project.getBuildDirectory(), "--paused")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(log.toFile())
            .start();
    try {
      Polling.waitUntil(
          "the adoption", () -> Files.readString(log).contains("Continuing with run " + run.id()));
      run.resumeThroughApi();
      assertThat(command.waitFor(Polling.TIMEOUT)).isTrue();
      assertThat(command.exitValue()).isZero();
    } finally {
      command.destroyForcibly();
    }

    assertThat(project.resolveOutput("last")).hasContent("new");
  }

  @Test
  void mergedManifestDoesNotHideAChangedHostFile() throws Exception {
    Path header = writeHostReader();
    Path manifest = project.resolveOutput("build.ninja");
    var failure = "build failure: sh last\n  c = false\n";
    Files.writeString(manifest, failure, StandardOpenOption.APPEND);
    CompletableFuture<Set<String>> build =
        CompletableFuture.supplyAsync(() -> project.buildTargets("--on-failure", "freeze"));
    TestRun run = project.waitForFrozenRun();
    Files.writeString(header, "new");
    Files.writeString(
        manifest,
        Files.readString(manifest).replace(failure, "build added: sh\n  c = touch added\n"));

    run.runJson("restart", "failure", "--source", manifest + "=" + manifest);
    Polling.waitUntil("the merge", () -> run.listTasks().containsKey("added"));
    run.resumeThroughApi();
    build.get(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    assertThat(project.resolveOutput("last")).hasContent("new");
  }

  @Test
  void workersDecideWhereTheirHostFileDiffersFromThatOfTheClient() throws IOException {
    Path header = writeHostReader();
    Path sdk = header.resolveSibling("");
    Path workerSdk = cluster.createDirectory("worker-sdk");
    Path workerHeader = Files.writeString(workerSdk.resolve("header"), "worker");
    // Only the nodes, which "local start" starts, get the mount.
    String script =
        "case \" $* \" in *' local start '*) mount --bind %s %s || exit;; esac; exec \"$@\""
            .formatted(workerSdk, sdk);
    try (TestCluster otherCluster =
        new TestCluster("--coordinators", 1, "--workers", 2)
            .withWrapper("unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh")) {
      NinjaProject other = new NinjaProject(otherCluster.start(), project.directory());
      other.buildTargets();
      assertThat(other.resolveOutput("last")).hasContent("worker");
      assertThat(other.runNinja().expectSuccess().parseJson().has("run")).isFalse();

      Files.writeString(workerHeader, "updated");
      other.buildTargets();
      assertThat(other.resolveOutput("last")).hasContent("updated");

      other.buildTargets("--source-directory", project.directory(), "--source-directory", sdk);
      assertThat(other.resolveOutput("last")).hasContent("old");
    }
  }

  private Path writeHostReader() throws IOException {
    Path header = Files.writeString(cluster.createDirectory("sdk").resolve("header"), "old");
    project.writeManifest(
        """
        build first: sh
          c = touch first
        build reader: sh first
          c = cp %s reader
        build last: sh reader
          c = cp reader last
        """
            .formatted(header));
    return header;
  }

  private void buildVariants() throws IOException {
    project.writeFile("first.config", "1");
    project.writeFile("second.config", "2");
    project.writeFile("main", "a");
    project.writeManifest(VARIANTS);
    project.buildTargets();
    assertThat(project.buildTargets()).isEmpty();
  }
}
