package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes workers. */
public final class NodeDocuments {
  private NodeDocuments() {}

  public static NodeInfo describeWorker(WorkerState worker, ClusterView cluster) {
    WorkerDescriptor registration = worker.getRegistration();
    WorkerAddress address = registration.getAddress();
    return new NodeInfo(
        address.getWorker(),
        NodeInfo.Role.WORKER,
        getWorkerState(worker, cluster),
        false,
        address.getMachine(),
        registration.getPid(),
        registration.getVersion(),
        address.getHost() + ":" + address.getPort(),
        registration.getSlots(),
        new TreeMap<>(registration.getLabelsMap()),
        findDetail(address, cluster));
  }

  private static @Nullable String findDetail(WorkerAddress worker, ClusterView cluster) {
    String reason = cluster.avoidedMachines().get(MachineId.of(worker));
    return reason == null ? null : "avoided: " + reason;
  }

  public static NodeInfo.State getWorkerState(WorkerState worker, ClusterView cluster) {
    WorkerAddress address = worker.getRegistration().getAddress();
    if (worker.getFenced()) {
      return NodeInfo.State.FENCED;
    }
    if (!cluster.reachableWorkers().contains(WorkerId.of(address))) {
      return NodeInfo.State.UNREACHABLE;
    }
    return cluster.drainedMachines().contains(MachineId.of(address))
            || cluster.leavingWorkers().contains(WorkerId.of(address))
        ? NodeInfo.State.DRAINING
        : NodeInfo.State.READY;
  }
}
