package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge that {@code ninja} would not run neither discards an edit nor repeats a patch. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaSourceEditsIT {
  private static final String PATCHED_SOURCE =
      """
      build extracted: sh ../version
        c = mkdir -p ../library && cp ../version ../library/source && touch extracted
      build patched: sh || extracted
        c = sed -i s/^/$$(cat ../prefix)-/ ../library/source && touch patched
      """;

  /** It looks up a name that is not UTF-8. */
  private static final String UNOBSERVABLE_COMMAND = "test -e $$(printf '\\377')";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void markProjectDirectory() throws IOException {
    Files.createDirectory(project.directory().resolve(".git"));
  }

  @Test
  void editIsKeptUntilItIsMovedAway() throws IOException {
    project.writeFile("undeclared", "1");
    project.writeManifest("build stamp: sh\n  c = cp ../undeclared ../generated && touch stamp\n");
    project.buildTargets();
    Path generated = project.writeFile("generated", "edited");
    project.writeFile("undeclared", "2");

    expectFileIsKept(generated);

    assertThat(generated).hasContent("edited");
    Files.delete(generated);
    project.buildTargets();
    assertThat(generated).hasContent("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--rebuild", "--env=MODE=other"})
  void optionThatRepeatsAnExtractionKeepsEditsAndAddedFiles(String option) throws IOException {
    project.writeManifest(
        """
        build extracted: sh
          c = rm -rf ../library && mkdir ../library && echo a > ../library/a && touch extracted
        build product: sh extracted
          c = cat ../library/* > product
        """);
    project.buildTargets();
    project.writeFile("library/a", "edited\n");
    project.writeFile("library/b", "added\n");

    project.expectSourcesOfNinja(option);

    assertThat(project.resolveOutput("product")).hasContent("edited\nadded");
  }

  @Test
  void firstBuildAfterNinjaKeepsAnEdit() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    project.writeManifest(
        "build stamp: sh\n  c = date +%N | tee ../edited ../unedited && touch stamp\n");
    project.runScript("ninja -C build && echo edit > edited && touch -d '1 hour' edited");
    Path edited = project.directory().resolve("edited");

    project.expectSourcesOfNinja();

    assertThat(edited).hasContent("edit");
  }

  @Test
  void changedDeclaredInputOfAnAncestorReplacesTheCopyOfAnotherBuildDirectory() throws IOException {
    project.writeFile("source", "1");
    project.writeManifest(
        """
        build object: sh ../source
          c = cp ../source object
        build app: sh object
          c = cp object app && cp app ../installed
        """);
    project.buildTargets();
    project.writeFile("source", "2");
    Path installed = project.writeFile("installed", "debug");

    project.buildTargets();

    assertThat(installed).hasContent("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderOnlyPatchDoesNotFollowANewExtraction(boolean buildsExtractionAlone) throws IOException {
    Path source = buildPatchedSource();
    project.writeFile("version", "2");
    if (buildsExtractionAlone) {
      project.buildTargets("extracted");
    }

    project.expectSourcesOfNinja();

    assertThat(source).hasContent("2");
  }

  @Test
  void changedUndeclaredInputDoesNotApplyAPatchTwice() throws IOException {
    Path source = buildPatchedSource();
    project.writeFile("prefix", "other");

    expectFileIsKept(source);

    assertThat(source).hasContent("patched-1");

    project.runScript("rm build/extracted build/patched");
    project.buildTargets();
    assertThat(source).hasContent("other-1");
  }

  @Test
  void dyndepOutputAmongTheSourcesIsNotEditable() throws IOException {
    project.writeFile("template", "ninja_dyndep_version = 1\nbuild object | ../module: dyndep\n");
    project.writeManifest(
        """
        build object.dd: sh ../template
          c = cp ../template object.dd
        build object: sh || object.dd
          c = echo compiled > ../module && touch object
          dyndep = object.dd
        """);
    project.buildTargets();
    Path module = project.writeFile("module", "of another build directory");

    project.buildTargets();

    assertThat(module).hasContent("compiled");
    Files.delete(module);
    project.buildTargets();
    assertThat(module).hasContent("compiled");
  }

  @Test
  void patchInTheBuildDirectoryFollowsAReplacementAndNoEdit() throws IOException {
    project.writeFile("version", "1");
    project.writeManifest(
        """
        build cloned: sh ../version
          c = cmp -s ../version cloned || (cp ../version source && cp ../version cloned)
        build patched: sh cloned
          c = sed -i s/^/patched-/ source && touch patched
        """);
    project.buildTargets();
    Path source = project.writeFile("build/source", "patched-1 edited");

    project.buildTargets();

    assertThat(source).hasContent("patched-1 edited");
    project.writeFile("version", "2");
    project.buildTargets();
    assertThat(source).hasContent("patched-2");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void nestedBuildAmongTheSourcesMayUpdateTheFilesOfItsConfiguration() throws IOException {
    project.writeManifest(
        """
        build configured: sh
          c = mkdir ../library && echo a > ../library/source && touch ../library/log configured
        build built: sh configured
          c = touch built && cd ../library && cp source object && echo compiled >> log
        """);
    project.buildTargets();
    project.writeFile("library/source", "edited");
    project.runScript("rm build/built");

    project.expectSourcesOfNinja();

    assertThat(project.directory().resolve("library/object")).hasContent("edited");
  }

  @Test
  void generatorFollowsAnAncestorThatHasDeletedItsFile() throws IOException {
    project.writeFile("generated/README", "");
    project.writeManifest(
        """
        build cleaned: sh ../version
          c = rm -f ../generated/*.txt && touch cleaned
        build first: sh cleaned
          c = echo first > ../generated/first.txt && touch first
        """);
    for (String version : List.of("1", "2")) {
      project.writeFile("version", version);
      project.buildTargets();
      assertThat(project.directory().resolve("generated/first.txt")).hasContent("first");
    }
  }

  @Test
  void treeThatIsExtractedInTheBuildDirectoryIsEditable() throws IOException {
    project.writeManifest(
        """
        build extracted: sh
          c = rm -rf library && mkdir library && echo a > library/source && touch extracted
        build product: sh extracted
          c = cp library/source product
        """);
    project.buildTargets();
    Path source = project.writeFile("build/library/source", "first edit");

    expectFileIsKept(source);
    assertThat(project.resolveOutput("product")).hasContent("first edit");
    Files.writeString(source, "second edit");
    assertThat(project.buildTargets()).containsExactly("product");
  }

  @Test
  void touchedInputRestoresOnlyAFileThatHasChangedBefore() throws IOException {
    project.writeFile("template", "main");
    project.writeManifest(
        "build stamp: sh ../template\n  c = cp ../template ../header && touch stamp\n");
    project.buildTargets();
    Path header = project.directory().resolve("header");
    String touchTemplate = "until [ template -nt header ]; do touch template; done";
    project.runScript(touchTemplate);
    assertThat(project.buildTargets()).isEmpty();
    project.runScript("echo feature > header && touch -d 2020-01-01 header");
    assertThat(project.buildTargets()).isEmpty();
    project.runScript("touch header; " + touchTemplate);

    project.buildTargets();

    assertThat(header).hasContent("main");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tool.c", "tool.h"})
  void touchedSourceOfAToolRestoresTheToolsFile(String source) throws IOException {
    project.writeFile("tool.c", "ma");
    project.writeFile("tool.h", "in");
    project.writeManifest(
        """
        build tool: sh ../tool.c
          c = cat ../tool.c ../tool.h > tool && echo tool: ../tool.h > tool.d
          depfile = tool.d
        build alias: phony tool
        build stamp: sh alias
          c = cp tool ../header && touch stamp
        """);
    project.buildTargets();
    Path header = project.writeFile("header", "feature");
    assertThat(project.buildTargets()).isEmpty();
    project.runScript("until [ %1$s -nt header ]; do touch %1$s; done".formatted(source));

    project.buildTargets();

    assertThat(header).hasContent("main");
  }

  @Test
  void declaredInputInTheGitDirectoryRerunsAnEdgeThatRewritesASource() throws IOException {
    project.writeFile(".git/HEAD", "1");
    Path version = project.writeFile("version", "unknown");
    project.writeManifest(
        """
        build stamp: sh ../.git/HEAD
          c = (cmp -s ../.git/HEAD ../version || cp ../.git/HEAD ../version) && touch stamp
        """);
    project.buildTargets();
    project.writeFile(".git/HEAD", "2");

    project.buildTargets();

    assertThat(version).hasContent("2");
  }

  @Test
  void editOfAnInputBehindASymbolicLinkRerunsItsFormatter() throws IOException {
    project.writeFile("real/words", "b\na\n");
    project.runScript("ln -s real link");
    project.writeManifest(
        """
        build table: sh ../link/words
          c = sort -o ../link/words ../link/words && cp ../link/words table
        """);
    project.buildTargets();
    project.writeFile("real/words", "c\nb\na\n");

    project.buildTargets();

    assertThat(project.resolveOutput("table")).hasContent("a\nb\nc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editOfADeclaredOutputStaysUntilItsInputChanges(boolean isFirstBuildLocal)
      throws IOException {
    project.writeFile("default", "1");
    project.writeManifest(
        """
        build ../config: sh ../default
          c = cp ../default ../config
        build product: sh ../config
          c = cp ../config product
        """);
    if (isFirstBuildLocal) {
      NinjaProject.assumeInstalled("ninja");
      project.runScript("ninja -C build");
    } else {
      project.buildTargets();
    }
    Path config = project.writeFile("config", "edited");
    project.runScript("touch -d '1 hour' config");

    expectFileIsKept(config);

    project.buildTargets();
    assertThat(project.resolveOutput("product")).hasContent("edited");
    assertThat(project.buildTargets()).isEmpty();
    project.writeFile("default", "2");
    project.runScript("touch config; until [ default -nt config ]; do touch default; done");
    project.buildTargets();
    assertThat(project.resolveOutput("product")).hasContent("2");
  }

  @Test
  void changedInputReplacesADeclaredOutputThatWasWrittenAfterwards() throws IOException {
    project.writeFile("default", "1");
    project.writeManifest("build ../config: sh ../default\n  c = cp ../default ../config\n");
    project.buildTargets();
    project.writeFile("default", "2");
    Path config = project.writeFile("config", "of another build directory");

    project.buildTargets();

    assertThat(config).hasContent("2");
  }

  @Test
  void otherVersionOfADatedDeclaredOutputIsKept() throws IOException {
    project.writeManifest("build ../config: sh\n  c = date +%N > ../config\n");
    project.buildTargets();
    Path config = project.writeFile("config", "of another build directory");

    expectFileIsKept(config);

    project.buildTargets();
    assertThat(config).hasContent("of another build directory");
  }

  @Test
  void unchangedDirectoryInputKeepsTheEditOfADeclaredOutput() throws IOException {
    project.writeFile("parts/first", "1");
    project.writeManifest("build ../config: sh ../parts\n  c = cat ../parts/first > ../config\n");
    project.buildTargets();
    Path config = project.writeFile("config", "edited");

    expectFileIsKept(config);

    assertThat(config).hasContent("edited");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../config", "stamp"})
  void touchedDirectoryInputRestoresAFile(String output) throws IOException {
    project.writeFile("parts/first", "main");
    project.writeManifest(
        "build %1$s: sh ../parts\n  c = cat ../parts/* > ../config && touch %1$s\n"
            .formatted(output));
    project.buildTargets();
    Path config = project.writeFile("config", "feature");
    project.runScript("until [ parts -nt config ]; do touch parts; done");

    project.buildTargets();

    assertThat(config).hasContent("main");
  }

  @Test
  void changedFileOfADirectoryInputRepeatsAllPatches() throws IOException {
    project.writeFile("patches/first", "s/a/A/");
    project.writeFile("patches/second", "s/b/B/");
    Path first = project.writeFile("first", "a");
    Path second = project.writeFile("second", "b");
    project.writeManifest(
        """
        build stamp: sh ../patches
          c = for name in first second; do sed -i -f ../patches/$$name ../$$name; done; touch stamp
        """);
    project.buildTargets();
    project.runScript(
        "rm patches/first; echo s/a/X/ > patches/first; echo -n a > first; echo -n b > second");

    project.buildTargets();

    assertThat(first).hasContent("X");
    assertThat(second).hasContent("B");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../api/client.h", "stamp"})
  void editOfAnOutputInAnInputDirectoryIsKept(String output) throws IOException {
    project.writeFile("api/client.def", "1");
    project.writeManifest(
        "build %1$s: sh ../api\n  c = cat ../api/*.def > ../api/client.h && touch %1$s\n"
            .formatted(output));
    project.buildTargets();
    project.runScript("echo edited > api/client.h");
    Path header = project.directory().resolve("api/client.h");

    expectFileIsKept(header);

    assertThat(header).hasContent("edited");
  }

  @Test
  void editOfADeclaredOutputThatNoBuildHasWrittenIsKept() throws IOException {
    project.writeFile("default", "1");
    Path config = project.writeFile("config", "1");
    project.writeManifest(
        """
        build ../config: sh ../default
          c = cmp -s ../default ../config || cp ../default ../config
          restat = 1
        """);
    project.buildTargets();
    project.writeFile("config", "edited");

    expectFileIsKept(config);

    assertThat(config).hasContent("edited");
  }

  @Test
  void otherVersionOfADeclaredOutputIsKeptAfterAListingHasChanged() throws IOException {
    project.writeFile("parts/first", "");
    project.writeManifest("build ../config: sh\n  c = ls ../parts > ../config\n");
    project.buildTargets();
    Path config = project.writeFile("config", "of another build directory");
    project.writeFile("parts/second", "");

    expectFileIsKept(config);

    expectFileIsKept(config);
  }

  @Test
  void declaredOutputOfAnotherBranchIsGeneratedAgain() throws IOException {
    Path config = writeOutputOfAnotherBranch();

    project.expectSourcesOfNinja();

    assertThat(config).hasContent("main");
  }

  private Path writeOutputOfAnotherBranch() throws IOException {
    project.writeFile("default", "main");
    project.writeManifest(
        """
        build intermediate: sh ../default
          c = cp ../default intermediate
          restat = 1
        build ../config: sh intermediate
          c = cp intermediate ../config
        """);
    project.buildTargets();
    Path config = project.writeFile("config", "feature");
    project.runScript("until [ default -nt config ]; do touch default; done");
    return config;
  }

  @Test
  void formattedEditIsStillAnEdit() throws IOException {
    project.writeFile("style", "1");
    project.writeManifest(
        """
        build extracted: sh
          c = echo original > ../source && touch extracted
        build formatted: sh extracted ../style
          c = sed -i s/raw/formatted/ ../source && touch formatted
        """);
    project.buildTargets();
    Path source = project.writeFile("source", "raw edit");
    project.writeFile("style", "2");
    project.buildTargets();

    project.expectSourcesOfNinja("--rebuild");

    assertThat(source).hasContent("formatted edit");
  }

  @Test
  void touchedInputRepeatsACopyThatComparesFirst() throws IOException {
    project.writeFile("template", "new");
    Path header = project.writeFile("header", "old");
    project.writeManifest(
        "build stamp: sh ../template\n  c = (cmp ../template ../header || cp ../template ../header) && touch stamp\n");
    project.buildTargets();
    project.runScript("echo old > header; until [ template -nt header ]; do touch template; done");

    project.buildTargets();

    assertThat(header).hasContent("new");
  }

  @Test
  void newBranchDoesNotRepeatGitApply() throws IOException {
    project.runScript(
        "git init -q && echo a > source && git add source && echo b > source && git diff > fix && git checkout source");
    project.writeManifest("build stamp: sh\n  c = git -C .. apply fix && touch stamp\n");
    project.buildTargets();
    project.runScript("git checkout -qb feature");

    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void changedHostHeaderReplacesTheCopyOfAnotherBuildDirectory() throws IOException {
    Path header = Files.writeString(cluster.createDirectory("sdk").resolve("header"), "1");
    project.writeManifest(
        """
        build app: sh
          c = cp %1$s app && cp app ../installed && echo app: %1$s > app.d
          depfile = app.d
        """
            .formatted(header));
    project.buildTargets();
    Path installed = project.writeFile("installed", "debug");
    Files.writeString(header, "2");

    project.buildTargets();

    assertThat(installed).hasContent("2");
  }

  @Test
  void editSoonAfterASlowCommandOfNinjaIsKept() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    project.writeManifest(
        "build stamp: sh\n  c = sleep 2; echo original > ../source && touch stamp\n");
    project.runScript(
        "ninja -C build && echo edit > source && touch -d @100 build/stamp && touch -d @101 source");
    Path source = project.directory().resolve("source");

    expectFileIsKept(source);

    assertThat(source).hasContent("edit");
  }

  @Test
  void firstBuildAfterNinjaDoesNotRepeatItsPatch() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    Path source = project.writeFile("source", "a");
    project.writeManifest(
        """
        build patched: sh
          c = sed -i s/^/patched-/ ../source && touch patched
        build product: sh patched
          c = cp ../source product
        """);
    project.runScript("ninja -C build");

    expectFileIsKept(source);

    project.buildTargets();
    assertThat(source).hasContent("patched-a");
    assertThat(project.resolveOutput("product")).hasContent("patched-a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp /bin/true library/app",
        "mkdir library/__pycache__; touch library/__pycache__/a.pyc"
      })
  void compiledFileOfAnotherBuildIsLeftToNinja(String command) throws IOException {
    project.writeFile("undeclared", "1");
    project.writeManifest(
        "build stamp: sh\n  c = touch stamp; cd ..; rm -rf library; mkdir library; cp undeclared library/app\n");
    project.buildTargets();
    project.runScript(command);
    project.writeFile("undeclared", "2");

    project.expectSourcesOfNinja();
  }

  @Test
  void touchedInputRestoresADeletedFile() throws IOException {
    project.writeFile("template", "content");
    project.writeManifest(
        "build stamp: sh ../template\n  c = cp ../template ../header && touch stamp\n");
    project.buildTargets();
    project.runScript("rm header; until [ template -nt build/stamp ]; do touch template; done");

    project.buildTargets();

    assertThat(project.directory().resolve("header")).hasContent("content");
  }

  @Test
  void outputThatAFailedRepetitionHasDeletedDoesNotCostAnEdit() throws IOException {
    project.writeManifest(
        "build stamp: sh\n  c = rm -f stamp; test -z \"$$FAIL\" && echo original > ../source && touch stamp\n");
    project.buildTargets();
    Path source = project.writeFile("source", "edited");
    project.expectSourcesOfNinja("--env", "FAIL=1");

    expectFileIsKept(source);

    assertThat(source).hasContent("edited");
  }

  @Test
  void unobservableExtractionKeepsAnAddedFile() throws IOException {
    project.writeManifest(
        """
        build extracted: sh
          c = %s; rm -rf ../library && mkdir ../library && touch ../library/a extracted
        """
            .formatted(UNOBSERVABLE_COMMAND));
    project.buildTargets();
    assertThat(project.buildTargets()).containsExactly("extracted");
    Path added = project.writeFile("library/b", "added");

    expectFileIsKept(added);

    assertThat(added).hasContent("added");
  }

  @Test
  void unobservablePatchIsAppliedOnce() throws IOException {
    project.writeManifest(
        """
        build cloned: sh
          c = test -e cloned || (echo a > source && touch cloned)
        build patched: sh cloned
          c = %s; sed -i s/^/patched-/ source && touch patched
        """
            .formatted(UNOBSERVABLE_COMMAND));
    project.buildTargets();

    project.expectSourcesOfNinja();

    assertThat(project.resolveOutput("source")).hasContent("patched-a");
  }

  @Test
  void changedUndeclaredInputDoesNotPatchAVendoredSourceTwice() throws IOException {
    Path source = project.writeFile("source", "a");
    project.writeFile("undeclared", "1");
    project.writeManifest(
        "build patched: sh\n  c = sed -i s/^/patched-/ ../source && cp ../undeclared patched\n");
    project.buildTargets();
    project.writeFile("undeclared", "2");

    project.expectSourcesOfNinja();

    assertThat(source).hasContent("patched-a");
  }

  @Test
  void outputThatAFailedUnobservableEdgeHasDeletedDoesNotCostAnEdit() throws IOException {
    project.writeFile("template", "original");
    project.writeManifest(
        """
        build stamp: sh ../template
          c = %s; rm -f stamp; test -z "$$FAIL" && cp ../template ../source && touch stamp
        """
            .formatted(UNOBSERVABLE_COMMAND));
    project.buildTargets();
    Path source = project.writeFile("source", "edited");
    project.expectSourcesOfNinja("--env", "FAIL=1");

    project.expectSourcesOfNinja();

    assertThat(source).hasContent("edited");
  }

  @Test
  void rerunKeepsTheTextThatAnEarlierExecutionHasMoved() throws IOException {
    Path changelog = project.writeFile("changelog", "old\n");
    Path news = project.writeFile("news", "first\n");
    project.writeManifest(
        "build stamp: sh\n  c = touch stamp; cd ..; cat news >> changelog && rm news\n");
    project.buildTargets();
    Files.writeString(news, "second\n");

    project.expectSourcesOfNinja();

    assertThat(changelog).content().startsWith("old\nfirst\n");
    assertThat(project.runScript("cat changelog news || true")).contains("second");
  }

  @Test
  void rerunKeepsTheBackupThatAnEarlierExecutionHasMade() throws IOException {
    Path header = project.writeFile("header", "handwritten");
    project.writeFile("source", "a");
    project.writeManifest(
        """
        build stamp: sh
          c = touch stamp; cd ..; test -e backup || (mv header backup; echo generated > header); $
              sed -i s/^/patched-/ source
        """);
    project.buildTargets();
    Files.writeString(header, "edited");

    project.expectSourcesOfNinja("--rebuild");

    assertThat(project.directory().resolve("backup")).hasContent("handwritten");
    assertThat(header).hasContent("edited");
  }

  @Test
  void failedRerunLeavesTheSourceThatItsEdgeHasUpdated() throws IOException {
    Path source = project.writeFile("source", "2020");
    Path year = project.writeFile("year", "2027");
    project.writeManifest(
        "build stamp: sh\n  c = y=$$(cat ../year) && sed -i s/20../$$y/ ../source && touch stamp\n");
    project.buildTargets();
    Files.delete(year);

    project.runNinja().expectExitCode(1);

    assertThat(source).hasContent("2027");
  }

  @Test
  void edgeThatExtractsOnceDoesNotPatchTwice() throws IOException {
    project.writeManifest(
        """
        build stamp: sh
          c = touch stamp; cd ..; test -e source || echo a > source; sed -i s/^/patched-/ source
        """);
    project.buildTargets();

    project.expectSourcesOfNinja("--rebuild");

    assertThat(project.directory().resolve("source")).hasContent("patched-a");
  }

  @Test
  void changedScriptPatchesOnlyTheRestoredSource() throws IOException {
    Path source = buildVendoredSource("a\nend\nb\n", "sed -i '/a/a inserted' ../source");
    project.writeFile("script", "sed -i -e '/a/a inserted' -e s/b/changed/ ../source");

    expectFileIsKept(source);

    assertThat(source).hasContent("a\ninserted\nend\nb");
    assertThat(project.resolveOutput("product")).hasContent("a\ninserted\nend\nb");
    project.writeFile("source", "a\nend\nb\n");
    Files.delete(project.resolveOutput("patched"));
    project.buildTargets();
    assertThat(project.resolveOutput("product")).hasContent("a\ninserted\nend\nchanged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sed -i '1i // header' ../source", "echo '#define A' >> ../source"})
  void rebuildRepeatsNoPatchUntilItsOutputIsDeleted(String script) throws IOException {
    Path source = buildVendoredSource("a\n", script);
    String patched = Files.readString(source);

    project.expectSourcesOfNinja("--rebuild");

    assertThat(project.buildTargets()).isEmpty();
    assertThat(source).content().isEqualTo(patched);
    Files.delete(project.resolveOutput("patched"));
    project.buildTargets();
    assertThat(Files.readAllLines(source)).hasSize(3);
  }

  @Test
  void rebuildDoesNotReverseAPatch() throws IOException {
    NinjaProject.assumeInstalled("patch");
    project.writeFile("fix", "--- source\n+++ source\n@@ -1 +1 @@\n-a\n+b\n");
    Path source = buildVendoredSource("a\n", "patch --batch ../source ../fix");

    project.expectSourcesOfNinja("--rebuild");

    assertThat(source).hasContent("b");
    assertThat(project.resolveOutput("product")).hasContent("b");
  }

  @Test
  void countersLogsAndGeneratorsChangeTheirOwnResults() throws IOException {
    project.writeFile("counter", "10\n");
    project.writeFile("log", "header\n");
    project.writeFile("template", "line\nend\n");
    project.writeFile("copy", "");
    Path source =
        buildVendoredSource(
            "version 0\n",
            """
            cd ..
            n=$(cat counter); echo $((n * 10)) > counter
            echo built >> log
            sed -i "s/version .*/version $n/" source
            cmp -s template copy || cp template copy
            """);
    project.writeFile("template", "line\nline\nend\n");
    Files.delete(project.resolveOutput("patched"));
    project.expectSourcesOfNinja();

    assertThat(source).hasContent("version 100");
    assertThat(project.directory().resolve("counter")).hasContent("1000");
    assertThat(project.directory().resolve("log")).hasContent("header\nbuilt\nbuilt");
    assertThat(project.directory().resolve("copy")).hasContent("line\nline\nend");
  }

  @Test
  void changedPatchIsNotAppliedOverItsEarlierVersion() throws IOException {
    Path source = buildVendoredSource("a\n", "sed -i s/^/first-/ ../source");
    project.writeFile("script", "sed -i s/^/second-/ ../source");

    project.expectSourcesOfNinja();

    assertThat(Files.readString(source)).isEqualTo("first-a\n");
  }

  /** The edge does not declare {@code script}. */
  private Path buildVendoredSource(String content, String script) throws IOException {
    Path source = project.writeFile("source", content);
    project.writeFile("script", script);
    project.writeManifest(
        """
        build patched: sh
          c = sh ../script && touch patched
        build product: sh patched
          c = cp ../source product
        """);
    project.buildTargets();
    return source;
  }

  private Path buildPatchedSource() throws IOException {
    project.writeFile("version", "1");
    project.writeFile("prefix", "patched");
    project.writeManifest(PATCHED_SOURCE);
    project.buildTargets();
    return project.directory().resolve("library/source");
  }

  private void expectFileIsKept(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    project.expectSourcesOfNinja();
    assertThat(file).hasBinaryContent(content);
  }
}
