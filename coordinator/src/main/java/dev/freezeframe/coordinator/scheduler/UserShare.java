package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.User;

/** The CPUs of all runs of one user. */
final class UserShare {
  private final ClusterState cluster;
  private final String user;
  private long usedMilliCpus;
  private long claimedMilliCpus;

  UserShare(ClusterState cluster, String user) {
    this.cluster = cluster;
    this.user = user;
  }

  void changeUsedMilliCpus(long change) {
    usedMilliCpus += change;
  }

  void changeClaimedMilliCpus(long change) {
    claimedMilliCpus += change;
  }

  /** Returns the CPUs that count toward the user's fair share. */
  long getChargedMilliCpus() {
    return usedMilliCpus + claimedMilliCpus;
  }

  /**
   * Returns how many more tasks the quota admits. The last one may exceed it, since small tasks
   * would otherwise never leave enough of it for a large one.
   */
  int countAdmittedTasks(Requirements requirements) {
    User limits = cluster.getUsers().get(user);
    if (limits == null || limits.getMaxSlots() == 0 || requirements.getMilliCpus() == 0) {
      return Integer.MAX_VALUE;
    }
    long freeMilliCpus =
        (long) limits.getMaxSlots() * WorkerPool.MILLI_CPUS_PER_SLOT - usedMilliCpus;
    return Math.clamp(
        Math.ceilDiv(freeMilliCpus, requirements.getMilliCpus()), 0, Integer.MAX_VALUE);
  }
}
