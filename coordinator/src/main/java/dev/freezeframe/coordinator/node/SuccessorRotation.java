package dev.freezeframe.coordinator.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Tries the candidates for leadership in turn. A replica can answer every query and still never
 * catch up, as when its disk has stalled, and a transfer to it only times out.
 */
final class SuccessorRotation {
  private int transferCount;

  /** Returns {@code candidates}, starting with the one whose turn it is. */
  synchronized <T> List<T> orderCandidates(List<T> candidates) {
    List<T> ordered = new ArrayList<>(candidates);
    Collections.rotate(ordered, -transferCount);
    return ordered;
  }

  synchronized void recordTransfer() {
    transferCount++;
  }
}
