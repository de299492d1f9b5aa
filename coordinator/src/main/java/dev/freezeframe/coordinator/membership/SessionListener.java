package dev.freezeframe.coordinator.membership;

import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.WorkerReport;

/** Told of the established part of each session's life. */
public interface SessionListener {
  default void onSessionEstablished(WorkerSession session) {}

  default void onSessionEnded(WorkerSession session) {}

  default void onLeaseRequested(WorkerSession session, LeaseRequest request) {}

  default void onReport(WorkerSession session, WorkerReport report) {}

  /** Reports an epoch report, which may have come from the session's worker or through it. */
  default void onEpochReport(EpochReport report) {}
}
