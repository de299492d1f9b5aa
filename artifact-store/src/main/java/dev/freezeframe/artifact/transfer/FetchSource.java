package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;
import java.util.Map;

/** A worker to ask for a blob. */
sealed interface FetchSource {
  WorkerAddress worker();

  /** Has pinned the blob. */
  record Holder(WorkerAddress worker) implements FetchSource {}

  /**
   * Several workers, each of which sends a part of the blob. See {@link StripedDownload}.
   *
   * @param areHolders false for earlier consumers
   */
  record Striped(List<WorkerAddress> workers, boolean areHolders) implements FetchSource {
    @Override
    public WorkerAddress worker() {
      return workers.getFirst();
    }
  }

  /** Has the blob only in its cache, if at all, or is about to fetch it. */
  record EarlierConsumer(WorkerAddress worker) implements FetchSource {}

  /** Forwards each blob from its holder. See {@link BlobProxy}. */
  record Proxy(WorkerAddress worker, Map<Digest, WorkerAddress> holderByBlob)
      implements FetchSource {}
}
