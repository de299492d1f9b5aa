package dev.freezeframe.worker.sandbox;

import java.util.List;

/**
 * The processes of one attempt. Requests do not block, take effect in call order, and do nothing
 * once the sandbox has exited.
 */
public interface Sandbox {
  /**
   * Stops every process. {@code listener} replaces that of any earlier request, and a sandbox that
   * is already stopped is confirmed again. If the sandbox exits first, only its exit listener is
   * called.
   */
  void requestStop(StopListener listener);

  /**
   * Continues every process and cancels a pending stop. After the watchdog deadline, a stopped
   * sandbox stays stopped until the watchdog is fed again.
   */
  void thaw();

  /** Kills every process, whether stopped or not. */
  void kill();

  /** Returns the task's processes, parents first. Reads procfs on the calling thread. */
  List<SandboxProcess> listProcesses();
}
