package dev.freezeframe.api.cluster;

import java.util.List;

/**
 * How far the drain of a machine has come.
 *
 * @param tasks the attempts on the machine that the drain waits for
 * @param bundleCount the bundles on the machine that do not yet have two copies elsewhere
 * @param bundleRuns the runs of those bundles
 * @param leader whether the machine still hosts the leader
 */
public record DrainStatus(
    String machine,
    State state,
    List<LiveTask> tasks,
    int bundleCount,
    List<String> bundleRuns,
    boolean leader) {
  /** Whether the machine is in use. */
  public enum State {
    ACTIVE,
    DRAINING,
    DRAINED
  }

  /**
   * An attempt that is assigned to a worker of the machine, whose sandbox is held there, or whose
   * cut may have its last copy there.
   */
  public record LiveTask(String run, String task, int attempt, String worker) {}
}
