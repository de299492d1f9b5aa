package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.FileStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The watched path is {@code link/project}, which leads to {@code home/user/project}. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class HostPathMonitorTest {
  @Parameter boolean usesInotify;
  @TempDir private Path parentDirectory;
  private Path directory;

  /** Other programs change the parent of {@code parentDirectory}, so that one stays unchanged. */
  @BeforeEach
  void createFiles() throws Exception {
    directory = Files.createDirectory(parentDirectory.toRealPath().resolve("host"));
    runScript("mkdir -p home/user/project other/project; ln -s other/../home/user link");
    FileStatus status = FileStatus.readStatus(directory);
    LauncherFixture.waitUntil(() -> status.isStableSince(Instant.now()));
  }

  @ParameterizedTest
  @CsvSource({
    "rmdir home/user/project, home/user/project",
    "rmdir home/user/project; mkdir home/user/project, home/user/project",
    "mv -T other/project home/user/project, home/user/project",
    "mv home/user home/old; mv home/old home/user, home/user",
    "mv home old; mkdir -p home/user/project, home",
    "ln -sfn other link, link"
  })
  void reportsTheChangedEntry(String script, String expectedPath) throws Exception {
    assertThat(findChange("link/project", script)).contains(directory.resolve(expectedPath));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "touch link/project/file; rm link/project/file",
        "mkdir link/sibling; mv link/sibling link/renamed; rmdir link/renamed",
        "chmod 700 home"
      })
  void ignoresOtherChanges(String script) throws Exception {
    assertThat(findChange("link/project", script)).isEmpty();
  }

  @Test
  void reportsAPathThatCannotBeResolved() throws Exception {
    runScript("ln -s cycle cycle");

    assertThat(findChange("missing", "true")).contains(directory.resolve("missing"));
    assertThat(findChange("cycle", "true")).contains(directory.resolve("cycle"));
  }

  @Test
  void looksUpACommonPathAgainAfterItsChange() throws Exception {
    try (var monitor =
        new HostPathMonitor(usesInotify, Set.of(directory.resolve("link/project")))) {
      assertThat(findChange(monitor, "link/project", "true")).isEmpty();
      assertThat(findChange(monitor, "link/project", "mv -T link old; ln -s other link"))
          .contains(directory.resolve("link"));
      assertThat(findChange(monitor, "link/project", "rmdir home/user/project")).isEmpty();
      assertThat(findChange(monitor, "link/project", "rmdir other/project"))
          .contains(directory.resolve("other/project"));
    }
  }

  private Optional<Path> findChange(String path, String script) throws Exception {
    try (var monitor = new HostPathMonitor(usesInotify, Set.of())) {
      return findChange(monitor, path, script);
    }
  }

  private Optional<Path> findChange(HostPathMonitor monitor, String path, String script)
      throws Exception {
    HostPathMonitor.Watch watch = monitor.watchPaths(List.of(directory.resolve(path)));
    runScript(script);
    var changedPath = new CompletableFuture<Optional<Path>>();
    watch.finish(changedPath::complete);
    return changedPath.join();
  }

  private void runScript(String script) throws Exception {
    Process shell = new ProcessBuilder("sh", "-ec", script).directory(directory.toFile()).start();
    assertThat(shell.waitFor()).as(script).isZero();
  }
}
