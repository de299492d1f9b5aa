package dev.freezeframe.worker.sandbox;

import java.util.function.Consumer;

/** Merges the stops that the concurrent {@code exec} sessions of a sandbox report. Thread-safe. */
final class DebuggerStops {
  private Consumer<Boolean> listener = _ -> {};
  private int stopCount;

  synchronized void setListener(Consumer<Boolean> listener) {
    this.listener = listener;
  }

  synchronized void recordChange(boolean begins) {
    stopCount += begins ? 1 : -1;
    listener.accept(stopCount > 0);
  }
}
