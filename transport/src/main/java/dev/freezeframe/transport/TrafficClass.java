package dev.freezeframe.transport;

/** Selects the event loops of a connection, so control frames never queue behind bulk data. */
public enum TrafficClass {
  /** Raft, epochs and leases. */
  CONTROL,
  /** Task messages, blobs and RPC. */
  DATA
}
