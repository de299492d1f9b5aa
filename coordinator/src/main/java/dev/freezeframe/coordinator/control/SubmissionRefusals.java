package dev.freezeframe.coordinator.control;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Why some users, or all, may not create runs at present. Immutable. */
public record SubmissionRefusals(Map<String, String> reasonsByUser, Optional<String> reasonForAll) {
  public static final SubmissionRefusals NONE = new SubmissionRefusals(Map.of(), Optional.empty());

  public SubmissionRefusals {
    reasonsByUser = Map.copyOf(reasonsByUser);
  }

  public Optional<String> findReason(String user) {
    return Optional.ofNullable(reasonsByUser.get(user)).or(() -> reasonForAll);
  }

  public SubmissionRefusals combineRefusals(SubmissionRefusals other) {
    Map<String, String> reasons = new HashMap<>(other.reasonsByUser);
    reasons.putAll(reasonsByUser);
    return new SubmissionRefusals(reasons, reasonForAll.or(() -> other.reasonForAll));
  }
}
