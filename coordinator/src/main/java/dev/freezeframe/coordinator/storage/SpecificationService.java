package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.Futures;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.LayerRequest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddressList;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells workers what to execute and where blobs are. It does not confirm leadership: apart from the
 * holders, which are hints, an assigned attempt's specification never changes.
 */
final class SpecificationService {
  private final CoordinatorService coordinator;

  SpecificationService(CoordinatorService coordinator) {
    this.coordinator = coordinator;
  }

  void registerMethods(RpcServer server) {
    server.registerMethod(
        StorageMethods.GET_SPECIFICATION,
        translateRefusals((_, attempt) -> getSpecification(attempt)));
    server.registerMethod(
        StorageMethods.GET_LAYER, translateRefusals((_, request) -> getLayer(request)));
    server.registerMethod(
        StorageMethods.LOCATE_BUNDLE, translateRefusals((_, attempt) -> locateBundle(attempt)));
  }

  private AttemptSpecification getSpecification(AttemptId attempt) throws InterruptedException {
    CompletableFuture<Map<String, WorkerState>> workers = coordinator.getWorkers();
    return SpecificationBuilder.buildSpecification(
        getRunOfAssignedAttempt(attempt), attempt.getTask(), Futures.await(workers));
  }

  private LayerContent getLayer(LayerRequest request) throws InterruptedException {
    CompletableFuture<Map<String, WorkerState>> workers = coordinator.getWorkers();
    AttemptId attempt = request.getAttempt();
    return new LayerStack(getRunOfAssignedAttempt(attempt), attempt.getTask())
        .describeLayer(request.getLayerIndex(), Futures.await(workers));
  }

  private RunView getRunOfAssignedAttempt(AttemptId attempt) throws InterruptedException {
    RunView run = getRunOfCurrentAttempt(attempt);
    if (run.tasks().get(attempt.getTask()).getPhase() != TaskState.Phase.ASSIGNED) {
      throw createRefusal(attempt, "assigned");
    }
    return run;
  }

  private WorkerAddressList locateBundle(AttemptId attempt) throws InterruptedException {
    SavedBundle saved =
        getRunOfCurrentAttempt(attempt)
            .tasks()
            .get(attempt.getTask())
            .getCurrent()
            .getResult()
            .getSaved();
    return WorkerAddressList.newBuilder()
        .addAllWorkers(
            Holders.resolveAddresses(
                saved.getHoldersList(), Futures.await(coordinator.getWorkers())))
        .build();
  }

  private RunView getRunOfCurrentAttempt(AttemptId attempt) throws InterruptedException {
    RunView run = Futures.await(coordinator.getRun(attempt.getRun()));
    if (Integer.compareUnsigned(attempt.getTask(), run.tasks().size()) >= 0
        || !run.getCurrentAttempt(attempt.getTask()).equals(attempt)) {
      throw createRefusal(attempt, "current");
    }
    return run;
  }

  private static RefusalException createRefusal(AttemptId attempt, String requiredState) {
    return new RefusalException(
        RefusalException.Code.CONFLICT,
        "attempt " + Identifiers.toBundleId(attempt) + " is not " + requiredState);
  }

  private static <Q, R> RpcServer.CallHandler<Q, R> translateRefusals(
      RpcServer.CallHandler<Q, R> handler) {
    return (peer, request) -> {
      try {
        return handler.handleCall(peer, request);
      } catch (RefusalException e) {
        throw new RpcException(
            e.getCode() == RefusalException.Code.NOT_LEADER
                ? RpcErrorCode.NOT_LEADER
                : RpcErrorCode.STALE,
            String.valueOf(e.getMessage()),
            e);
      }
    };
  }
}
