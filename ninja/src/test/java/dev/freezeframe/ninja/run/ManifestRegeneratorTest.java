package dev.freezeframe.ninja.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.StateDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestRegeneratorTest {
  @Test
  void regeneratesAgainIfAnInputWasEditedWhileTheGeneratorRan(@TempDir Path root) throws Exception {
    expectSecondRegeneration(createProject(root, "cp ../settings copy; echo edited > ../settings"));
  }

  @Test
  void regeneratesAgainAfterAnEditInTheBuildDirectory(@TempDir Path root) throws Exception {
    expectSecondRegeneration(createProject(root, "cp cache copy; echo edited > cache"));
  }

  @Test
  void regeneratesAgainAfterAnEditOfANewlyListedInput(@TempDir Path root) throws Exception {
    Files.writeString(root.resolve("module"), "original");

    expectSecondRegeneration(
        createProject(
            root,
            "cp ../module copy; sleep 0.05; echo edited > ../module;"
                + " sed -i '/^build/s,settings,module,' build.ninja"));
  }

  @Test
  void regeneratesOnlyOnceMoreIfTheGeneratorWritesItsOwnInput(@TempDir Path root) throws Exception {
    Path buildDirectory = createProject(root, "echo entry > cache");

    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @Test
  void regeneratesAgainAfterEditsDuringTwoConsecutiveGenerations(@TempDir Path root)
      throws Exception {
    Path buildDirectory =
        createProject(
            root,
            "cp cache copy; grep -q second cache || { grep -q first cache && echo second > cache || echo first > cache; }");

    for (int count = 0; count < 3; count++) {
      assertThat(regenerateManifest(buildDirectory)).isTrue();
    }

    assertThat(buildDirectory.resolve("copy")).hasContent("second");
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ln -sfn second linked", "mv first old && mv second first"})
  void regeneratesIfADirectoryOfAnInputIsReplaced(String change, @TempDir Path directory)
      throws Exception {
    Path root = directory.toRealPath();
    runScript(root, "mkdir first second; echo 1 > first/f; echo 2 > second/f; ln -s first linked");
    runScript(root, "touch -d @1 first/f second/f");
    Path buildDirectory =
        createManifest(root, "build build.ninja: run ../linked/f\n  c = touch build.ninja");
    // The inputs must not have changed since the manifest was written, whatever the clock's
    // resolution.
    Files.setLastModifiedTime(
        buildDirectory.resolve("build.ninja"), FileTime.from(Instant.now().plusSeconds(60)));
    assertThat(regenerateManifest(buildDirectory)).isFalse();

    runScript(root, change);

    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rm build.d", "echo malformed > build.d", "rm config.h"})
  void regeneratesWithoutItsDepfileOrAFurtherOutput(String change, @TempDir Path root)
      throws Exception {
    String command = "touch config.h build.ninja; echo build.ninja: > build.d";
    Path buildDirectory =
        createManifest(
            root, "build build.ninja config.h: run\n  depfile = build.d\n  c = " + command);
    runScript(buildDirectory, command);
    assertThat(regenerateManifest(buildDirectory)).isFalse();

    runScript(buildDirectory, change);

    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @Test
  void regeneratesAfterAGeneratorHasFailedWithANewManifest(@TempDir Path root) throws Exception {
    Path buildDirectory = createProject(root, "touch build.ninja; test -e ../repaired || exit 1");
    assertThatThrownBy(() -> regenerateManifest(buildDirectory)).hasMessageContaining("code 1");
    Files.createFile(root.resolve("repaired"));

    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @Test
  void olderInputReachesTheManifestThroughAnIntermediateEdge(@TempDir Path root) throws Exception {
    Path buildDirectory =
        createManifest(
            root,
            """
            build alias: phony ../settings
            build expanded: run alias
              c = cp ../settings expanded
            build build.ninja: run expanded
              c = cp expanded copy; touch build.ninja""");
    runScript(root, "echo old > settings; touch -d @1 settings build/build.ninja");
    assertThat(regenerateManifest(buildDirectory)).isTrue();
    runScript(root, "echo new > settings; touch -d @1 settings");

    assertThat(regenerateManifest(buildDirectory)).isTrue();

    assertThat(buildDirectory.resolve("copy")).hasContent("new");
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesTheDeadOutputsOfAMesonBuildOnly(boolean isMeson, @TempDir Path root)
      throws Exception {
    String generator = "build build.ninja: run\n  c = touch build.ninja\n";
    Path buildDirectory = createManifest(root, generator + "build dead.h source.h live.h: run");
    runScript(buildDirectory, "touch dead.h source.h live.h; touch -d @1 build.ninja");
    if (isMeson) {
      runScript(buildDirectory, "mkdir meson-info; echo [] > meson-info/intro-tests.json");
    }
    assertThat(regenerateManifest(buildDirectory)).isFalse();
    createManifest(root, generator + "build live.h: run source.h");

    assertThat(regenerateManifest(buildDirectory)).isEqualTo(isMeson);

    assertThat(Files.exists(buildDirectory.resolve("dead.h"))).isEqualTo(!isMeson);
    assertThat(buildDirectory.resolve("source.h")).exists();
    assertThat(buildDirectory.resolve("live.h")).exists();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @Test
  void changedCommandRebuildsTheGeneratorOnce(@TempDir Path root) throws Exception {
    Path buildDirectory =
        createManifest(
            root,
            """
            include flags.ninja
            build tool: run
              c = echo $flags > tool
            build build.ninja: run tool
              c = cp tool copy; touch build.ninja""");
    runScript(
        buildDirectory,
        "echo flags = old > flags.ninja; echo unknown > tool; touch -d @1 tool build.ninja");
    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(buildDirectory.resolve("copy")).hasContent("old");
    runScript(buildDirectory, "echo flags = new > flags.ninja");

    assertThat(regenerateManifest(buildDirectory)).isTrue();

    assertThat(buildDirectory.resolve("copy")).hasContent("new");
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  @Test
  void includeBehindAPhonyManifestIsRegeneratedOnce(@TempDir Path root) throws Exception {
    Path buildDirectory =
        createManifest(
            root,
            """
            include part.ninja
            build part.ninja: run ../part.in
              c = cp ../part.in part.ninja
              generator = 1
            build build.ninja: phony part.ninja""");
    runScript(root, "echo a = 1 > part.in; touch -d @1 part.in; cp part.in build/part.ninja");
    assertThat(regenerateManifest(buildDirectory)).isFalse();
    runScript(root, "echo a = 2 > part.in; touch -d @1 part.in");

    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  /** Returns the build directory. The rule {@code run} has its command in {@code c}. */
  private static Path createManifest(Path root, String edges) throws IOException {
    Path buildDirectory = Files.createDirectories(root.resolve("build")).toRealPath();
    Files.writeString(
        buildDirectory.resolve("build.ninja"), "rule run\n  command = $c\n" + edges + "\n");
    return buildDirectory;
  }

  private static void runScript(Path directory, String script) throws Exception {
    Process shell = new ProcessBuilder("sh", "-ec", script).directory(directory.toFile()).start();
    assertThat(shell.waitFor()).as(script).isZero();
  }

  private static void expectSecondRegeneration(Path buildDirectory)
      throws IOException, InterruptedException {
    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isTrue();

    assertThat(buildDirectory.resolve("copy")).hasContent("edited");
    assertThat(regenerateManifest(buildDirectory)).isFalse();
  }

  /** Returns a build directory whose manifest is out of date. */
  private static Path createProject(Path root, String generatorCommand) throws IOException {
    Path buildDirectory = Files.createDirectory(root.resolve("build")).toRealPath();
    Files.writeString(root.resolve("settings"), "original");
    Files.writeString(buildDirectory.resolve("cache"), "");
    Path manifest =
        Files.writeString(
            buildDirectory.resolve("build.ninja"),
            """
            rule generate
              command = %s; touch build.ninja
              generator = 1
            build build.ninja: generate ../settings cache
            """
                .formatted(generatorCommand));
    Files.setLastModifiedTime(manifest, FileTime.fromMillis(1000));
    return buildDirectory;
  }

  /** Returns whether the generator has run. */
  private static boolean regenerateManifest(Path buildDirectory)
      throws IOException, InterruptedException {
    try (var stateDirectory = new StateDirectory(buildDirectory)) {
      BuildGraph graph = BuildGraph.loadGraph(buildDirectory, "build.ninja");
      return ManifestRegenerator.loadCurrentGraph(
              stateDirectory, "build.ninja", graph, /* dryRun= */ false, _ -> {})
          .hasRunCommands();
    }
  }
}
