package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The workers that are known to lack the toolchains of unfinished runs. Each worker checks its
 * toolchain before every attempt, so what a new leader does not know costs only an assignment.
 */
final class ToolchainExclusions {
  private record Entry(Set<Run> runs, Set<Incarnation> excludedWorkers) {}

  private final Map<Long, Entry> entriesByToolchain = new HashMap<>();

  /** The survey of a new plan replaces what was known, so a repaired worker is used again. */
  void addRun(Run run) {
    run.getGraph()
        .getPlan()
        .getSettings()
        .getToolchainsMap()
        .forEach(
            (id, toolchain) -> {
              Entry entry =
                  entriesByToolchain.computeIfAbsent(
                      id, _ -> new Entry(new HashSet<>(), new HashSet<>()));
              if (entry.runs().add(run)) {
                entry.excludedWorkers().clear();
                entry.excludedWorkers().addAll(toolchain.getExcludedWorkersList());
              }
            });
  }

  void removeRun(Run run) {
    entriesByToolchain
        .values()
        .removeIf(entry -> entry.runs().remove(run) && entry.runs().isEmpty());
  }

  boolean isExcluded(Incarnation worker, Requirements requirements) {
    Entry entry = entriesByToolchain.get(requirements.getToolchainId());
    return entry != null && entry.excludedWorkers().contains(worker);
  }

  void setExcluded(Incarnation worker, Requirements requirements, boolean excluded) {
    Entry entry = entriesByToolchain.get(requirements.getToolchainId());
    if (entry != null && excluded) {
      entry.excludedWorkers().add(worker);
    } else if (entry != null) {
      entry.excludedWorkers().remove(worker);
    }
  }
}
