package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.SubmissionRefusals;
import dev.freezeframe.protocol.RunHeader;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Divides a resource that finished runs occupy among their users. Free of I/O.
 *
 * <p>A run gives way only to later runs of its own user. That happens when the user exceeds the
 * max-min fair share of {@code targetBytes}, among the runs up to the user's last one. What others
 * submit afterwards therefore deletes nothing. Where deletion cannot keep the resource bounded,
 * submissions are refused.
 *
 * @param resourceName completes "bytes of" in a refusal
 * @param maxBytes the total beyond which nobody may submit
 */
record RetentionBudget(
    String resourceName, long targetBytes, long maxBytes, Map<String, Long> bytesByRun) {
  /**
   * Adds to {@code expired} the runs that exceed the share of their user.
   *
   * @param runs the finished runs in order of submission
   * @param candidatesByUser the runs that may be deleted, oldest first
   */
  void selectExcessRuns(
      List<RunHeader> runs, Map<String, List<RunHeader>> candidatesByUser, Set<String> expired) {
    Map<String, String> lastRunsByUser = new HashMap<>();
    runs.forEach(run -> lastRunsByUser.put(run.getSubmittedBy(), run.getId()));
    Map<String, Long> bytesByUser = new HashMap<>();
    for (RunHeader run : runs) {
      String user = run.getSubmittedBy();
      bytesByUser.merge(user, expired.contains(run.getId()) ? 0 : getBytes(run), Long::sum);
      if (run.getId().equals(lastRunsByUser.get(user))) {
        Iterator<RunHeader> candidates = candidatesByUser.getOrDefault(user, List.of()).iterator();
        while (candidates.hasNext() && exceedsFairShare(user, bytesByUser)) {
          RunHeader candidate = candidates.next();
          if (getBytes(candidate) > 0 && expired.add(candidate.getId())) {
            bytesByUser.merge(user, -getBytes(candidate), Long::sum);
          }
        }
      }
    }
  }

  /** Takes the retained runs of each user, oldest first. */
  SubmissionRefusals planRefusals(Map<String, List<RunHeader>> runsByUser) {
    Map<String, String> reasonsByUser = new HashMap<>();
    long totalBytes = 0;
    for (Map.Entry<String, List<RunHeader>> entry : runsByUser.entrySet()) {
      long userBytes = entry.getValue().stream().mapToLong(this::getBytes).sum();
      totalBytes += userBytes;
      // The newest run may have any size, since it gives way to the next one.
      if (userBytes - getBytes(entry.getValue().getLast()) > targetBytes) {
        reasonsByUser.put(
            entry.getKey(), describeExcess("user " + entry.getKey(), userBytes, targetBytes));
      }
    }
    return new SubmissionRefusals(
        reasonsByUser,
        totalBytes > maxBytes
            ? Optional.of(describeExcess("all users", totalBytes, maxBytes))
            : Optional.empty());
  }

  /** Returns whether the target would be exceeded even if nobody held more than {@code user}. */
  private boolean exceedsFairShare(String user, Map<String, Long> bytesByUser) {
    long userBytes = bytesByUser.getOrDefault(user, 0L);
    return bytesByUser.values().stream().mapToLong(bytes -> Math.min(bytes, userBytes)).sum()
        > targetBytes;
  }

  private long getBytes(RunHeader run) {
    return bytesByRun.getOrDefault(run.getId(), 0L);
  }

  private String describeExcess(String owner, long usedBytes, long limitBytes) {
    return ("the finished runs of %s take %d bytes of %s, which exceeds the limit of %d;"
            + " remove some with `freezeframe delete`, or wait until they expire")
        .formatted(owner, usedBytes, resourceName, limitBytes);
  }
}
