package dev.freezeframe.worker.sandbox;

/** Whether sandboxes use Linux namespaces. */
public enum SandboxMode {
  /** Uses namespaces where the machine permits them. */
  AUTO,
  /** Requires namespaces, and fails at start-up without them. */
  NAMESPACES,
  /** Runs tasks as ordinary descendants of the worker. */
  NONE
}
