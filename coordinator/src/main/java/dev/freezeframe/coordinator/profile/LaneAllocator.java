package dev.freezeframe.coordinator.profile;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Gives each interval on one worker the lowest lane that is free at its start. */
final class LaneAllocator {
  private record Occupancy(int lane, long endMs) {}

  private final Queue<Occupancy> occupiedLanes =
      new PriorityQueue<>(Comparator.comparingLong(Occupancy::endMs));
  private final Queue<Integer> freeLanes = new PriorityQueue<>();

  /** Must be called in order of {@code startMs}. */
  int allocateLane(long startMs, long endMs) {
    while (!occupiedLanes.isEmpty() && occupiedLanes.element().endMs() <= startMs) {
      freeLanes.add(occupiedLanes.remove().lane());
    }
    int lane = freeLanes.isEmpty() ? occupiedLanes.size() : freeLanes.remove();
    occupiedLanes.add(new Occupancy(lane, endMs));
    return lane;
  }
}
