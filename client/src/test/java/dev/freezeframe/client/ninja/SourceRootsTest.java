package dev.freezeframe.client.ninja;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which directories a build uploads. */
class SourceRootsTest {
  @TempDir Path directory;

  @Test
  void widensTheGeneratorsSourceDirectoryToItsInputsButNotToSystemFiles() throws IOException {
    assertThat(selectRoots("project/cmake", "project/lib", "/usr/lib"))
        .containsExactly("build", "project");
  }

  @Test
  void takesTheGitWorkTreeAndNothingBesideIt() throws IOException {
    createDirectory("project/.git");
    assertThat(selectRoots("project/cmake", "toolchain/lib")).containsExactly("build", "project");
  }

  private List<String> selectRoots(String sourceDirectory, String... inputDirectories)
      throws IOException {
    Path build = createDirectory("build");
    Files.writeString(
        build.resolve("CMakeCache.txt"),
        "CMAKE_HOME_DIRECTORY:INTERNAL=" + createDirectory(sourceDirectory));
    StringBuilder manifest = new StringBuilder("rule r\n  command = true\nbuild out: r");
    for (String inputDirectory : inputDirectories) {
      manifest.append(' ').append(createDirectory(inputDirectory).resolve("input"));
    }
    Files.writeString(build.resolve("build.ninja"), manifest);
    return SourceRoots.selectRoots(BuildGraph.loadGraph(build, "build.ninja"), List.of()).stream()
        .map(directory.toRealPath()::relativize)
        .map(Path::toString)
        .toList();
  }

  private Path createDirectory(String path) throws IOException {
    return Files.createDirectories(directory.resolve(path)).toRealPath();
  }
}
