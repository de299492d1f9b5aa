package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.EpochEvent;

/**
 * Adds up how long a run has not been running since it first ran, from the events of its history.
 */
final class PausedTime {
  private EpochEvent previous = EpochEvent.getDefaultInstance();
  private long totalMs;

  void addEvent(EpochEvent event) {
    if (previous.getRunningTimeMs() > 0
        && event.getRunningTimeMs() == previous.getRunningTimeMs()) {
      totalMs += Math.max(event.getTimeMs() - previous.getTimeMs(), 0);
    }
    previous = event;
  }

  long getTotalMs() {
    return totalMs;
  }
}
