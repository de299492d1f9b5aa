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

  /**
   * Returns a directory of a new volatile overlay, which no namespace has mounted any more. Throws
   * an exception with the cause if {@code spawner} cannot mount a writable one.
   */
  Optional<Descriptor> openOverlay(SetupSpawner spawner) throws IOException {
    // The kernel leaves directories with mode 0 in an overlay's work directory.
    SandboxSpecification cleanup =
        createSpecification("chmod -R u+rwx . && rm -rf lower upper work", List.of());
    var overlay =
        new OverlayMount(
            List.of(Files.createDirectories(directory.resolve("lower"))),
            Files.createDirectories(directory.resolve("upper")),
            Files.createDirectories(directory.resolve("work")),
            MountPlanner.SANDBOX_ROOT);
    SandboxSpecification trial = createSpecification(": >file && read -r line", List.of(overlay));
    try {
      return openWorkingDirectory(spawner, trial);
    } catch (IOException e) {
      if (!ErrnoException.isCauseOf(e, ErrnoException::isIoError)) {
        throw e;
      }
      // See MountPlanner.recoverFromFailure.
      return openWorkingDirectory(spawner, trial);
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
    return isRefusal(failure);
  }

  /** Returns a sandbox of two sleeping processes. */
  SandboxSpecification createIdleSpecification() {
    return createSpecification("sleep 600; true", List.of());
  }

  private void runCommand(SetupSpawner spawner, SandboxSpecification specification)
      throws IOException {
    try (var output = Descriptor.createMemoryFile("probe-output", "");
        var command = startCommand(spawner, specification, output, output)) {
      waitForSuccess(command, output);
    }
  }

  /** Runs a command that waits for a line of input, and returns its working directory. */
  private Optional<Descriptor> openWorkingDirectory(
      SetupSpawner spawner, SandboxSpecification specification) throws IOException {
    try (var input = Descriptor.createPipe();
        var output = Descriptor.createMemoryFile("probe-output", "");
        var command = startCommand(spawner, specification, input.readEnd(), output)) {
      Optional<Descriptor> workingDirectory =
          tryOpenDirectory(Path.of("/proc/" + command.getPid() + "/cwd"));
      try {
        input.writeEnd().writeFully(new byte[] {'\n'});
        waitForSuccess(command, output);
        return workingDirectory;
      } catch (IOException e) {
        workingDirectory.ifPresent(Descriptor::close);
        throw e;
      }
    }
  }

  private static Optional<Descriptor> tryOpenDirectory(Path path) {
    try {
      return Optional.of(Descriptor.openFile(path, Descriptor.Access.READ));
    } catch (ErrnoException _) {
      // The process has failed, or forbids inspection.
      return Optional.empty();
    }
  }

  private AttachedCommand startCommand(
      SetupSpawner spawner, SandboxSpecification specification, Descriptor input, Descriptor output)
      throws IOException {
    return new CommandAttacher(spawner, Optional.empty(), tags, specification)
        .startCommand(
            Optional.empty(),
            specification.command(),
            new StandardStreams(input, output, output),
            Optional.empty());
  }

  private static void waitForSuccess(AttachedCommand command, Descriptor output)
      throws IOException {
    WaitStatus status = command.waitForExit(PROBE_TIMEOUT);
    if (!status.isSuccess()) {
      throw new IOException(
          "a trial command exited with code "
              + status.getExitCode()
              + ": "
              + new ReadBuffer().readText(output, 0).strip());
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
