package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What to run in a sandbox.
 *
 * @param command a shell command of any length
 * @param environment the complete environment; nothing is inherited from the worker
 * @param hostWorkingDirectory the task's private directory, which must exist
 * @param logFile the file to which standard output and standard error are appended
 * @param exposedDirectories further host directories that the task can reach
 * @param overlays overlay mounts, whose targets may be nested
 * @param taskWorkingDirectory the directory in which the command starts, as the task sees it; by
 *     default {@code hostWorkingDirectory}, which namespaces show at one path on every machine
 * @param outputs the files and directories that no process may still be writing when the sandbox
 *     succeeds, relative to the directory in which the command starts
 * @param isScratchFile selects, by the path that the task sees, the files in {@code overlays} that
 *     are not saved
 * @param sendsMessages whether its processes can add to the result without changing a file
 * @param waitsForJobs whether it waits for background jobs for longer than a grace period
 * @param temporaryDirectories applies only with namespaces
 * @param memoryLimitBytes applies only with the cgroup memory controller; 0 sets no limit
 */
public record SandboxSpecification(
    String command,
    Map<String, String> environment,
    Path hostWorkingDirectory,
    Path logFile,
    List<ExposedDirectory> exposedDirectories,
    List<OverlayMount> overlays,
    Optional<Path> taskWorkingDirectory,
    SchedulingPolicy policy,
    List<String> outputs,
    Predicate<Path> isScratchFile,
    boolean sendsMessages,
    boolean waitsForJobs,
    TemporaryDirectories temporaryDirectories,
    long memoryLimitBytes) {
  public SandboxSpecification {
    environment = Map.copyOf(environment);
    exposedDirectories = List.copyOf(exposedDirectories);
    overlays = List.copyOf(overlays);
    outputs = List.copyOf(outputs);
  }

  /** Describes a sandbox without scratch files, messages and shared host paths. */
  public SandboxSpecification(
      String command,
      Map<String, String> environment,
      Path hostWorkingDirectory,
      Path logFile,
      List<ExposedDirectory> exposedDirectories,
      List<OverlayMount> overlays,
      Optional<Path> taskWorkingDirectory,
      SchedulingPolicy policy,
      List<String> outputs) {
    this(
        command,
        environment,
        hostWorkingDirectory,
        logFile,
        exposedDirectories,
        overlays,
        taskWorkingDirectory,
        policy,
        outputs,
        _ -> false,
        /* sendsMessages= */ false,
        /* waitsForJobs= */ true,
        TemporaryDirectories.IN_MEMORY,
        /* memoryLimitBytes= */ 0);
  }

  SandboxSpecification withCommand(String newCommand) {
    return new SandboxSpecification(
        newCommand,
        environment,
        hostWorkingDirectory,
        logFile,
        exposedDirectories,
        overlays,
        taskWorkingDirectory,
        policy,
        outputs,
        isScratchFile,
        sendsMessages,
        waitsForJobs,
        temporaryDirectories,
        memoryLimitBytes);
  }
}
