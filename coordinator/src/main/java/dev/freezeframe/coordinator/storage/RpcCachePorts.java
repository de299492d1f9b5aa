package dev.freezeframe.coordinator.storage;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.reuse.CachePorts;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.HostComparison;
import dev.freezeframe.protocol.HostComparisonRequest;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;

/** Connects the action cache to this replica and to the workers. */
public record RpcCachePorts(CoordinatorService coordinator, StorageClient client)
    implements CachePorts {
  @Override
  public Optional<List<RunHeader>> listRuns() throws InterruptedException {
    return awaitUnlessRefused(coordinator.getCluster()).map(ClusterView::runs);
  }

  @Override
  public Optional<RunView> findRun(String id) throws InterruptedException {
    return awaitUnlessRefused(coordinator.getRun(id));
  }

  @Override
  public boolean isSuspect(WorkerAddress worker) {
    return client.isSuspect(worker);
  }

  @Override
  public Map<Digest, ByteString> readBlobs(WorkerAddress holder, Collection<Digest> digests)
      throws IOException {
    return client.readBlobs(holder, digests);
  }

  @Override
  public HostComparison compareHostFiles(WorkerAddress worker, HostComparisonRequest request)
      throws IOException {
    return client.compareHostFiles(worker, request);
  }

  @Override
  public SharedPinReceipt sharePins(WorkerAddress holder, SharedPinRequest request)
      throws IOException {
    return client.sharePins(holder, request);
  }

  private static <T> Optional<T> awaitUnlessRefused(Future<T> read) throws InterruptedException {
    try {
      return Optional.of(Futures.await(read));
    } catch (RefusalException _) {
      return Optional.empty();
    }
  }
}
