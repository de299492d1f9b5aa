package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of the layers that a worker keeps between Ninja builds reaches no task. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class DamagedLayerIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  /** With {@code changesSources}, the damaged layer is the base of the second build's. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void nextBuildReadsTheSubmittedFile(boolean deletesFile, boolean changesSources)
      throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    String name = project.directory().getFileName() + ".part";
    project.writeFile(name, "right");
    project.writeManifest(
        """
        build first: sh ../%1$s
          c = sleep 1
        build second: sh ../%1$s
          c = sleep 1
        build joined: sh
          c = cat ../*.part > joined || true
        """
            .formatted(name));
    project.buildTargets("first", "second");
    for (Path copy : findLayerFiles(name)) {
      FileTime modifiedTime = Files.getLastModifiedTime(copy);
      if (deletesFile) {
        Files.delete(copy);
      } else {
        Files.setLastModifiedTime(Files.writeString(copy, "wrong"), modifiedTime);
      }
    }
    if (changesSources) {
      project.writeFile("unrelated", "");
    }

    project.buildTargets("joined");

    assertThat(project.resolveOutput("joined")).hasContent("right");
  }

  private static List<Path> findLayerFiles(String name) {
    String paths =
        CommandRunner.forProgram("find")
            .run(cluster.getDirectory(), "-ignore_readdir_race", "-path", "*/layers/*/" + name)
            .stdout();
    assertThat(paths).isNotEmpty();
    return paths.lines().map(Path::of).toList();
  }
}
