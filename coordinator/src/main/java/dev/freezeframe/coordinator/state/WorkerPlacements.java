package dev.freezeframe.coordinator.state;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** One worker's placements in one run. A change after a snapshot copies them. */
final class WorkerPlacements {
  private Map<Integer, Placement> placementsByTask = new LinkedHashMap<>();
  private boolean shared;

  Map<Integer, Placement> takeSnapshot() {
    shared = true;
    return Collections.unmodifiableMap(placementsByTask);
  }

  void putPlacement(int task, Placement placement) {
    getWritableMap().put(task, placement);
  }

  void removePlacement(int task) {
    getWritableMap().remove(task);
  }

  boolean isEmpty() {
    return placementsByTask.isEmpty();
  }

  private Map<Integer, Placement> getWritableMap() {
    if (shared) {
      shared = false;
      placementsByTask = new LinkedHashMap<>(placementsByTask);
    }
    return placementsByTask;
  }
}
