package dev.freezeframe.coordinator.node;

import com.google.protobuf.Empty;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerAddressList;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Compares which replicas can open connections to the workers. Workers open the sessions, but
 * inspection, downloads and the confirmation of outputs need the other direction.
 */
final class WorkerProber {
  /** Returns those of the workers that answer the called replica. */
  private static final RpcMethod<WorkerAddressList, WorkerAddressList> PROBE_WORKERS =
      RpcMethod.of(
          "replica.probe-workers",
          WorkerAddressList.parser(),
          WorkerAddressList.parser(),
          NodeRole.COORDINATOR);

  private static final int SAMPLE_SIZE = 5;
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(4);

  private final RpcClient rpc;

  WorkerProber(Transport transport) {
    this.rpc = transport.getRpcClient();
    transport.getRpcServer().registerMethod(PROBE_WORKERS, (_, sample) -> probeWorkers(sample));
  }

  /** Returns a follower that most of a sample of workers answer, if at most half answer here. */
  Optional<CoordinatorEndpoint> findBetterReplica(
      ClusterView cluster, List<CoordinatorEndpoint> followers) {
    if (followers.isEmpty()) {
      return Optional.empty();
    }
    WorkerAddressList sample = selectSample(cluster);
    if (sample.getWorkersCount() == 0 || isMajority(probeWorkers(sample), sample)) {
      return Optional.empty();
    }
    return followers.stream()
        .filter(follower -> isMajority(askFollower(follower, sample), sample))
        .findFirst();
  }

  /** Every leader takes the same sample, so that leadership does not move back and forth. */
  private static WorkerAddressList selectSample(ClusterView cluster) {
    Set<String> machines = new HashSet<>();
    return WorkerAddressList.newBuilder()
        .addAllWorkers(
            cluster.workers().values().stream()
                .map(worker -> worker.getRegistration().getAddress())
                .filter(worker -> cluster.reachableWorkers().contains(WorkerId.of(worker)))
                .sorted(Comparator.comparing(WorkerAddress::getWorker))
                .filter(worker -> machines.add(worker.getMachine()))
                .limit(SAMPLE_SIZE)
                .toList())
        .build();
  }

  private static boolean isMajority(WorkerAddressList answered, WorkerAddressList sample) {
    return 2 * answered.getWorkersCount() > sample.getWorkersCount();
  }

  private WorkerAddressList askFollower(CoordinatorEndpoint follower, WorkerAddressList sample) {
    try {
      return rpc.call(
          follower.getNodeAddress(), PROBE_WORKERS, sample, PING_TIMEOUT.multipliedBy(2));
    } catch (RpcException _) {
      return WorkerAddressList.getDefaultInstance();
    }
  }

  private WorkerAddressList probeWorkers(WorkerAddressList sample) {
    return WorkerAddressList.newBuilder()
        .addAllWorkers(
            sample.getWorkersList().stream()
                .gather(Gatherers.mapConcurrent(SAMPLE_SIZE, this::pingWorker))
                .flatMap(Optional::stream)
                .toList())
        .build();
  }

  private Optional<WorkerAddress> pingWorker(WorkerAddress worker) {
    try {
      rpc.call(
          NodeAddress.of(worker), StorageMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT);
      return Optional.of(worker);
    } catch (RpcException _) {
      return Optional.empty();
    }
  }
}
