package dev.freezeframe.faults.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The faults that scenarios need. Each method returns once its fault has been applied. */
public interface Faults {
  /** Partitions {@code machines} from all other machines. */
  void isolateMachines(List<String> machines) throws IOException;

  /** Partitions the replicas from each other. Clients and workers still reach them. */
  void separateReplicas() throws IOException;

  void healPartitions() throws IOException;

  /** Makes one task on each of {@code machines} go on sending without calling {@code receive}. */
  void prepareBursts(List<String> machines) throws IOException;

  /**
   * Makes the prepared task on each of {@code machines} send a burst, and waits until it has been
   * sent.
   */
  void requestBursts(List<String> machines) throws IOException, InterruptedException;

  /** Gives the worker and the tasks of {@code machine} a small share of {@code duration}. */
  void throttleMachine(String machine, Duration duration) throws IOException, InterruptedException;

  /** Kills the process of a replica and starts it again. */
  void crashReplica(String nodeId) throws IOException, InterruptedException;

  /** Applies a series of random faults, and undoes each one. */
  void applyRandomFaults() throws IOException, InterruptedException;
}
