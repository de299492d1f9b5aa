package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.List;

/**
 * A private copy of one run and the workers, to which another thread applies a record that changes
 * many tasks. {@link Run#adoptFork} then takes over the result. Confined to one thread at a time.
 */
public final class RunFork {
  private final ClusterState cluster;
  private final Run run;
  final List<TaskState> previousTasks;

  /** The tasks whose state or readiness has changed. */
  final BitSet changedTasks = new BitSet();

  /** Those of {@link #changedTasks} that a worker may have to be told about. */
  final BitSet announcedTasks = new BitSet();

  RunFork(ClusterState cluster, Run run) {
    this.cluster = cluster;
    this.run = run;
    this.previousTasks = run.createView().tasks();
    cluster.addListener(new ChangeCollector());
  }

  public ClusterState getCluster() {
    return cluster;
  }

  public Run getRun() {
    return run;
  }

  private final class ChangeCollector implements StateListener {
    @Override
    public void onTaskChanged(Run changed, int task, TaskState previous) {
      changedTasks.set(task);
      if (!Placement.listPlacements(previous).isEmpty()
          || !Placement.listPlacements(changed.getTask(task)).isEmpty()
          || changed.getGraph().hasChannels(task)) {
        announcedTasks.set(task);
      }
    }

    @Override
    public void onReadinessChanged(Run changed, int task) {
      changedTasks.set(task);
    }

    @Override
    public void onManyTasksChanged(Run changed, BitSet tasks) {
      changedTasks.or(tasks);
    }
  }
}
