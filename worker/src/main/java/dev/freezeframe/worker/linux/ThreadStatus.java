package dev.freezeframe.worker.linux;

/** The content of a thread's procfs {@code status} file, which is empty if the thread is gone. */
public record ThreadStatus(String text) {
  public static ThreadStatus readStatus(ProcessTable table, int pid, int threadId) {
    return new ThreadStatus(table.readText(pid, "task/" + threadId + "/status"));
  }

  /** A thread loses its address space early in its exit, and becomes a zombie only at the end. */
  public boolean hasExited() {
    return getField("VmSize").isEmpty();
  }

  public boolean hasState(char state) {
    return getField("State").indexOf(state) == 0;
  }

  /** Returns the decimal field {@code name}, or 0. */
  public int getNumber(String name) {
    return Integer.parseInt("0" + getField(name));
  }

  /** Returns the mask {@code name}, which has bit N - 1 for each signal N. */
  public long getSignalMask(String name) {
    return Long.parseUnsignedLong("0" + getField(name), 16);
  }

  public boolean hasSignal(String maskName, int signal) {
    return (getSignalMask(maskName) >>> (signal - 1) & 1) == 1;
  }

  /** Returns the field {@code name}, or an empty string. */
  public String getField(String name) {
    int start = text.indexOf(name);
    while (start >= 0
        && !((start == 0 || text.charAt(start - 1) == '\n')
            && text.startsWith(":\t", start + name.length()))) {
      start = text.indexOf(name, start + 1);
    }
    return start < 0 ? "" : text.substring(start + name.length() + 2, text.indexOf('\n', start));
  }
}
