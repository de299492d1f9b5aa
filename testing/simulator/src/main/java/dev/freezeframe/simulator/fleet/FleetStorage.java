package dev.freezeframe.simulator.fleet;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.artifact.transfer.StorageServer;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.execution.SpecificationBatcher;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Puts the load of one worker's storage on the coordinator, without storing anything. */
final class FleetStorage {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int SHA256_BYTES = 32;
  private static final int BLOB_BYTES = 100_000;

  private final RpcClient rpc;
  private final List<Incarnation> holders;
  private final SpecificationBatcher specifications =
      new SpecificationBatcher(request -> callLeader(StorageMethods.GET_SPECIFICATIONS, request));
  private volatile @Nullable NodeAddress leader;

  /** Receipts name {@code incarnation} and {@code peer}, which must be on different machines. */
  FleetStorage(Transport transport, Incarnation incarnation, Incarnation peer) {
    rpc = transport.getRpcClient();
    holders = List.of(incarnation, peer);
    transport
        .getRpcServer()
        .registerMethod(StorageMethods.PING, (_, _) -> StorageStatus.getDefaultInstance());
    StorageServer.registerHandler(
        transport.getRpcServer(),
        StorageMethods.LIST_PINS,
        (_, _) -> PinInventory.newBuilder().setIncarnation(incarnation).build());
    StorageServer.registerHandler(
        transport.getRpcServer(),
        StorageMethods.DESCRIBE_LOG,
        (_, _) -> SavedBundle.getDefaultInstance());
    StorageServer.registerHandler(
        transport.getRpcServer(),
        StorageMethods.CHECK_PINS,
        (request, _) -> {
          PinInventory.Builder inventory = PinInventory.newBuilder().setIncarnation(incarnation);
          request.getBundleIdsList().forEach(id -> inventory.addPinsBuilder().setBundleId(id));
          return inventory.build();
        });
  }

  void setLeader(NodeAddress leader) {
    this.leader = leader;
  }

  /** Retries until the leader answers or the thread is interrupted. */
  AttemptSpecification fetchSpecification(AttemptId attempt) throws InterruptedException {
    while (true) {
      try {
        Optional<AttemptSpecification> batched = specifications.requestSpecification(attempt).get();
        return batched.isPresent()
            ? batched.get()
            : callLeader(StorageMethods.GET_SPECIFICATION, attempt);
      } catch (RpcException | ExecutionException _) {
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) throws RpcException {
    return rpc.call(requireNonNull(leader), method, request, CALL_TIMEOUT);
  }

  /** Returns a receipt with a random digest for each of {@code outputPaths}. */
  SavedBundle createReceipt(AttemptId attempt, List<String> outputPaths) {
    Bundle.Builder bundle = Bundle.newBuilder().setId(Identifiers.toBundleId(attempt));
    for (String path : outputPaths) {
      byte[] sha256 = new byte[SHA256_BYTES];
      ThreadLocalRandom.current().nextBytes(sha256);
      bundle.addEntries(
          FileEntry.newBuilder().setPath(path).setFile(Digests.createDigest(sha256, BLOB_BYTES)));
    }
    return SavedBundle.newBuilder().setBundle(bundle).addAllHolders(holders).build();
  }
}
