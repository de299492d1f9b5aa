package dev.freezeframe.transport;

/** The role that a node's certificate grants. */
public enum NodeRole {
  COORDINATOR,
  WORKER,
  /** The holder of a join token, which can only ask for a worker certificate. */
  JOIN_TOKEN
}
