package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.Requirements;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The ready tasks of one run that have the same requirements, highest priority first. */
final class ReadyQueue {
  final Requirements requirements;
  final NavigableSet<Integer> tasks;

  /**
   * The last search found no worker, so only workers whose capacity has grown need another look.
   */
  boolean waitingForCapacity;

  ReadyQueue(Requirements requirements, Comparator<Integer> order) {
    this.requirements = requirements;
    this.tasks = new TreeSet<>(order);
  }
}
