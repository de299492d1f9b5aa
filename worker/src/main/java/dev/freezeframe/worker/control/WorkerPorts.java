package dev.freezeframe.worker.control;

import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;

/**
 * The effects of a {@link WorkerController} that concern the whole worker. All methods are called
 * on the control thread and must not block. A frame for a closed connection is dropped.
 */
public interface WorkerPorts {
  void sendToCoordinator(String coordinator, WorkerFrame frame);

  /** Sends over the connection that {@code worker} keeps to this worker as its relay. */
  void sendToChild(WorkerId worker, CoordinatorFrame frame);

  /** Sends over the connection to the relay of the current topology. */
  void sendToRelay(EpochReport report);

  /** Replaces the replica peers, and the relay to keep a connection to. */
  void applyTopology(Topology topology);

  /** Names the leader, to which requests for specifications and bundle locations go. */
  void setLeader(String coordinator);

  /**
   * Extends the lease to a time on the control thread's clock. Feeds the watchdog, and allows
   * delivering messages and serving data until then.
   */
  void extendLease(long expiryNanos);
}
