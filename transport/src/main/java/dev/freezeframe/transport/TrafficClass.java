package dev.freezeframe.transport;

/** Selects the event loops of a connection, so control frames never queue behind bulk data. */
public enum TrafficClass {
  /** Raft, whose heartbeats must not queue behind a frame to each of 10,000 workers. */
  CONSENSUS,
  /** Epochs and leases. */
  CONTROL,
  /** Task messages, blobs and RPC. */
  DATA
}
