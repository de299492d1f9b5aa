package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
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

/** What the {@link ActionCache} asks of the coordinator and of workers. Methods may block. */
public interface CachePorts {
  /** Returns the retained runs in order of submission, or nothing unless this replica leads. */
  Optional<List<RunHeader>> listRuns() throws InterruptedException;

  Optional<RunView> findRun(String id) throws InterruptedException;

  /** Returns whether {@code worker} has recently failed to answer. */
  boolean isSuspect(WorkerAddress worker);

  /** The result lacks the blobs that {@code holder} does not have. */
  Map<Digest, ByteString> readBlobs(WorkerAddress holder, Collection<Digest> digests)
      throws IOException;

  HostComparison compareHostFiles(WorkerAddress worker, HostComparisonRequest request)
      throws IOException;

  SharedPinReceipt sharePins(WorkerAddress holder, SharedPinRequest request) throws IOException;
}
