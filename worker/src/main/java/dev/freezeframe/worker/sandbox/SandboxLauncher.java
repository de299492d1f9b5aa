package dev.freezeframe.worker.sandbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/** Starts the sandboxes of one worker. All methods are thread-safe. */
public interface SandboxLauncher extends AutoCloseable {
  /**
   * With namespaces, the ancestor of the working directory and of each {@link ExposedDirectory}.
   */
  Path SANDBOX_ROOT = MountPlanner.SANDBOX_ROOT;

  /** With namespaces, where a task sees its host working directory. */
  Path WORKING_DIRECTORY = MountPlanner.WORKING_DIRECTORY;

  /** Returns what this machine permits. */
  SandboxCapabilities getCapabilities();

  /**
   * Enables overlays unless the kernel refuses a trial mount, which needs a little disk space.
   *
   * @throws IOException if the trial fails for any other reason, which leaves overlays enabled
   */
  void probeOverlays() throws IOException;

  /**
   * Returns a number that has risen if a write-back on the file system of the data directory has
   * failed since an earlier call. Without overlays, this syncs that file system.
   */
  long countWritebackErrors();

  /** Returns a lower bound of {@link #countWritebackErrors} that is exact with overlays. */
  long estimateWritebackErrorCount();

  /** Returns the absolute path at which a task sees {@code directory}. */
  Path getTaskPath(ExposedDirectory directory);

  /**
   * Creates a sandbox, whose command starts at the first {@link Sandbox#thaw}. This blocks on file
   * I/O and process creation, so the control thread must not call it. If the watchdog deadline has
   * passed, the command does not run and the exit is {@link SandboxExit.KilledByWatchdog}.
   *
   * @param handler sees no call of an attached command
   * @param exitListener called once, on a thread that it must not block, when every process of the
   *     sandbox is gone, which may be before this method returns; not called if this method throws
   */
  Sandbox createSandbox(
      SandboxSpecification specification,
      Optional<SystemCallHandler> handler,
      Consumer<SandboxExit> exitListener)
      throws IOException;

  /** Creates a sandbox whose system calls no handler sees, and starts its command. */
  default Sandbox launch(SandboxSpecification specification, Consumer<SandboxExit> exitListener)
      throws IOException {
    Sandbox sandbox = createSandbox(specification, Optional.empty(), exitListener);
    sandbox.thaw();
    return sandbox;
  }

  /**
   * Permits sandboxes to execute until {@code deadlineNanos}, a value of {@link System#nanoTime}.
   * After it, a process outside the JVM kills every sandbox that is not confirmed stopped. Nothing
   * executes before the first call. Does not block.
   */
  void feedWatchdog(long deadlineNanos);

  /** Kills every sandbox and waits until their processes are gone. */
  @Override
  void close();
}
