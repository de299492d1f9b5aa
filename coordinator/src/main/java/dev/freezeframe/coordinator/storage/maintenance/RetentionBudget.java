package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.SubmissionRefusals;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.User;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Divides a resource that finished runs occupy among their users. Free of I/O.
 *
 * <p>Each user has a max-min fair share of {@code targetBytes}. Where deletion cannot keep the
 * resource bounded, submissions are refused.
 *
 * @param resourceName completes "bytes of" in a refusal
 * @param maxBytes the total beyond which nobody may submit
 * @param chargedBytesByRun what counts toward {@code targetBytes}
 * @param occupiedBytesByRun what counts toward {@code maxBytes}
 * @param measurementNanos when the oldest part of the measurement was taken; empty if it is
 *     incomplete, in which case no run is in excess
 */
record RetentionBudget(
    String resourceName,
    long targetBytes,
    long maxBytes,
    Map<String, Long> chargedBytesByRun,
    Map<String, Long> occupiedBytesByRun,
    OptionalLong measurementNanos) {
  Map<String, Long> sumBytesByUser(List<RunHeader> runs) {
    return runs.stream()
        .collect(
            Collectors.groupingBy(
                RunHeader::getSubmittedBy, Collectors.summingLong(this::getChargedBytes)));
  }

  /**
   * Returns the runs whose deletion brings {@code user} within their share.
   *
   * @param candidates the runs of {@code user} that may be deleted, oldest first
   */
  List<RunHeader> selectExcessRuns(
      String user, List<RunHeader> candidates, Map<String, Long> bytesByUser) {
    List<RunHeader> excessRuns = new ArrayList<>();
    long userBytes = bytesByUser.getOrDefault(user, 0L);
    for (RunHeader candidate : candidates) {
      if (measurementNanos.isEmpty() || !exceedsFairShare(userBytes, bytesByUser)) {
        break;
      }
      if (getChargedBytes(candidate) > 0) {
        excessRuns.add(candidate);
        userBytes -= getChargedBytes(candidate);
      }
    }
    return excessRuns;
  }

  /**
   * Refuses a user only if the deletions that their submission would cause do not suffice.
   *
   * @param runsByUser the retained runs of each user, oldest first
   * @param deletableRuns the IDs of the runs that a submission of their user would delete
   */
  SubmissionRefusals planRefusals(
      Map<String, List<RunHeader>> runsByUser, Set<String> deletableRuns) {
    long totalBytes =
        runsByUser.values().stream().flatMap(List::stream).mapToLong(this::getOccupiedBytes).sum();
    Map<String, String> reasonsByUser = new HashMap<>();
    Set<String> exemptUsers = new HashSet<>();
    runsByUser.forEach(
        (user, runs) -> {
          List<RunHeader> deletable =
              runs.stream().filter(run -> deletableRuns.contains(run.getId())).toList();
          long userBytes =
              runs.stream().mapToLong(this::getChargedBytes).sum()
                  - deletable.stream().mapToLong(this::getChargedBytes).sum();
          // The newest run may have any size, since it gives way to the next one.
          if (userBytes - getChargedBytes(runs.getLast()) > targetBytes) {
            reasonsByUser.put(user, describeExcess("user " + user, userBytes, targetBytes));
          } else if (totalBytes > maxBytes
              && totalBytes - deletable.stream().mapToLong(this::getOccupiedBytes).sum()
                  <= maxBytes) {
            exemptUsers.add(user);
          }
        });
    return new SubmissionRefusals(
        reasonsByUser,
        totalBytes > maxBytes
            ? Optional.of(describeExcess("all users", totalBytes, maxBytes))
            : Optional.empty(),
        exemptUsers);
  }

  /** Refuses each of {@code users} whose {@code retainedRuns} exceed their storage quota. */
  SubmissionRefusals planQuotaRefusals(List<RunHeader> retainedRuns, Map<String, User> users) {
    Map<String, String> reasonsByUser = new HashMap<>();
    sumBytesByUser(retainedRuns)
        .forEach(
            (user, userBytes) -> {
              long quotaBytes =
                  users.getOrDefault(user, User.getDefaultInstance()).getMaxStoredBytes();
              if (quotaBytes > 0 && userBytes > quotaBytes) {
                reasonsByUser.put(user, describeExcess("user " + user, userBytes, quotaBytes));
              }
            });
    return new SubmissionRefusals(reasonsByUser, Optional.empty(), Set.of());
  }

  /** Returns whether the target would be exceeded even if nobody held over {@code userBytes}. */
  private boolean exceedsFairShare(long userBytes, Map<String, Long> bytesByUser) {
    return bytesByUser.values().stream().mapToLong(bytes -> Math.min(bytes, userBytes)).sum()
        > targetBytes;
  }

  private long getChargedBytes(RunHeader run) {
    return chargedBytesByRun.getOrDefault(run.getId(), 0L);
  }

  private long getOccupiedBytes(RunHeader run) {
    return occupiedBytesByRun.getOrDefault(run.getId(), 0L);
  }

  private String describeExcess(String owner, long usedBytes, long limitBytes) {
    return ("the finished runs of %s take %d bytes of %s, which exceeds the limit of %d;"
            + " remove some with `freezeframe delete`, or wait until they expire")
        .formatted(owner, usedBytes, resourceName, limitBytes);
  }
}
