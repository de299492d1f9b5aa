package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.WaitStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds out what a machine permits by running trivial sandboxes. */
final class SandboxProbe {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final ProcessTags tags;

  SandboxProbe(Path stateDirectory, ProcessTags tags) throws IOException {
    this.directory = Files.createDirectories(stateDirectory.resolve("probe"));
    this.tags = tags;
  }

  /** Throws an exception with the cause if {@code spawner} cannot run a command. */
  void checkSandbox(SetupSpawner spawner) throws IOException {
    runCommand(spawner, createSpecification("true", List.of()));
  }

  /** Throws an exception with the cause if {@code spawner} cannot mount a writable overlay. */
  void checkOverlay(SetupSpawner spawner) throws IOException {
    // The kernel leaves directories with mode 0 in an overlay's work directory.
    SandboxSpecification cleanup =
        createSpecification("chmod -R u+rwx . && rm -rf lower upper work", List.of());
    var overlay =
        new OverlayMount(
            List.of(Files.createDirectories(directory.resolve("lower"))),
            Files.createDirectories(directory.resolve("upper")),
            Files.createDirectories(directory.resolve("work")),
            MountPlanner.SANDBOX_ROOT);
    SandboxSpecification trial = createSpecification(": >file", List.of(overlay));
    try {
      runCommand(spawner, trial);
    } catch (IOException e) {
      if (!ErrnoException.isCauseOf(e, ErrnoException::isIoError)) {
        throw e;
      }
      // See MountPlanner.recoverFromFailure.
      runCommand(spawner, trial);
    } finally {
      runCommand(spawner, cleanup);
    }
  }

  /** Returns whether {@code failure} is a refusal by the kernel, which a retry would repeat. */
  static boolean isRefusal(IOException failure) {
    return ErrnoException.isCauseOf(failure, ErrnoException::isRefusal);
  }

  /** Like {@link #isRefusal}, and also recognizes the settings that rule out namespaces. */
  static boolean isNamespaceRefusal(IOException failure) throws IOException {
    if (ErrnoException.isCauseOf(failure, ErrnoException::isOutOfSpace)) {
      // The kernel gives the same error for a limit of 0 as for one that is used up.
      for (String type : List.of("user", "mnt", "pid")) {
        Path limitFile = Path.of("/proc/sys/user/max_" + type + "_namespaces");
        if (Files.exists(limitFile) && Files.readAllLines(limitFile).contains("0")) {
          return true;
        }
      }
    }
    Path mountPoint = MountPlanner.SANDBOX_ROOT;
    return isRefusal(failure)
        || (Files.notExists(mountPoint) && !Files.isWritable(mountPoint.resolveSibling(".")));
  }

  /** Returns a sandbox of two sleeping processes. */
  SandboxSpecification createIdleSpecification() {
    return createSpecification("sleep 600; true", List.of());
  }

  private void runCommand(SetupSpawner spawner, SandboxSpecification specification)
      throws IOException {
    try (var output = Descriptor.createMemoryFile("probe-output", "");
        var command =
            new CommandAttacher(spawner, Optional.empty(), tags, specification)
                .startCommand(
                    Optional.empty(),
                    specification.command(),
                    new StandardStreams(output, output, output),
                    Optional.empty())) {
      WaitStatus status = command.waitForExit(PROBE_TIMEOUT);
      if (!status.isSuccess()) {
        throw new IOException(
            "a trial command exited with code "
                + status.getExitCode()
                + ": "
                + new ReadBuffer().readText(output, 0).strip());
      }
    }
  }

  private SandboxSpecification createSpecification(String command, List<OverlayMount> overlays) {
    return new SandboxSpecification(
        command,
        Map.of("PATH", "/usr/bin:/bin"),
        directory,
        Path.of("/dev/null"),
        List.of(),
        overlays,
        overlays.stream().findFirst().map(OverlayMount::target),
        SchedulingPolicy.IDLE,
        List.of());
  }
}
