package dev.freezeframe.coordinator.storage;

import com.google.protobuf.MessageLite;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.OutputLocation;
import dev.freezeframe.protocol.OutputLocations;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerAddressList;
import dev.freezeframe.protocol.WorkerIdList;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Lets a follower forward large files between clients and workers. It takes every address and
 * decision from a leader that a quorum has confirmed, and none from its own state.
 */
final class BulkTransferLookup {
  /** Also checks that the attempts are current. */
  private static final RpcMethod<BulkDownloadRequest, OutputLocations> LOCATE_OUTPUTS =
      RpcMethod.of(
          "storage.locateOutputs",
          BulkDownloadRequest.parser(),
          OutputLocations.parser(),
          NodeRole.COORDINATOR);

  private static final RpcMethod<WorkerIdList, WorkerAddressList> LOCATE_WORKERS =
      RpcMethod.of(
          "storage.locateWorkers",
          WorkerIdList.parser(),
          WorkerAddressList.parser(),
          NodeRole.COORDINATOR);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final CoordinatorService coordinator;
  private final RpcClient rpc;
  private final Supplier<Optional<CoordinatorEndpoint>> leaderLookup;

  BulkTransferLookup(
      CoordinatorService coordinator,
      RpcClient rpc,
      Supplier<Optional<CoordinatorEndpoint>> leaderLookup) {
    this.coordinator = coordinator;
    this.rpc = rpc;
    this.leaderLookup = leaderLookup;
  }

  void registerMethods(RpcServer server, UploadService uploads) {
    server.registerMethod(LOCATE_OUTPUTS, (_, request) -> locateOutputs(request));
    server.registerMethod(
        LOCATE_WORKERS,
        (_, request) -> {
          try {
            Futures.await(coordinator.confirmLeadership());
            return WorkerAddressList.newBuilder()
                .addAllWorkers(uploads.resolveWorkers(request.getWorkersList()))
                .build();
          } catch (RefusalException e) {
            throw new RpcException(RpcErrorCode.UNAVAILABLE, "the replica no longer leads", e);
          }
        });
  }

  List<WorkerAddress> resolveWorkers(List<String> workerIds) {
    return callLeader(LOCATE_WORKERS, WorkerIdList.newBuilder().addAllWorkers(workerIds).build())
        .getWorkersList();
  }

  OutputCatalog createCatalog(BulkDownloadRequest request) {
    return new OutputCatalog() {
      @Override
      public List<OutputLocation> locateOutputs() {
        return fetchLocations(request);
      }

      @Override
      public void checkAttemptsCurrent() {
        fetchLocations(request.toBuilder().clearFiles().build());
      }
    };
  }

  private List<OutputLocation> fetchLocations(BulkDownloadRequest request) {
    OutputLocations reply = callLeader(LOCATE_OUTPUTS, request);
    if (reply.hasFailure()) {
      throw new ApiException(
          ErrorCode.valueOf(reply.getFailure().getError().toUpperCase(Locale.ROOT)),
          reply.getFailure().getMessage());
    }
    return reply.getLocationsList();
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) {
    CoordinatorEndpoint leader =
        leaderLookup
            .get()
            .orElseThrow(
                () -> new ApiException(ErrorCode.NO_LEADER, "this replica knows of no leader"));
    try {
      return rpc.call(leader.getNodeAddress(), method, request, CALL_TIMEOUT);
    } catch (RpcException e) {
      throw new ApiException(ErrorCode.NO_LEADER, "the leader did not answer: " + e.getMessage());
    }
  }

  private OutputLocations locateOutputs(BulkDownloadRequest request) throws InterruptedException {
    OutputLocations.Builder reply = OutputLocations.newBuilder();
    try {
      List<AttemptId> attempts = request.getAttemptsList();
      if (attempts.isEmpty()) {
        throw ApiException.createInvalidRequest("attempts must not be empty");
      }
      String run = attempts.getFirst().getRun();
      RunView view = Futures.await(coordinator.getRun(run));
      for (AttemptId attempt : attempts) {
        if (attempt.getTask() < 0 || attempt.getTask() >= view.tasks().size()) {
          throw ApiException.createInvalidRequest(
              "run %s has no task with index %d".formatted(run, attempt.getTask()));
        }
      }
      new LeaderOutputCatalog(coordinator, run, List.of(), attempts).checkAttemptsCurrent();
      if (request.getFilesCount() > 0) {
        List<OutputSelection> selections =
            OutputSelection.selectOutputs(
                Futures.await(coordinator.getRun(run)),
                request.getFilesList().stream().map(FileEntry::getPath).toList());
        if (!Set.copyOf(attempts)
            .containsAll(selections.stream().map(OutputSelection::attempt).toList())) {
          throw new ApiException(
              ErrorCode.NOT_FOUND,
              "a requested file is now the output of an attempt that is not among attempts");
        }
        reply.addAllLocations(
            new LeaderOutputCatalog(coordinator, run, selections, attempts).locateOutputs());
      }
    } catch (ApiException | RefusalException e) {
      reply.setFailure(Download.describeFailure(e));
    }
    return reply.build();
  }
}
