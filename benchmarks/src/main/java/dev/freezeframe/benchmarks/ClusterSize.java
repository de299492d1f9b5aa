package dev.freezeframe.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.cluster.NodeInfo;
import java.util.List;

/** The size of a cluster, counting its ready workers. */
record ClusterSize(int machineCount, int workerCount, int slotCount) {
  static ClusterSize of(List<NodeInfo> nodes) {
    List<NodeInfo> workers =
        nodes.stream()
            .filter(
                node -> node.role() == NodeInfo.Role.WORKER && node.state() == NodeInfo.State.READY)
            .toList();
    return new ClusterSize(
        (int) workers.stream().map(NodeInfo::machine).distinct().count(),
        workers.size(),
        workers.stream().mapToInt(worker -> requireNonNull(worker.slots())).sum());
  }
}
