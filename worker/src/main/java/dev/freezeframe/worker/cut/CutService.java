package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.LogView;
import dev.freezeframe.worker.channel.log.LogFiles;
import dev.freezeframe.worker.channel.log.LogReader;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the coordinator's questions about this worker's attempts and the backups it holds. */
public final class CutService implements AutoCloseable {
  static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final Map<AttemptId, LocalAttempt> attempts = new ConcurrentHashMap<>();
  private final LogFiles logs;
  private final BackupStore backups;
  private final BackupUploader uploader;

  private CutService(RpcClient rpc, LogFiles logs, BackupStore backups) {
    this.logs = logs;
    this.backups = backups;
    this.uploader = new BackupUploader(rpc, this::openLiveRange);
  }

  /** Registers the methods of {@link CutMethods} with {@code transport}. */
  public static CutService start(Transport transport, LogFiles logs, Path backupDirectory)
      throws IOException {
    BackupStore backups = new BackupStore(backupDirectory);
    CutService service = new CutService(transport.getRpcClient(), logs, backups);
    RpcServer server = transport.getRpcServer();
    server.registerMethod(CutMethods.GET_PARTS, (_, request) -> service.getParts(request));
    server.registerStream(
        CutMethods.READ_MESSAGES,
        (_, request, stream) -> service.writeMessages(request, stream.getOutputStream()));
    server.registerStream(
        CutMethods.STORE_BACKUP,
        (_, backup, stream) -> backups.storeBackup(backup, stream.getInputStream()));
    return service;
  }

  /** Starts serving and backing up the cuts of {@code endpoint}. Does not block. */
  public LocalAttempt addAttempt(Endpoint endpoint) {
    LocalAttempt attempt = new LocalAttempt(endpoint);
    attempts.put(endpoint.getAttempt(), attempt);
    endpoint.setCutListener(() -> uploader.scheduleBackup(attempt));
    return attempt;
  }

  /** Stops serving the attempt and has its backup deleted. Does not block. */
  public void removeAttempt(LocalAttempt attempt) {
    attempts.remove(attempt.getEndpoint().getAttempt(), attempt);
    uploader.discardBackup(attempt);
  }

  /** Replaces the candidates for backups, in order of preference. */
  public void setPeers(List<WorkerAddress> peers) {
    uploader.setPeers(peers);
  }

  @Override
  public void close() {
    uploader.close();
  }

  private CutParts getParts(CutPartsRequest request) {
    CutParts.Builder parts = CutParts.newBuilder();
    for (AttemptId id : request.getAttemptsList()) {
      Optional<LocalAttempt> attempt = Optional.ofNullable(attempts.get(id));
      if (request.hasEpoch()) {
        attempt
            .flatMap(LocalAttempt::readRecordedPart)
            .or(() -> backups.findPart(id))
            .filter(part -> part.getEpoch() == request.getEpoch())
            .ifPresent(parts::addParts);
      } else {
        attempt.map(LocalAttempt::readLivePart).ifPresent(parts::addParts);
      }
    }
    return parts.build();
  }

  private void writeMessages(MessagesRequest request, OutputStream target)
      throws IOException, InterruptedException {
    var output = new DataOutputStream(new BufferedOutputStream(target, STREAM_BUFFER_BYTES));
    try (LogReader reader = openRange(request)) {
      for (long index = 0; index < request.getRange().getMessageCount(); index++) {
        byte[] payload = reader.readPayload();
        output.writeInt(payload.length);
        output.write(payload);
      }
    }
    output.flush();
  }

  private LogReader openRange(MessagesRequest request) throws IOException, InterruptedException {
    LogRange range = request.getRange();
    if (request.hasSaved()) {
      return logs.openSaved(range, request.getSaved());
    }
    return attempts.containsKey(range.getSender())
        ? openLiveRange(range)
        : backups.openRange(range);
  }

  private LogReader openLiveRange(LogRange range) throws IOException {
    LogView view =
        Optional.ofNullable(attempts.get(range.getSender()))
            .flatMap(
                attempt ->
                    attempt
                        .getEndpoint()
                        .findLogView(range.getReceiver(), range.getFirstSequence()))
            .orElseThrow(
                () ->
                    new RpcException(
                        RpcErrorCode.NOT_FOUND, "the worker has no log of the channel"));
    return logs.openLive(range, view);
  }
}
