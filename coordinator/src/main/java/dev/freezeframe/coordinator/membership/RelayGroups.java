package dev.freezeframe.coordinator.membership;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Divides workers into groups, whose oldest member relays directives to the others. A change of
 * membership affects one group only.
 */
final class RelayGroups {
  private final int maxGroupSize;
  private final Map<String, SequencedSet<String>> groupsByWorker = new HashMap<>();
  private final List<SequencedSet<String>> groups = new ArrayList<>();

  RelayGroups(int maxGroupSize) {
    this.maxGroupSize = maxGroupSize;
  }

  void addWorker(String worker) {
    if (groupsByWorker.containsKey(worker)) {
      return;
    }
    SequencedSet<String> group =
        groups.stream()
            .filter(candidate -> candidate.size() < maxGroupSize)
            .findFirst()
            .orElse(null);
    if (group == null) {
      group = new LinkedHashSet<>();
      groups.add(group);
    }
    group.add(worker);
    groupsByWorker.put(worker, group);
  }

  void removeWorker(String worker) {
    requireNonNull(groupsByWorker.remove(worker)).remove(worker);
  }

  String getRelay(String worker) {
    return requireNonNull(groupsByWorker.get(worker)).getFirst();
  }
}
