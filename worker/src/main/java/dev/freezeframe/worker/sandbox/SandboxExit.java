package dev.freezeframe.worker.sandbox;

/** How a sandbox ended. */
public sealed interface SandboxExit {
  /** The command's shell exited with {@code exitCode}. */
  record Exited(int exitCode) implements SandboxExit {}

  /** The command's shell was terminated by {@code signal}; {@link Sandbox#kill} gives 9. */
  record Signaled(int signal) implements SandboxExit {}

  /** The kernel killed the processes, because they needed more than {@code limitBytes}. */
  record OutOfMemory(long limitBytes) implements SandboxExit {}

  /** The shell succeeded, but a process had to be killed while it had an output open. */
  record OutputIncomplete(String message) implements SandboxExit {}

  /**
   * The shell succeeded, and left idle {@code servers} that held its streams open and were killed.
   * What they would still have written is unknown.
   */
  record ServersKilled(String servers) implements SandboxExit {}

  /** A part of the command's output could not be written to the log file. */
  record LogFailed(String message) implements SandboxExit {}

  /**
   * The host has deleted, renamed or replaced {@code path}, on which a mount depends, so the
   * command may have used the wrong files.
   */
  record HostPathChanged(String path) implements SandboxExit {}

  /** The sandbox was killed, or never started, because the watchdog deadline had passed. */
  record KilledByWatchdog() implements SandboxExit {}

  /** The sandbox could not be set up, so the command never ran. */
  record SetupFailed(String message) implements SandboxExit {
    /** Occurs in the message after a timeout, for which the machine is at fault. */
    public static final String TIMEOUT_MESSAGE = "the setup did not finish within";
  }
}
