package dev.freezeframe.api.run;

/** One server-sent event of a run. */
public sealed interface RunEvent {
  /** An epoch has begun. Every epoch is delivered once and in order, also across a failover. */
  record EpochStarted(HistoryEntry entry) implements RunEvent {
    public static final String NAME = "epoch";
  }

  /** The current status. Statuses that follow each other quickly are skipped. */
  record StatusChanged(RunStatus status) implements RunEvent {
    public static final String NAME = "status";
  }
}
