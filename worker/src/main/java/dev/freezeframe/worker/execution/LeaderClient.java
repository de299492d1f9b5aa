package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.ConsumerRequest;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.LayerRequest;
import dev.freezeframe.protocol.StoredBackups;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerIdList;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Calls the storage methods of whichever coordinator leads. Thread-safe. */
final class LeaderClient implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPORT_RETRY_DELAY = Duration.ofSeconds(1);

  private final RpcClient rpc;

  private final ExecutorService reportExecutor = Executors.newVirtualThreadPerTaskExecutor();

  private final AtomicBoolean damageUnreported = new AtomicBoolean();
  private final AtomicBoolean reportingWorkers = new AtomicBoolean();
  private final SpecificationBatcher specifications =
      new SpecificationBatcher(request -> callLeader(StorageMethods.GET_SPECIFICATIONS, request));
  private Optional<NodeAddress> leader = Optional.empty();

  /** Runs the calls to the current leader. */
  private ExecutorService callExecutor = Executors.newVirtualThreadPerTaskExecutor();

  LeaderClient(RpcClient rpc) {
    this.rpc = rpc;
  }

  /** Fails the calls to the previous leader, which may never answer them. Does not block. */
  synchronized void setLeader(NodeAddress coordinator) {
    if (!leader.equals(Optional.of(coordinator))) {
      leader = Optional.of(coordinator);
      callExecutor.shutdownNow();
      callExecutor = Executors.newVirtualThreadPerTaskExecutor();
    }
  }

  AttemptSpecification getSpecification(AttemptId attempt)
      throws RpcException, InterruptedException {
    Optional<AttemptSpecification> batched =
        awaitReply(StorageMethods.GET_SPECIFICATIONS, specifications.requestSpecification(attempt));
    return batched.isPresent()
        ? batched.get()
        : callLeader(StorageMethods.GET_SPECIFICATION, attempt);
  }

  LayerContent getLayer(AttemptId attempt, ByteString layerKey)
      throws RpcException, InterruptedException {
    return callLeader(
        StorageMethods.GET_LAYER,
        LayerRequest.newBuilder().setAttempt(attempt).setLayerKey(layerKey).build());
  }

  List<WorkerAddress> locateBundle(AttemptId attempt) throws RpcException, InterruptedException {
    return callLeader(StorageMethods.LOCATE_BUNDLE, attempt).getWorkersList();
  }

  StoredBackups findObsoleteBackups(StoredBackups stored)
      throws RpcException, InterruptedException {
    return callLeader(CutMethods.FIND_OBSOLETE_BACKUPS, stored);
  }

  List<WorkerAddress> locateConsumer(AttemptId producer) throws RpcException, InterruptedException {
    return callLeader(
            StorageMethods.LOCATE_CONSUMER,
            ConsumerRequest.newBuilder().setProducer(producer).build())
        .getWorkersList();
  }

  List<WorkerAddress> samplePeers(WorkerAddress self) throws RpcException, InterruptedException {
    return callLeader(StorageMethods.SAMPLE_PEERS, self).getWorkersList();
  }

  /** Tells the leader, in the background and until it answers, that a pin is damaged. */
  void reportDamage() {
    if (!damageUnreported.getAndSet(true)) {
      reportExecutor.execute(this::sendDamageReport);
    }
  }

  /** Asks the leader, in the background and at most once a second, to audit {@code workers}. */
  void reportUnreachableWorkers(List<String> workers) {
    if (!workers.isEmpty() && !reportingWorkers.getAndSet(true)) {
      reportExecutor.execute(
          () -> sendWorkerReport(WorkerIdList.newBuilder().addAllWorkers(workers).build()));
    }
  }

  private void sendWorkerReport(WorkerIdList workers) {
    try {
      callLeader(StorageMethods.REPORT_UNREACHABLE, workers);
      Thread.sleep(REPORT_RETRY_DELAY);
    } catch (RpcException | InterruptedException _) {
      // The next failed fetch reports them again.
    } finally {
      reportingWorkers.set(false);
    }
  }

  @Override
  public void close() {
    reportExecutor.shutdownNow();
  }

  private void sendDamageReport() {
    try {
      try {
        damageUnreported.set(false);
        callLeader(StorageMethods.REPORT_DAMAGE, Empty.getDefaultInstance());
      } catch (RpcException _) {
        Thread.sleep(REPORT_RETRY_DELAY);
        reportDamage();
      }
    } catch (InterruptedException _) {
      // The worker is stopping, and its next incarnation will be audited.
    }
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) throws RpcException, InterruptedException {
    Future<R> call;
    synchronized (this) {
      NodeAddress address =
          leader.orElseThrow(() -> new RpcException(RpcErrorCode.NOT_LEADER, "no leader is known"));

      call = callExecutor.submit(() -> rpc.call(address, method, request, CALL_TIMEOUT));
    }
    return awaitReply(method, call);
  }

  private static <T> T awaitReply(RpcMethod<?, ?> method, Future<T> call)
      throws RpcException, InterruptedException {
    try {
      return call.get();

    } catch (ExecutionException e) {
      throw e.getCause() instanceof RpcException cause
          ? cause
          : new RpcException(RpcErrorCode.INTERNAL, method.name() + " failed", e);
    }
  }
}
