package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose data directory is in {@code hostDirectory}, below a private directory. */
@ParameterizedClass
@ValueSource(strings = {"/tmp", "/dev/shm"})
class HostIsolationTest {
  private static final String WAIT_FOR_GATE =
      "until [ -e finish ]; do echo >>heartbeat; sleep 0.01; done; ";

  @Parameter Path privateDirectory;
  private Path hostDirectory;
  private LauncherFixture fixture;

  @BeforeEach
  void startLauncher() throws IOException {
    hostDirectory = Files.createTempDirectory(privateDirectory, "ff-test-");
    fixture = new LauncherFixture(hostDirectory, LauncherKind.NAMESPACES_SIGNAL);
    assumeTrue(fixture.supportsOverlays(), "overlay mounts are not permitted");
    sharePaths("");
  }

  @AfterEach
  void stopLauncher() throws IOException {
    if (fixture != null) {
      fixture.close();
    }
    LocalFiles.deleteRecursively(hostDirectory);
  }

  @Test
  void tasksSeeNeitherTheHostsTemporaryFilesNorEachOthers() throws Exception {
    String command =
        "ls %1$s; mkdir %2$s; echo %%s >%2$s/file; %3$s cat %2$s/file"
            .formatted(privateDirectory, hostDirectory, WAIT_FOR_GATE);
    TestTask first = fixture.launchTask(command.formatted("first"));
    first.waitForHeartbeat();
    sharePaths("");
    TestTask second = fixture.launchTask(command.formatted("second"));
    second.waitForHeartbeat();

    assertThat(finishTask(first)).isEqualTo("first\n");
    assertThat(finishTask(second)).isEqualTo("second\n");
    assertThat(hostDirectory.resolve("file")).doesNotExist();
  }

  @Test
  void sharesOnlyTheListedFilesAndDirectories(@TempDir Path otherDirectory) throws Exception {
    Files.writeString(hostDirectory.resolve("file"), "shared\n");
    Files.createFile(hostDirectory.resolve("unlisted"));
    Path link =
        Files.createSymbolicLink(
            otherDirectory.resolve("link"), Files.createDirectory(hostDirectory.resolve("linked")));
    sharePaths("", hostDirectory + "/file", hostDirectory + "/new/", link.toString());

    assertThat(runInHostDirectory("ls; cp file new; touch other")).isEqualTo("file\nlinked\nnew\n");
    assertThat(hostDirectory.resolve("new/file")).hasContent("shared");
    assertThat(hostDirectory.resolve("other")).doesNotExist();
  }

  @Test
  void sharedDirectoryKeepsTheWorkersFilesHidden() throws Exception {
    for (Path shared : List.of(hostDirectory, privateDirectory, Path.of("/"))) {
      sharePaths("", shared.toString());

      assertThat(runInHostDirectory("ls -A data*; touch file")).isEmpty();
      Files.delete(hostDirectory.resolve("file"));
    }
  }

  @Test
  void sharesAToolchainOnTheSearchPath() throws Exception {
    Path programDirectory = Files.createDirectories(hostDirectory.resolve("sdk/bin"));
    sharePaths(privateDirectory + "/missing/bin:" + programDirectory);

    assertThat(runInHostDirectory("ls sdk")).isEqualTo("bin\n");
  }

  @Test
  void sharesAToolchainToWhichALinkOnTheSearchPathLeads(@TempDir Path otherDirectory)
      throws Exception {
    Files.createDirectories(hostDirectory.resolve("sdk/bin"));
    Path link =
        Files.createSymbolicLink(otherDirectory.resolve("sdk"), hostDirectory.resolve("sdk"));
    sharePaths(link + "/bin");

    assertThat(fixture.launchTask("ls " + link + "/").waitForOutput()).isEqualTo("bin\n");
  }

  @Test
  void sharedLinkLeadsIntoTheOverlay(@TempDir Path otherDirectory) throws Exception {
    Path target = Files.createDirectory(otherDirectory.toRealPath().resolve("project"));
    Files.writeString(target.resolve("file"), "edited");
    Path link = Files.createSymbolicLink(hostDirectory.resolve("link"), otherDirectory);
    sharePaths("", link.toString());

    assertThat(launchWithOverlay(target, "cat " + link + "/project/file").waitForOutput())
        .isEqualTo("submitted");
  }

  @Test
  void refusesAHostPathThatItCannotShare() {
    for (String path : List.of(hostDirectory + "/missing", "/tmp/.freezeframe/work/")) {
      assertThatIOException().isThrownBy(() -> sharePaths("", path)).withMessageContaining(path);
    }
  }

  @Test
  void overlayInAPrivateDirectorySurvivesTheDeletionOfTheHostsDirectory() throws Exception {
    Path target = Files.createDirectory(hostDirectory.resolve("project"));
    TestTask task = launchWithOverlay(target, WAIT_FOR_GATE + "cat " + target + "/file");
    task.waitForHeartbeat();

    Files.delete(target);

    assertThat(finishTask(task)).isEqualTo("submitted");
  }

  @Test
  void stoppedTaskNeverContinuesWithoutItsOverlay(@TempDir Path otherDirectory) throws Exception {
    Path target = Files.createDirectory(otherDirectory.toRealPath().resolve("project"));
    TestTask task = launchWithOverlay(target, HEARTBEAT_LOOP);
    task.waitForHeartbeat();
    task.stopSandbox();

    Files.delete(target);
    Files.createDirectory(target);

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.HostPathChanged(target.toString()));
  }

  @Test
  void taskDoesNotSucceedAfterAChangeAtItsEnd(@TempDir Path otherDirectory) throws Exception {
    Path parent = otherDirectory.toRealPath().resolve("parent");

    TestTask task =
        launchWithOverlay(parent.resolve("project"), "exec mv %1$s %1$s.old".formatted(parent));

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.HostPathChanged(parent.toString()));
  }

  @Test
  void replacedSharedDirectoryEndsTheTask() throws Exception {
    Path shared = hostDirectory.resolve("cache");
    sharePaths("", shared + "/");
    TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
    task.waitForHeartbeat();

    Files.delete(shared);

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.HostPathChanged(shared.toString()));
  }

  private void sharePaths(String searchPath, String... hostPaths) throws IOException {
    fixture.temporaryDirectories =
        TemporaryDirectories.create(
            fixture.createDirectory(), List.of(hostPaths), searchPath, List.of());
  }

  private String runInHostDirectory(String command) throws Exception {
    return fixture.launchTask("cd " + hostDirectory + " && " + command).waitForOutput();
  }

  private TestTask launchWithOverlay(Path target, String command) throws IOException {
    Path layer = fixture.createDirectory();
    Files.writeString(layer.resolve("file"), "submitted");
    var overlay =
        new OverlayMount(
            List.of(layer), fixture.createDirectory(), fixture.createDirectory(), target);
    return fixture.launchTask(command, List.of(), List.of(overlay), Optional.empty());
  }

  private static String finishTask(TestTask task) throws Exception {
    Files.createFile(task.directory().resolve("finish"));
    return task.waitForOutput();
  }
}
