package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.RunHeader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Detects that a user has submitted a run, or that one has finished for the first time. */
final class UserActivity {
  /** Whether each run of the previous call has ever been seen finished. */
  private Map<String, Boolean> hasFinishedByRun = new HashMap<>();

  private boolean hasBaseline;

  /** Returns the users who were active since the previous call, and none at the first call. */
  Set<String> detectActiveUsers(List<RunHeader> runs) {
    Map<String, Boolean> previous = hasFinishedByRun;
    hasFinishedByRun = new HashMap<>();
    Set<String> activeUsers = new HashSet<>();
    for (RunHeader run : runs) {
      Boolean hasFinished = previous.getOrDefault(run.getId(), false) || RunStates.isFinished(run);
      hasFinishedByRun.put(run.getId(), hasFinished);
      if (hasBaseline && !hasFinished.equals(previous.get(run.getId()))) {
        activeUsers.add(run.getSubmittedBy());
      }
    }
    hasBaseline = true;
    return activeUsers;
  }
}
