package dev.freezeframe.transport;

/** The role that a node's certificate grants. */
public enum NodeRole {
  COORDINATOR,
  WORKER
}
