package dev.freezeframe.protocol;

import java.util.function.LongSupplier;

/** Sums the periods of a clock during which it is running. */
public final class Stopwatch {
  private final LongSupplier clockNanos;
  private boolean running;
  private long startNanos;
  private long completedNanos;

  public Stopwatch(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  public void setRunning(boolean newRunning) {
    if (newRunning && !running) {
      startNanos = clockNanos.getAsLong();
    } else if (!newRunning) {
      completedNanos = getElapsedNanos();
    }
    running = newRunning;
  }

  public long getElapsedNanos() {
    return completedNanos + (running ? clockNanos.getAsLong() - startNanos : 0);
  }
}
