package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

  @Test
  void refusesToReplaceADirectoryWhoseEntriesAreUnknown() throws IOException {
    var mountPoints =
        new MountPoints(stateDirectory, _ -> false, directory -> !directory.equals(hostDirectory));

    assertThatIOException()
        .isThrownBy(() -> prepareSkeleton(mountPoints))
        .withMessageContaining("may not list " + hostDirectory);
  }

  @Test
  void sandboxHasATargetBelowADanglingLinkAndAnEntryWhoseNameIsNotUtf8() throws Exception {
    String script = "cd \"$0\"; echo text > \"$(printf 'j\\366rg+ %%41')\"";
    assertThat(new ProcessBuilder("sh", "-c", script, hostDirectory.toString()).start().waitFor())
        .isZero();
    try (var fixture = new LauncherFixture(stateDirectory, LauncherKind.NAMESPACES_SIGNAL)) {
      assertThat(runBelowDanglingLink(fixture, "cat ../../j*")).isEqualTo("text\n");
    }
  }

  @Test
  void directoriesThatAnotherProgramRemovesFailNoSetup() throws Exception {
    try (var fixture = new LauncherFixture(stateDirectory, LauncherKind.NAMESPACES_SIGNAL)) {
      Process remover =
          new ProcessBuilder(
                  "python3",
                  "-c",
                  "import os\nwhile True:\n  for action in os.mkdir, os.rmdir:\n    for name in 'abc': action(name)")
              .directory(hostDirectory.toFile())
              .start();
      try {
        for (int index = 0; index < 50; index++) {
          assertThat(runBelowDanglingLink(fixture, "echo done")).isEqualTo("done\n");
        }
      } finally {
        remover.destroyForcibly().waitFor();
      }
    }
  }

  /** The link makes even root use a skeleton. Returns the output of {@code command}. */
  private String runBelowDanglingLink(LauncherFixture fixture, String command) throws Exception {
    assumeTrue(fixture.supportsOverlays(), "overlay mounts are not permitted");
    Path link = hostDirectory.toRealPath().resolve("home");
    Files.deleteIfExists(link);
    Path target = Files.createSymbolicLink(link, Path.of("/nonexistent/home")).resolve("project");
    var overlay =
        new OverlayMount(
            List.of(fixture.createDirectory()),
            fixture.createDirectory(),
            fixture.createDirectory(),
            target);
    return fixture
        .launchTask(command, List.of(), List.of(overlay), Optional.of(target))
        .waitForOutput();
  }

  private Path prepareSkeleton(MountPoints mountPoints) throws IOException {
    return mountPoints
        .prepareTargets(Set.of(hostDirectory.resolve("project")))
        .iterator()
        .next()
        .hostDirectory();
  }
}
