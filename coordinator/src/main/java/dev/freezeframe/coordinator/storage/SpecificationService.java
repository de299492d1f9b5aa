package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.coordinator.storage.maintenance.RepairPlanner;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.ConsumerRequest;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.LayerRequest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SpecificationBatch;
import dev.freezeframe.protocol.SpecificationBatchRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerAddressList;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Tells workers what to execute and where blobs are. It does not confirm leadership: the files of
 * an assigned attempt never change. Their holders and their division into layers can.
 */
final class SpecificationService {
  private static final int SAMPLED_PEER_COUNT = 4;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final CoordinatorService coordinator;
  private final RecentRunViews recentViews;
  private final InputPrefetcher prefetcher;
  private final LayerPrefetcher layerPrefetcher;
  private final EarlierOutputFinder earlierOutputs;
  private final ConsumerTrees consumerTrees = new ConsumerTrees();

  SpecificationService(
      CoordinatorService coordinator,
      RecentRunViews recentViews,
      InputPrefetcher prefetcher,
      LayerPrefetcher layerPrefetcher) {
    this.coordinator = coordinator;
    this.recentViews = recentViews;
    this.earlierOutputs = new EarlierOutputFinder(coordinator);
    this.prefetcher = prefetcher;
    this.layerPrefetcher = layerPrefetcher;
  }

  void registerMethods(RpcServer server) {
    server.registerMethod(
        StorageMethods.GET_SPECIFICATION,
        translateRefusals((_, attempt) -> getSpecification(attempt)));
    server.registerMethod(
        StorageMethods.GET_SPECIFICATIONS,
        translateRefusals((_, request) -> getSpecifications(request)));
    server.registerMethod(
        StorageMethods.GET_LAYER, translateRefusals((_, request) -> getLayer(request)));
    server.registerMethod(
        StorageMethods.LOCATE_BUNDLE, translateRefusals((_, attempt) -> locateBundle(attempt)));
    server.registerMethod(
        StorageMethods.LOCATE_CONSUMER, translateRefusals((_, request) -> locateConsumer(request)));
    server.registerMethod(
        StorageMethods.SAMPLE_PEERS, translateRefusals((_, worker) -> samplePeers(worker)));
  }

  private WorkerAddressList samplePeers(WorkerAddress worker) throws InterruptedException {
    List<WorkerAddress> peers =
        new ArrayList<>(RepairPlanner.listTargets(Futures.await(coordinator.getCluster())));
    peers.removeIf(peer -> peer.getMachine().equals(worker.getMachine()));
    Collections.shuffle(peers);
    return WorkerAddressList.newBuilder()
        .addAllWorkers(peers.subList(0, Math.min(peers.size(), SAMPLED_PEER_COUNT)))
        .build();
  }

  private SpecificationBatch getSpecifications(SpecificationBatchRequest request)
      throws InterruptedException {
    SpecificationBatch.Builder batch = SpecificationBatch.newBuilder();
    int sizeBytes = 0;
    for (int index = 0;
        index < request.getAttemptsCount() && sizeBytes < MAX_BATCH_BYTES;
        index++) {
      try {
        AttemptSpecification specification = getSpecification(request.getAttempts(index));
        sizeBytes += specification.getSerializedSize();
        batch.putSpecifications(index, specification);
      } catch (RefusalException _) {
        // The worker asks for this one alone, and then gets the reason.
      }
    }
    return batch.build();
  }

  private AttemptSpecification getSpecification(AttemptId attempt) throws InterruptedException {
    RecentRunViews.Views views = getViewsOfAssignedAttempt(attempt);
    RunView run = views.run();
    prefetcher.watchRun(run);
    Map<WorkerId, WorkerState> workers = views.workers();
    AttemptSpecification built =
        SpecificationBuilder.buildSpecification(run, attempt.getTask(), workers);
    AttemptSpecification specification =
        earlierOutputs
            .findOutputs(run, attempt.getTask(), workers)
            .map(outputs -> built.toBuilder().setEarlierOutputs(outputs).build())
            .orElse(built);
    WorkerState consumer =
        workers.get(
            WorkerId.of(
                TaskStates.getLiveAttempt(run.tasks().get(attempt.getTask()), attempt.getNumber())
                    .getWorker()));
    return consumer == null
        ? specification
        : consumerTrees.addEarlierConsumers(
            specification,
            attempt.getRun(),
            consumer.getRegistration().getAddress(),
            parent -> {
              WorkerState state = workers.get(WorkerId.of(parent));
              return state != null && !state.getFenced();
            });
  }

  private WorkerAddressList locateConsumer(ConsumerRequest request) throws InterruptedException {
    AttemptId producer = request.getProducer();
    OptionalInt consumer =
        OutputConsumers.findJoiningTask(
            getViewsOfAssignedAttempt(producer).run().graph(), producer.getTask());
    WorkerAddressList.Builder planned = WorkerAddressList.newBuilder();
    if (consumer.isPresent()) {
      Futures.await(coordinator.planWorker(producer.getRun(), consumer.getAsInt()))
          .ifPresent(planned::addWorkers);
    }
    return planned.build();
  }

  private LayerContent getLayer(LayerRequest request) throws InterruptedException {
    RecentRunViews.Views views = getViewsOfAssignedAttempt(request.getAttempt());
    int task = request.getAttempt().getTask();
    LayerStack stack = new LayerStack(views.run(), task);
    LayerContent content = stack.describeLayer(request.getLayerKey(), views.workers());
    if (request.getLayerKey().equals(stack.listKeys().getFirst())) {
      layerPrefetcher.prefetchForDependents(views, task, content);
    }
    return content;
  }

  private RecentRunViews.Views getViewsOfAssignedAttempt(AttemptId attempt)
      throws InterruptedException {
    Predicate<RunView> isAssigned =
        run ->
            (isCurrent(run, attempt) || isDuplicate(run, attempt))
                && run.tasks().get(attempt.getTask()).getPhase() == TaskState.Phase.ASSIGNED
                // The inputs of a suspended attempt are unknown, and its worker asks again.
                && !TaskStates.isSuspended(run.tasks().get(attempt.getTask()));
    RecentRunViews.Views views = recentViews.getViews(attempt.getRun(), isAssigned);
    if (!isAssigned.test(views.run())) {
      throw createRefusal(attempt, isCurrent(views.run(), attempt) ? "assigned" : "current");
    }
    return views;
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
    if (!isCurrent(run, attempt)) {
      throw createRefusal(attempt, "current");
    }
    return run;
  }

  private static boolean isCurrent(RunView run, AttemptId attempt) {
    return run.graph().hasTask(attempt.getTask())
        && run.getCurrentAttempt(attempt.getTask()).equals(attempt);
  }

  private static boolean isDuplicate(RunView run, AttemptId attempt) {
    return run.graph().hasTask(attempt.getTask())
        && TaskStates.isDuplicate(run.tasks().get(attempt.getTask()), attempt.getNumber());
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
