package dev.freezeframe.worker.cut;

import com.google.protobuf.Empty;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.BackupReceipt;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.log.LogFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the backups of this worker's attempts up to date, with one upload per holder and interval.
 * No freeze waits for it.
 */
final class BackupUploader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupUploader.class);

  /** The messages of one interval travel with the acknowledgement instead. */
  private static final Duration UPLOAD_INTERVAL = Duration.ofMillis(200);

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

  private final RpcClient rpc;
  private final LogFiles logs;
  private final long ownerNonce;
  private final Map<Endpoint, List<Backup>> backups = new ConcurrentHashMap<>();
  private final BackgroundLoop loop =
      new BackgroundLoop(Thread.ofPlatform().daemon().name("cut-backup"), this::uploadDueBackups);
  private volatile List<WorkerAddress> peers = List.of();

  /** Confined to the loop's thread. */
  private boolean hasFailed;

  BackupUploader(RpcClient rpc, LogFiles logs, long ownerNonce) {
    this.ownerNonce = ownerNonce;
    this.rpc = rpc;
    this.logs = logs;
    loop.start();
  }

  void addAttempt(Endpoint endpoint) {
    BackupId.Builder id =
        BackupId.newBuilder().setAttempt(endpoint.getAttempt()).setOwnerNonce(ownerNonce);
    backups.put(
        endpoint,
        List.of(
            new MessageBackup(id.build(), endpoint.getCutRecorder(), logs),
            new PartBackup(id.setIsPart(true).build(), endpoint.getCutRecorder())));
  }

  /** The holders keep its backups, since a lost attempt is still part of the cut. */
  void removeAttempt(Endpoint endpoint) {
    backups.remove(endpoint);
  }

  void setPeers(List<WorkerAddress> newPeers) {
    peers = newPeers.stream().limit(CutMethods.BACKUP_PEER_COUNT).toList();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void uploadDueBackups() throws InterruptedException {
    List<WorkerAddress> currentPeers = peers;
    Map<WorkerAddress, List<Backup>> batches = new HashMap<>();
    for (List<Backup> attemptBackups : backups.values()) {
      for (Backup backup : attemptBackups) {
        backup
            .findDueHolder(currentPeers)
            .ifPresent(
                holder -> batches.computeIfAbsent(holder, _ -> new ArrayList<>()).add(backup));
      }
    }
    boolean hasBacklog = false;
    for (var batch : batches.entrySet()) {
      hasBacklog |= uploadBatch(batch.getKey(), batch.getValue(), currentPeers);
    }
    Thread.sleep(hasBacklog ? Duration.ZERO : UPLOAD_INTERVAL);
  }

  /** Returns whether more is waiting than one upload takes. */
  private boolean uploadBatch(
      WorkerAddress holder, List<Backup> batch, List<WorkerAddress> currentPeers) {
    boolean hasBacklog = false;
    try (RpcStream stream =
        rpc.openStream(
            NodeAddress.of(holder),
            CutMethods.UPLOAD_BACKUPS,
            Empty.getDefaultInstance(),
            IDLE_TIMEOUT)) {
      var output =
          new BufferedOutputStream(stream.getOutputStream(), CutService.STREAM_BUFFER_BYTES);
      for (Backup backup : batch) {
        hasBacklog |= backup.writeChanges(output);
      }
      output.close();
      BackupReceipt result = BackupReceipt.parseFrom(stream.getInputStream());
      batch.forEach(backup -> backup.completeUpload(result, currentPeers));
      hasFailed = false;
      return hasBacklog;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER
            .atWarn()
            .addKeyValue("peer", holder.getWorker())
            .addKeyValue("cause", e.getMessage())
            .log("cannot update a cut backup, retrying");
      }
      hasFailed = true;
      batch.forEach(backup -> backup.failUpload(currentPeers));
      return false;
    }
  }
}
