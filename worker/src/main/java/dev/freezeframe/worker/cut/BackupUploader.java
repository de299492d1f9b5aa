package dev.freezeframe.worker.cut;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.PartBackup;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.worker.channel.log.LogReader;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies recorded parts and their in-flight messages to a peer, in the background. */
final class BackupUploader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupUploader.class);

  /** Delays the upload until other workers have frozen. A shorter pause uploads nothing. */
  private static final Duration BACKUP_DELAY = Duration.ofSeconds(1);

  /** Attempts that were recorded within this time of each other share one upload. */
  private static final Duration BATCH_WINDOW = Duration.ofMillis(50);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Opens a log of this worker at the first message of a range. */
  interface RangeOpener {
    LogReader openRange(LogRange range) throws IOException;
  }

  private final RpcClient rpc;
  private final RangeOpener opener;
  private final BackgroundLoop loop =
      new BackgroundLoop(Thread.ofVirtual().name("cut-backup"), this::pollBackups);

  /** When each pending backup is due, on the clock of {@link System#nanoTime}. */
  private final Map<LocalAttempt, Long> dueNanos = new ConcurrentHashMap<>();

  /** The peer that has the latest backup of each attempt. */
  private final Map<LocalAttempt, WorkerAddress> holders = new ConcurrentHashMap<>();

  private final Map<AttemptId, WorkerAddress> pendingDiscards = new ConcurrentHashMap<>();
  private volatile List<WorkerAddress> peers = List.of();

  BackupUploader(RpcClient rpc, RangeOpener opener) {
    this.rpc = rpc;
    this.opener = opener;
    loop.start();
  }

  void scheduleBackup(LocalAttempt attempt) {
    dueNanos.put(attempt, System.nanoTime() + BACKUP_DELAY.minus(BATCH_WINDOW).toNanos());
  }

  void discardBackup(LocalAttempt attempt) {
    dueNanos.remove(attempt);
    WorkerAddress holder = holders.remove(attempt);
    if (holder != null) {
      pendingDiscards.put(attempt.getEndpoint().getAttempt(), holder);
    }
  }

  /** Replaces the peers, and repeats the backups whose holder is no longer one of them. */
  void setPeers(List<WorkerAddress> newPeers) {
    peers = newPeers.stream().limit(CutMethods.BACKUP_PEER_COUNT).toList();
    holders.forEach(
        (attempt, holder) -> {
          if (!peers.contains(holder)) {
            scheduleBackup(attempt);
          }
        });
  }

  @Override
  public void close() {
    loop.close();
  }

  /**
   * Polls instead of being woken by the control thread. Waking a virtual thread can start a
   * carrier, and a freeze would then wait until that thread has had a CPU.
   */
  private void pollBackups() throws InterruptedException {
    Thread.sleep(BACKUP_DELAY);
    uploadDueBackups();
    sendDiscards();
  }

  private void uploadDueBackups() {
    long nowNanos = System.nanoTime();
    Map<LocalAttempt, Long> batch = new HashMap<>(dueNanos);
    batch.values().removeIf(due -> due - nowNanos > 0);
    Map<LocalAttempt, PartBackup> parts = new HashMap<>();
    for (LocalAttempt attempt : batch.keySet()) {
      // The ranges are read first, so that a part which is still current is covered by them.
      PartBackup.Builder backup =
          PartBackup.newBuilder().addAllRanges(attempt.getEndpoint().getUnconsumedRanges());
      attempt
          .readRecordedPart()
          .ifPresent(part -> parts.put(attempt, backup.setPart(part).build()));
    }
    if (!parts.isEmpty()) {
      Optional<WorkerAddress> holder =
          uploadToAnyPeer(CutBackup.newBuilder().addAllParts(parts.values()).build());
      parts
          .keySet()
          .forEach(attempt -> recordOutcome(attempt, requireNonNull(batch.get(attempt)), holder));
    }
    batch.forEach(dueNanos::remove);
  }

  private void recordOutcome(
      LocalAttempt attempt, long uploadedDueNanos, Optional<WorkerAddress> holder) {
    if (holder.isEmpty()) {
      dueNanos.replace(attempt, uploadedDueNanos, System.nanoTime() + RETRY_DELAY.toNanos());
      return;
    }
    holders.put(attempt, holder.get());
    if (!dueNanos.containsKey(attempt)) {
      // The attempt was removed during the upload.
      discardBackup(attempt);
    }
  }

  private Optional<WorkerAddress> uploadToAnyPeer(CutBackup backup) {
    for (WorkerAddress peer : peers) {
      if (tryUpload(peer, backup)) {
        return Optional.of(peer);
      }
    }
    return Optional.empty();
  }

  /** Sends each discard once, since the holder evicts old backups in any case. */
  private void sendDiscards() {
    Map<WorkerAddress, CutBackup.Builder> requests = new HashMap<>();
    Map.copyOf(pendingDiscards)
        .forEach(
            (attempt, holder) -> {
              pendingDiscards.remove(attempt);
              requests.computeIfAbsent(holder, _ -> CutBackup.newBuilder()).addDiscarded(attempt);
            });
    requests.forEach((holder, request) -> tryUpload(holder, request.build()));
  }

  private boolean tryUpload(WorkerAddress peer, CutBackup backup) {
    try (RpcStream stream =
        rpc.openStream(NodeAddress.of(peer), CutMethods.STORE_BACKUP, backup, IDLE_TIMEOUT)) {
      var output =
          new BufferedOutputStream(stream.getOutputStream(), CutService.STREAM_BUFFER_BYTES);
      for (PartBackup part : backup.getPartsList()) {
        for (LogRange range : part.getRangesList()) {
          try (LogReader reader = opener.openRange(range)) {
            reader.copyRecords(range.getMessageCount(), output);
          }
        }
      }
      output.close();
      return stream.getInputStream().read() < 0;
    } catch (IOException e) {
      LOGGER
          .atWarn()
          .addKeyValue("peer", peer.getWorker())
          .addKeyValue("cause", e.getMessage())
          .log("cannot update a cut backup");
      return false;
    }
  }
}
