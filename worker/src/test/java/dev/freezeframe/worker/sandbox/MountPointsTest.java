package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountPointsTest {
  @TempDir Path stateDirectory;
  @TempDir Path hostDirectory;

  @Test
  void skeletonFollowsTheDirectoryAndLeavesThatOfRunningTasksUnchanged() throws IOException {
    MountPoints mountPoints = new MountPoints(stateDirectory, _ -> false);
    Path link = Files.createSymbolicLink(hostDirectory.resolve("sdk"), Path.of("sdk-1"));
    Path removed = Files.createDirectory(hostDirectory.resolve("sdk-1"));
    Path first = prepareSkeleton(mountPoints);
    assertThat(prepareSkeleton(mountPoints)).isEqualTo(first);

    Files.delete(link);
    Files.delete(removed);
    Files.createSymbolicLink(link, Path.of("sdk-2"));
    Path second = prepareSkeleton(mountPoints);

    assertThat(Files.readSymbolicLink(second.resolve("sdk"))).hasToString("sdk-2");
    assertThat(LocalFiles.listChildren(second))
        .containsExactlyInAnyOrder(second.resolve("sdk"), second.resolve("project"));
    assertThat(Files.readSymbolicLink(first.resolve("sdk"))).hasToString("sdk-1");
  }

  @Test
  void startDeletesEarlierSkeletons() throws IOException {
    prepareSkeleton(new MountPoints(stateDirectory, _ -> false));

    var _ = new MountPoints(stateDirectory, _ -> false);

    assertThat(stateDirectory).isEmptyDirectory();
  }

  private Path prepareSkeleton(MountPoints mountPoints) throws IOException {
    return mountPoints
        .prepareTargets(Set.of(hostDirectory.resolve("project")))
        .iterator()
        .next()
        .hostDirectory();
  }
}
