package dev.freezeframe.worker.linux;

/** The status of an exited process, as {@code wait} encodes it. */
public record WaitStatus(int encoded) {
  public boolean isSuccess() {
    return encoded == 0;
  }

  public boolean isSignaled() {
    return getSignal() != 0;
  }

  public int getSignal() {
    return encoded & 0x7f;
  }

  /** Returns the exit code, or 128 plus the signal as a shell does. */
  public int getExitCode() {
    return isSignaled() ? 128 + getSignal() : (encoded >> 8) & 0xff;
  }
}
