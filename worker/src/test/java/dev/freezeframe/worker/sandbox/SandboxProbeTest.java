package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A launcher gives up a feature only if the machine refuses it. Each test restricts a JVM in user
 * and mount namespaces of its own.
 */
class SandboxProbeTest {
  private static final String NAMESPACE_LIMIT_FILE = "/proc/sys/user/max_mnt_namespaces";
  private static final String EXECUTE_JVM = "exec \"$@\"";

  @TempDir private Path directory;

  /** Prints the capabilities of a launcher in the directory {@code data}, or its error. */
  static final class ProbeMain {
    public static void main(String[] arguments) {
      var options =
          new LauncherOptions(
              Path.of("data").toAbsolutePath(), List::of, Optional.empty(), SandboxMode.AUTO);
      try (SandboxLauncher launcher = LinuxSandboxLauncher.create(options)) {
        launcher.probeOverlays();
        System.out.println(launcher.getCapabilities());
      } catch (IOException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  @BeforeAll
  static void assumeRestrictionsArePermitted(@TempDir Path directory) throws Exception {
    String output =
        runProbe(
            directory,
            "mount -t tmpfs tmpfs data",
            "echo 100 >" + NAMESPACE_LIMIT_FILE,
            EXECUTE_JVM);
    assumeTrue(output.contains("overlays=true"), output);
  }

  @Test
  void runsWithoutNamespacesIfTheyAreNotPermitted() throws Exception {
    assertThat(runProbe(directory, "exec setpriv --bounding-set=-sys_admin \"$@\""))
        .contains("namespaces=false, overlays=false");
  }

  @Test
  void runsWithoutNamespacesIfTheirLimitIsZero() throws Exception {
    assertThat(runProbe(directory, "echo 0 >" + NAMESPACE_LIMIT_FILE, EXECUTE_JVM))
        .contains("namespaces=false, overlays=false");
  }

  @Test
  void refusesToStartIfTheNamespaceLimitIsUsedUp() throws Exception {
    // The test's own mount namespace counts toward the limit.
    assertThat(runProbe(directory, "echo 1 >" + NAMESPACE_LIMIT_FILE, EXECUTE_JVM))
        .contains("cannot determine whether this machine permits namespaces: cannot create mount");
  }

  @Test
  void runsWithoutOverlaysIfTheFileSystemCannotBeAnUpperLayer() throws Exception {
    assertThat(
            runProbe(
                directory,
                "mount -t tmpfs tmpfs data",
                "mkdir data/lower data/upper data/work",
                "mount -t overlay -o lowerdir=data/lower,upperdir=data/upper,workdir=data/work overlay data",
                EXECUTE_JVM))
        .contains("namespaces=true, overlays=false");
  }

  /** The counts fail the probe's directories, the overlay's work directory, and the mount. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6, 7})
  void refusesToStartIfTheDiskFillsDuringTheOverlayProbe(int inodeCount) throws Exception {
    assertThat(
            runProbe(
                directory,
                "mount -t tmpfs -o nr_inodes=" + inodeCount + " tmpfs data",
                EXECUTE_JVM))
        .contains("cannot determine whether this machine permits overlay mounts");
  }

  /** Runs shell commands, the last of which executes the JVM, and returns their output. */
  private static String runProbe(Path directory, String... commands) throws Exception {
    Files.createDirectory(directory.resolve("data"));
    Path outputFile = directory.resolve("output");
    List<String> commandPrefix =
        List.of(
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            String.join(" && ", commands),
            "sh");
    Process process =
        LauncherFixture.createJvmBuilder(commandPrefix, ProbeMain.class)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    process.waitFor(3, TimeUnit.MINUTES);
    process.destroyForcibly().waitFor();
    return Files.readString(outputFile);
  }
}
