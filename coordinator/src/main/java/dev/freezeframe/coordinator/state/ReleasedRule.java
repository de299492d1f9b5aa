package dev.freezeframe.coordinator.state;

/**
 * Every way in which a log record of an earlier release has another effect than a new one. It keeps
 * that effect, because later records of its log depend on it. See {@link ClusterState#followsRule}.
 */
public enum ReleasedRule {
  /** After a failure under a step, a later {@code run_stopped_epoch} fails the run. */
  RUN_STOPS_BY_SEPARATE_RECORD(2),

  /** The run may save results from the wrong files, so nothing reuses them. */
  RESULTS_ARE_NOT_REUSABLE(3),

  /**
   * A supersession ignores polling receivers, stopped senders and verdicts that extended the graph.
   */
  SUPERSESSION_FOLLOWS_ONLY_CONSUMERS(3),

  /** The end of a run also undoes the finished consumers of its live attempts. */
  END_OF_RUN_UNDOES_CONSUMERS(3),

  /** A task keeps at most 20 earlier attempts, without the causes of their supersession. */
  EARLIER_ATTEMPTS_ARE_TRUNCATED(3),

  /** A change of the graph does not raise the supersession count. */
  GRAPH_CHANGE_IS_NOT_COUNTED(3),

  /** The dependencies from a dyndep file remain after that file has changed. */
  DYNDEP_EDGES_ARE_PERMANENT(3),

  /** Only successful writers of the same path are ordered. */
  ONLY_EQUAL_PATHS_CONFLICT(3),

  /** A run succeeds although a restart has outdated its manifest. */
  OUTDATED_MANIFEST_IS_IGNORED(3),

  /** A final output counts as available if any incarnation of its holder is unfenced. */
  LATER_INCARNATION_IS_HOLDER(3),

  /** A drained machine may get an attempt or a copy. */
  DRAINS_ARE_IGNORED(3),

  /** Only consecutive full disks count toward the limit on lost attempts. */
  ONLY_FULL_DISKS_ARE_COUNTED(3),

  /** A time to live also ends a breakpoint hit, or an earlier pause that had none. */
  EVERY_PAUSE_MAY_EXPIRE(3),

  /** A step starts a task whatever its pool and its memory. */
  STEP_IGNORES_RESOURCES(3),

  /** A cached result is taken even for a task that is being debugged. */
  CACHE_IGNORES_DEBUGGER(3),

  /** A step of the wall clock counts toward the age of finished runs. */
  CLOCK_STEP_AGES_FINISHED_RUNS(3),

  /** The applier, not the leader, refuses a run beyond the limit on tasks. */
  APPLIER_CHECKS_CAPACITY(5),

  /** An attempt's epoch and former outputs, and the changes of a restart, are not stored. */
  ATTEMPT_HISTORY_IS_OMITTED(5);

  /** The first format version whose records do not follow the rule. */
  final int endFormatVersion;

  ReleasedRule(int endFormatVersion) {
    this.endFormatVersion = endFormatVersion;
  }
}
