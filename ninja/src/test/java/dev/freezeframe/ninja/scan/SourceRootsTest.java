package dev.freezeframe.ninja.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.ninja.manifest.BuildGraph;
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
  void addsTheDirectoriesOfNearbyInputsButNeitherTheirParentNorSystemFiles() throws IOException {
    assertThat(selectRoots("project/cmake", "project/lib", "tools/bin", "/usr/lib"))
        .containsExactly("build", "project/cmake", "project/lib", "tools/bin");
  }

  @Test
  void takesAVirtualEnvironmentWhole() throws IOException {
    Files.createFile(createDirectory("venv").resolve("pyvenv.cfg"));
    assertThat(selectRoots("project", "venv/bin")).containsExactly("build", "project", "venv");
  }

  @Test
  void takesOnlyTheNamedFileFromADirectoryAboveTheProject() throws IOException {
    Path unrelated = createDirectory("unrelated");
    Path notes = Files.createFile(unrelated.resolveSibling("notes"));
    Files.createFile(directory.resolve("input"));

    assertThat(selectRoots("project", ".")).containsExactly("build", "input", "project");
    assertThat(loadRoots().roots()).containsExactly(directory.toRealPath());
    assertThat(loadRoots().listUnrelatedPaths()).containsExactlyInAnyOrder(unrelated, notes);
  }

  @Test
  void handwrittenManifestGetsItsHeadersAndOutputDirectories() throws IOException {
    for (String name : List.of("bin", "include", "src", "unrelated")) {
      createDirectory(name);
    }
    Files.createFile(directory.resolve("main.c"));
    Files.createFile(directory.resolve("main.h"));
    Files.writeString(
        createDirectory("build").resolve("build.ninja"),
        "rule r\n  command = cc -I.. -I../include $in\nbuild ../bin/app: r ../main.c ../src/a.c\n");

    assertThat(listUploadedPaths())
        .containsExactly("bin", "build", "include", "main.c", "main.h", "src");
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
    return listUploadedPaths();
  }

  private SourceRoots loadRoots() throws IOException {
    return SourceRoots.selectRoots(
        BuildGraph.loadGraph(createDirectory("build"), "build.ninja"), List.of());
  }

  private List<String> listUploadedPaths() throws IOException {
    return loadRoots().uploadedPaths().stream()
        .map(directory.toRealPath()::relativize)
        .map(Path::toString)
        .toList();
  }

  private Path createDirectory(String path) throws IOException {
    return Files.createDirectories(directory.resolve(path)).toRealPath();
  }
}
