package dev.freezeframe.ninja.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.StateDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    Path buildDirectory = createProject(root, "echo entry >> cache");

    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isTrue();
    assertThat(regenerateManifest(buildDirectory)).isFalse();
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
