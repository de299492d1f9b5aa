package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.HistoryChunk;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Connects the {@link HistoryRecorder}s of one worker to its first peers, the <em>holders</em>. */
final class HistoryUploads {
  /** The history that would exceed this sum ends there. */
  private static final long MAX_TOTAL_BYTES = 16 << 20;

  /** A history survives the loss of its worker together with one other. */
  private static final int HOLDER_COUNT = 2;

  private final WorkerContext context;
  private final Set<HistoryRecorder> recorders = new LinkedHashSet<>();

  /** Empty while nothing is recorded. */
  private List<WorkerAddress> holders = List.of();

  private long totalBytes;

  HistoryUploads(WorkerContext context) {
    this.context = context;
  }

  void addRecorder(HistoryRecorder recorder) {
    recorders.add(recorder);
    chooseHolders();
  }

  void removeRecorder(HistoryRecorder recorder, int byteCount) {
    recorders.remove(recorder);
    totalBytes -= byteCount;
    chooseHolders();
  }

  boolean tryReserveBytes(int byteCount) {
    boolean fits = totalBytes + byteCount <= MAX_TOTAL_BYTES;
    totalBytes += fits ? byteCount : 0;
    return fits;
  }

  boolean isHolder(WorkerAddress worker) {
    return holders.contains(worker);
  }

  void chooseHolders() {
    List<WorkerAddress> previous = holders;
    holders = context.peers.stream().limit(recorders.isEmpty() ? 0 : HOLDER_COUNT).toList();
    previous.stream().filter(worker -> !isHolder(worker)).forEach(context::releaseIfUnused);
    if (!previous.containsAll(holders)) {
      // This opens the connections before the first message needs them.
      sendChunk(HistoryChunk.newBuilder());
      List.copyOf(recorders).forEach(HistoryRecorder::repeatUpload);
    }
  }

  /** Chunks may have been lost with an earlier connection, or with an earlier incarnation. */
  void handleConnected(WorkerAddress worker) {
    if (isHolder(worker)) {
      List.copyOf(recorders).forEach(HistoryRecorder::repeatUpload);
    }
  }

  void sendChunk(HistoryChunk.Builder chunk) {
    holders.forEach(
        worker ->
            context.network.sendPull(worker, ChannelPull.newBuilder().setHistory(chunk).build()));
  }
}
