package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.HistoryChunk;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Connects the {@link HistoryRecorder}s of one worker to its first peer, the <em>holder</em>. */
final class HistoryUploads {
  /** The history that would exceed this sum ends there. */
  private static final long MAX_TOTAL_BYTES = 16 << 20;

  private final WorkerContext context;
  private final Set<HistoryRecorder> recorders = new LinkedHashSet<>();

  /** Empty while nothing is recorded. */
  private Optional<WorkerAddress> holder = Optional.empty();

  private long totalBytes;

  HistoryUploads(WorkerContext context) {
    this.context = context;
  }

  void addRecorder(HistoryRecorder recorder) {
    recorders.add(recorder);
    chooseHolder();
  }

  void removeRecorder(HistoryRecorder recorder, int byteCount) {
    recorders.remove(recorder);
    totalBytes -= byteCount;
    chooseHolder();
  }

  boolean tryReserveBytes(int byteCount) {
    boolean fits = totalBytes + byteCount <= MAX_TOTAL_BYTES;
    totalBytes += fits ? byteCount : 0;
    return fits;
  }

  boolean isHolder(WorkerAddress worker) {
    return holder.equals(Optional.of(worker));
  }

  void chooseHolder() {
    Optional<WorkerAddress> previous = holder;
    holder = recorders.isEmpty() ? Optional.empty() : context.peers.stream().findFirst();
    if (!holder.equals(previous)) {
      previous.ifPresent(context::releaseIfUnused);
      // This opens the connection before the first message needs it.
      sendChunk(HistoryChunk.newBuilder());
      holder.ifPresent(this::handleConnected);
    }
  }

  /** Chunks may have been lost with an earlier connection, or with an earlier incarnation. */
  void handleConnected(WorkerAddress worker) {
    if (isHolder(worker)) {
      List.copyOf(recorders).forEach(HistoryRecorder::repeatUpload);
    }
  }

  void sendChunk(HistoryChunk.Builder chunk) {
    holder.ifPresent(
        worker ->
            context.network.sendPull(worker, ChannelPull.newBuilder().setHistory(chunk).build()));
  }
}
