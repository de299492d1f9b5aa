package dev.freezeframe.worker.cut;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.LogView;
import dev.freezeframe.worker.channel.log.LogFiles;
import dev.freezeframe.worker.channel.log.LogReader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the coordinator's questions about this worker's attempts and the backups it holds. */
public final class CutService implements AutoCloseable {
  static final int STREAM_BUFFER_BYTES = 64 << 10;

  /** A reply ends with the part that reaches this size. */
  private static final int REPLY_BYTES = 4 << 20;

  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(20);
  private static final long VERIFIED_BYTES_PER_INTERVAL = 256 << 20;

  private final Map<AttemptId, LocalAttempt> attempts = new ConcurrentHashMap<>();
  private final LogFiles logs;
  private final BackupStore backups;
  private final BackupUploader uploader;
  private final BackgroundLoop cleanup =
      new BackgroundLoop(Thread.ofVirtual().name("cut-cleanup"), this::maintainBackups);

  private CutService(LogFiles logs, BackupStore backups, BackupUploader uploader) {
    this.logs = logs;
    this.backups = backups;
    this.uploader = uploader;
    cleanup.start();
  }

  /** Registers the methods of {@link CutMethods} with {@code transport}. */
  public static CutService start(
      Transport transport, LogFiles logs, Path backupDirectory, BackupHost host)
      throws IOException {
    BackupStore backups = new BackupStore(backupDirectory, host);
    CutService service =
        new CutService(
            logs,
            backups,
            new BackupUploader(transport.getRpcClient(), logs, host.getIncarnationNonce()));
    RpcServer server = transport.getRpcServer();
    server.registerMethod(CutMethods.GET_PARTS, (_, request) -> service.getParts(request));
    server.registerStream(
        CutMethods.READ_MESSAGES,
        (_, request, stream) -> service.writeMessages(request, stream.getOutputStream()));
    server.registerStream(
        CutMethods.UPLOAD_BACKUPS,
        (_, _, stream) ->
            backups
                .storeEntries(new BufferedInputStream(stream.getInputStream()))
                .writeTo(stream.getOutputStream()));
    return service;
  }

  /** Starts serving and backing up the cuts of {@code endpoint}. Does not block. */
  public LocalAttempt addAttempt(Endpoint endpoint) {
    LocalAttempt attempt = new LocalAttempt(endpoint);
    attempts.put(endpoint.getAttempt(), attempt);
    uploader.addAttempt(endpoint);
    return attempt;
  }

  /** Stops serving the attempt. Does not block. */
  public void removeAttempt(LocalAttempt attempt) {
    attempts.remove(attempt.getEndpoint().getAttempt(), attempt);
    uploader.removeAttempt(attempt.getEndpoint());
  }

  /** Replaces the candidates for backups, in order of preference. */
  public void setPeers(List<WorkerAddress> peers) {
    uploader.setPeers(peers);
  }

  @Override
  public void close() {
    uploader.close();
    cleanup.close();
  }

  private void maintainBackups() throws InterruptedException {
    Thread.sleep(CLEANUP_INTERVAL);
    backups.deleteObsoleteFiles();
    backups.verifyFiles(VERIFIED_BYTES_PER_INTERVAL);
  }

  private CutParts getParts(CutPartsRequest request) {
    CutParts.Builder parts = CutParts.newBuilder();
    long replyBytes = 0;
    for (AttemptId id : request.getAttemptsList()) {
      if (replyBytes >= REPLY_BYTES) {
        parts.addRemainingAttempts(id);
        continue;
      }
      Optional<CutPart> part =
          findPart(id, request)
              .map(found -> request.getOmitsVariables() ? omitVariables(found) : found);
      part.ifPresent(parts::addParts);
      replyBytes += part.map(CutPart::getSerializedSize).orElse(0);
    }
    return parts.build();
  }

  private Optional<CutPart> findPart(AttemptId id, CutPartsRequest request) {
    Optional<LocalAttempt> attempt = Optional.ofNullable(attempts.get(id));
    return request.hasEpoch()
        ? attempt
            .flatMap(LocalAttempt::readRecordedPart)
            .filter(part -> part.getEpoch() == request.getEpoch())
            .or(() -> findBackup(id, request))
        : attempt.map(LocalAttempt::readLivePart);
  }

  private Optional<CutPart> findBackup(AttemptId id, CutPartsRequest request) {
    BackupId backup =
        BackupId.newBuilder()
            .setAttempt(id)
            .setOwnerNonce(request.getOwnerNoncesOrDefault(id.getTask(), 0))
            .setIsPart(true)
            .build();
    long minEpoch = request.getMinEpochsOrDefault(id.getTask(), request.getEpoch());
    return backups
        .findPart(backup, minEpoch, request.getEpoch())
        .map(
            part ->
                part.toBuilder()
                    .setAttempt(id)
                    .setEpoch(request.getEpoch())
                    .setIsCopy(true)
                    .build());
  }

  private static CutPart omitVariables(CutPart part) {
    return part.toBuilder().setEndpoint(part.getEndpoint().toBuilder().clearVariables()).build();
  }

  private void writeMessages(MessagesRequest request, OutputStream target)
      throws IOException, InterruptedException {
    var output = new DataOutputStream(new BufferedOutputStream(target, STREAM_BUFFER_BYTES));
    LogRange range = request.getRange();
    LocalAttempt sender = attempts.get(range.getSender());
    if (request.hasSaved() || sender != null) {
      try (LogReader reader =
          request.hasSaved()
              ? logs.openSaved(range, request.getSaved())
              : openLiveRange(requireNonNull(sender).getEndpoint(), range)) {
        reader.copyPayloads(range.getMessageCount(), output);
      }
    } else {
      BackupId backup =
          BackupId.newBuilder()
              .setAttempt(range.getSender())
              .setOwnerNonce(request.getOwnerNonce())
              .build();
      backups.copyPayloads(backup, range, output);
    }
    output.flush();
  }

  private LogReader openLiveRange(Endpoint sender, LogRange range) throws IOException {
    LogView view =
        sender
            .findLogView(range.getReceiver(), range.getFirstSequence())
            .orElseThrow(
                () ->
                    new RpcException(
                        RpcErrorCode.NOT_FOUND, "the worker has no log of the channel"));
    return logs.openLive(range, view);
  }
}
