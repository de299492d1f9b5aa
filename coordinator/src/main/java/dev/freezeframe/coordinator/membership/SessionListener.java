package dev.freezeframe.coordinator.membership;

import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerReport;

/** Told of the established part of each session's life, and of what delays it. */
public interface SessionListener {
  /** Reports, repeatedly, that a new incarnation waits until its predecessor is fenced. */
  default void onJoinDeferred(WorkerId worker) {}

  default void onSessionEstablished(WorkerSession session) {}

  default void onSessionEnded(WorkerSession session) {}

  /** Reports that {@link WorkerSession#isLeaving} has become true. */
  default void onLeaving(WorkerSession session) {}

  default void onLeaseRequested(WorkerSession session, LeaseRequest request) {}

  default void onReport(WorkerSession session, WorkerReport report) {}

  /** Reports an epoch report, which may have come from the session's worker or through it. */
  default void onEpochReport(EpochReport report) {}
}
