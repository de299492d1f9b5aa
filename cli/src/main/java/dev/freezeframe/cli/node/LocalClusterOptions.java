package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.transport.config.NodeProperties;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * Describes the nodes that {@link LocalCluster#start} creates. Existing nodes are not changed.
 *
 * @param workerCount by default 4 in a new cluster; an existing cluster grows to this number
 * @param machineCount the number of simulated machine IDs; by default one per worker
 * @param cgroupDirectory a delegated cgroup, in which each worker gets a child
 * @param coordinatorEntries further entries of each replica's {@code node.properties}
 * @param workerEntries further entries of each worker's {@code node.properties}
 */
public record LocalClusterOptions(
    int coordinatorCount,
    Optional<Integer> workerCount,
    Optional<Integer> machineCount,
    Optional<Path> cgroupDirectory,
    Map<String, String> coordinatorEntries,
    Map<String, Object> workerEntries) {
  public static final LocalClusterOptions DEFAULT =
      new LocalClusterOptions(
          3, Optional.empty(), Optional.empty(), Optional.empty(), Map.of(), Map.of());

  /** For a cluster that lasts for one command, so that its credentials protect no other user. */
  public static final LocalClusterOptions TEMPORARY =
      new LocalClusterOptions(
          DEFAULT.coordinatorCount(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Map.of(),
          Map.of(NodeProperties.SANDBOX, "auto"));

  static final int DEFAULT_WORKER_COUNT = 4;

  private static final int MAX_COORDINATOR_COUNT = 5;
  private static final int MAX_WORKER_COUNT = 2_000;

  public LocalClusterOptions {
    checkRange("--coordinators", coordinatorCount, 1, MAX_COORDINATOR_COUNT);
    workerCount.ifPresent(count -> checkRange("--workers", count, 0, MAX_WORKER_COUNT));
    machineCount.ifPresent(count -> checkRange("--machines", count, 1, MAX_WORKER_COUNT));
  }

  private static void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw CommandException.forInvalidInput(
          "%s is %d, expected %d to %d".formatted(option, value, minimum, maximum));
    }
  }
}
