package dev.freezeframe.coordinator.node;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.join.JoinService;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.time.Duration;

/** Asks the leader whether a worker ID is in use, since a follower's state can be outdated. */
final class LiveWorkerLookup implements JoinService.WorkerRegistry {
  private static final RpcMethod<StringValue, BoolValue> IS_WORKER_LIVE =
      RpcMethod.of(
          "membership.is-worker-live",
          StringValue.parser(),
          BoolValue.parser(),
          NodeRole.COORDINATOR);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicatedCoordinator coordinator;
  private final Transport transport;

  LiveWorkerLookup(ReplicatedCoordinator coordinator, Transport transport) {
    this.coordinator = coordinator;
    this.transport = transport;
    transport
        .getRpcServer()
        .registerMethod(
            IS_WORKER_LIVE,
            (_, workerId) -> BoolValue.of(readAsLeader(new WorkerId(workerId.getValue()))));
  }

  @Override
  public boolean isLive(String workerId) throws RpcException, InterruptedException {
    NodeAddress leader =
        coordinator
            .getReplica()
            .getLeader()
            .orElseThrow(
                () -> new RpcException(RpcErrorCode.UNAVAILABLE, "the coordinator has no leader"))
            .getNodeAddress();
    try {
      return leader.identity().equals(transport.getIdentity())
          ? readAsLeader(new WorkerId(workerId))
          : transport
              .getRpcClient()
              .call(leader, IS_WORKER_LIVE, StringValue.of(workerId), CALL_TIMEOUT)
              .getValue();
    } catch (RpcException | RefusalException e) {
      throw new RpcException(
          RpcErrorCode.UNAVAILABLE, "the leader did not answer: " + e.getMessage(), e);
    }
  }

  private boolean readAsLeader(WorkerId workerId) throws InterruptedException {
    Futures.await(coordinator.getService().fenceIfExpired(workerId));
    Futures.await(coordinator.getService().confirmLeadership());
    WorkerState worker = Futures.await(coordinator.getService().getWorkers()).get(workerId);
    return worker != null && !worker.getFenced();
  }
}
