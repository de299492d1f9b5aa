package dev.freezeframe.api.cluster;

/** What a token permits. Each role includes those before it. */
public enum UserRole {
  /** Reads runs, logs and artifacts. */
  VIEWER,
  /** Submits and debugs runs. */
  ENGINEER,
  /** Manages tokens, machines and replicas. */
  ADMIN
}
