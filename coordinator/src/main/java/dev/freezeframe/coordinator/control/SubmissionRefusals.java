package dev.freezeframe.coordinator.control;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Why some users, or all, may not create or extend runs at present. Immutable.
 *
 * @param exemptUsers the users to whom {@code reasonForAll} does not apply
 */
public record SubmissionRefusals(
    Map<String, String> reasonsByUser, Optional<String> reasonForAll, Set<String> exemptUsers) {
  public static final SubmissionRefusals NONE =
      new SubmissionRefusals(Map.of(), Optional.empty(), Set.of());

  public SubmissionRefusals {
    reasonsByUser = Map.copyOf(reasonsByUser);
    exemptUsers = Set.copyOf(exemptUsers);
  }

  public Optional<String> findReason(String user) {
    return Optional.ofNullable(reasonsByUser.get(user))
        .or(() -> reasonForAll.filter(_ -> !exemptUsers.contains(user)));
  }

  public SubmissionRefusals combineRefusals(SubmissionRefusals other) {
    Map<String, String> reasons = new HashMap<>(other.reasonsByUser);
    reasons.putAll(reasonsByUser);
    Set<String> exempt = new HashSet<>(exemptUsers);
    exempt.addAll(other.exemptUsers);
    for (String user : exempt) {
      findReason(user)
          .or(() -> other.findReason(user))
          .ifPresent(reason -> reasons.put(user, reason));
    }
    return new SubmissionRefusals(reasons, reasonForAll.or(() -> other.reasonForAll), exempt);
  }
}
