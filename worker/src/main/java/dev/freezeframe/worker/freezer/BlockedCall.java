package dev.freezeframe.worker.freezer;

/**
 * A call in which a thread of a stopped task sleeps uninterruptibly. It can still take effect, and
 * the thread stops before its next instruction.
 *
 * @param mayWaitForFileServer whether only SIGKILL may keep it from taking effect much later
 */
public record BlockedCall(
    int pid, String programName, String callName, boolean mayWaitForFileServer) {
  public String describeCall() {
    return "%s (PID %d) in %s".formatted(programName, pid, callName);
  }
}
