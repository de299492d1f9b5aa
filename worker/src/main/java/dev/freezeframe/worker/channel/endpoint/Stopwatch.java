package dev.freezeframe.worker.channel.endpoint;

import java.util.function.LongSupplier;

/** Sums the periods of a clock during which it is running. */
final class Stopwatch {
  private final LongSupplier clockNanos;
  private boolean running;
  private long startNanos;
  private long completedNanos;

  Stopwatch(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  void setRunning(boolean newRunning) {
    if (newRunning && !running) {
      startNanos = clockNanos.getAsLong();
    } else if (!newRunning) {
      completedNanos = getElapsedNanos();
    }
    running = newRunning;
  }

  long getElapsedNanos() {
    return completedNanos + (running ? clockNanos.getAsLong() - startNanos : 0);
  }
}
