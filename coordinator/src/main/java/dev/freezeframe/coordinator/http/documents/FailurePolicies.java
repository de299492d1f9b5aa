package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.protocol.FailurePolicy;

/** Converts between the API's and the log's names of a failure policy. */
public final class FailurePolicies {
  private static final String PREFIX = "FAILURE_POLICY_";

  private FailurePolicies() {}

  public static FailurePolicy toFailurePolicy(OnFailure onFailure) {
    return FailurePolicy.valueOf(PREFIX + onFailure.name());
  }

  static OnFailure toOnFailure(FailurePolicy policy) {
    return OnFailure.valueOf(policy.name().substring(PREFIX.length()));
  }
}
