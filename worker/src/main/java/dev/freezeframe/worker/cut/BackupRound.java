package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.PartBackup;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.log.LogFiles;
import dev.freezeframe.worker.channel.log.LogReader;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Makes sure, once, that one peer has the recorded cuts of some attempts. */
final class BackupRound {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MESSAGES_PER_EPOCH_CHECK = 64;

  /** The peer has no space, or its disk has failed the write. */
  private static final Set<RpcErrorCode> REFUSAL_CODES =
      Set.of(RpcErrorCode.RESOURCE_EXHAUSTED, RpcErrorCode.INTERNAL);

  private record Source(Endpoint endpoint, CutPart part) {
    boolean isCurrent() {
      return endpoint.hasRecordedCut(new Epoch(part.getEpoch()));
    }
  }

  /** A peer's missing entries, or nothing if the call failed. */
  private record Answer(WorkerAddress peer, Optional<CutBackup> missing) {}

  private final RpcClient rpc;
  private final LogFiles logs;
  private final long ownerNonce;
  private final Map<AttemptId, Source> sources = new HashMap<>();
  private final CutBackup.Builder entries = CutBackup.newBuilder();
  private volatile String lastFailure = "no peer answered";
  private volatile boolean hasUnreachablePeer;

  BackupRound(RpcClient rpc, LogFiles logs, long ownerNonce) {
    this.ownerNonce = ownerNonce;
    this.rpc = rpc;
    this.logs = logs;
  }

  /** Includes the attempt's recorded cut, and returns false if it has none. */
  boolean addAttempt(LocalAttempt attempt) {
    Endpoint endpoint = attempt.getEndpoint();
    Optional<CutPart> part = attempt.readRecordedPart();
    if (part.isEmpty()) {
      return false;
    }
    sources.put(endpoint.getAttempt(), new Source(endpoint, part.get()));
    PartBackup.Builder entry =
        PartBackup.newBuilder()
            .setAttempt(endpoint.getAttempt())
            .setEpoch(part.get().getEpoch())
            .setOwnerNonce(ownerNonce);
    entries.addEntries(entry.setMaxBytes(part.get().getSerializedSize()).build());
    List<LogRange> ranges = endpoint.getUnconsumedRanges();
    if (!ranges.isEmpty()) {
      long maxBytes = ranges.stream().mapToLong(endpoint::getMaxRangeBytes).sum();
      entries.addEntries(entry.addAllRanges(ranges).setMaxBytes(maxBytes));
    }
    return true;
  }

  /**
   * Returns the first peer that stores everything. Ends early if a cut is no longer current.
   *
   * @param hedgeDelay how long a peer has to answer before the next is asked as well
   */
  Optional<WorkerAddress> copyToAnyPeer(List<WorkerAddress> peers, Duration hedgeDelay)
      throws InterruptedException {
    CutBackup request = entries.build();
    Queue<WorkerAddress> unaskedPeers = new ArrayDeque<>(peers);
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    for (int pendingCount = 0;
        (pendingCount > 0 || !unaskedPeers.isEmpty()) && areCutsCurrent(); ) {
      WorkerAddress nextPeer = unaskedPeers.poll();
      if (nextPeer != null) {
        pendingCount++;
        Thread.startVirtualThread(() -> answers.add(askPeer(nextPeer, request)));
      }
      Answer answer = answers.poll(hedgeDelay.toNanos(), TimeUnit.NANOSECONDS);
      if (answer != null) {
        pendingCount--;
        if (answer.missing().isPresent()
            && tryUpload(answer.peer(), answer.missing().get().getEntriesList())) {
          return Optional.of(answer.peer());
        }
      }
    }
    return Optional.empty();
  }

  String getLastFailure() {
    return lastFailure;
  }

  /**
   * Returns, after a failed copy, whether waiting cannot help: every peer has answered and could
   * not store it, or a log is unreadable.
   */
  boolean isCopyImpossible() {
    return !hasUnreachablePeer && areCutsCurrent();
  }

  boolean areCutsCurrent() {
    return sources.values().stream().allMatch(Source::isCurrent);
  }

  private void recordFailure(WorkerAddress peer, IOException failure) {
    lastFailure = peer.getWorker() + ": " + failure.getMessage();
    if (failure instanceof RpcException rpcFailure
        && !REFUSAL_CODES.contains(rpcFailure.getCode())) {
      hasUnreachablePeer = true;
    }
  }

  private Answer askPeer(WorkerAddress peer, CutBackup request) {
    try {
      CutBackup missing =
          rpc.call(NodeAddress.of(peer), CutMethods.FIND_MISSING_BACKUPS, request, IDLE_TIMEOUT);
      return new Answer(peer, Optional.of(missing));
    } catch (RpcException e) {
      recordFailure(peer, e);
      return new Answer(peer, Optional.empty());
    }
  }

  /** Parts go first, so counters are readable while long queues arrive, or if those do not fit. */
  private boolean tryUpload(WorkerAddress peer, List<PartBackup> missing) {
    try {
      uploadEntries(peer, missing.stream().filter(entry -> entry.getRangesCount() == 0).toList());
      uploadEntries(peer, missing.stream().filter(entry -> entry.getRangesCount() > 0).toList());
      return true;
    } catch (IOException e) {
      recordFailure(peer, e);
      return false;
    }
  }

  private void uploadEntries(WorkerAddress peer, List<PartBackup> batch) throws IOException {
    if (batch.isEmpty()) {
      return;
    }
    CutBackup request = CutBackup.newBuilder().addAllEntries(batch).build();
    try (RpcStream stream =
        rpc.openStream(NodeAddress.of(peer), CutMethods.STORE_BACKUP, request, IDLE_TIMEOUT)) {
      var output =
          new BufferedOutputStream(stream.getOutputStream(), CutService.STREAM_BUFFER_BYTES);
      for (PartBackup entry : batch) {
        Source source = sources.get(entry.getAttempt());
        if (source == null) {
          throw new IOException("the peer requests a backup that was not offered");
        }
        if (entry.getRangesCount() == 0) {
          source.part().writeTo(output);
        }
        for (LogRange range : entry.getRangesList()) {
          writeRange(source, range, output);
        }
      }
      output.close();
      if (stream.getInputStream().read() >= 0) {
        throw new IOException("the peer's reply is not empty");
      }
    }
  }

  private void writeRange(Source source, LogRange range, OutputStream output) throws IOException {
    try (LogReader reader = CutService.openLiveRange(logs, source.endpoint(), range)) {
      for (long count = range.getMessageCount(); count > 0; count -= MESSAGES_PER_EPOCH_CHECK) {
        if (!source.isCurrent()) {
          throw new IOException("the cut is no longer current");
        }
        reader.copyRecords(Math.min(count, MESSAGES_PER_EPOCH_CHECK), output);
      }
    }
  }
}
