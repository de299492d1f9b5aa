package dev.freezeframe.coordinator.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.artifact.transfer.ObservedOutputStream;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** Streams selected outputs from their holders to one client, as {@link DownloadFrame}s. */
final class Download {

  /** Small files are read ahead, because each may need a new connection. */
  private static final int MAX_PREFETCHED_FILE_BYTES = 256 << 10;

  /** The files of a batch that have the same holder share a request. */
  private static final int ENTRIES_PER_BATCH = 64;

  private static final int MAX_CONCURRENT_BATCHES = 2;
  private static final int MAX_REQUESTS_PER_BATCH = 16;

  /** Two varints and a tag. */
  private static final int DATA_HEADER_BYTES = 11;

  /** An entry to send, with its content if that has been read ahead. */
  private record PendingEntry(
      FileEntry entry, List<WorkerAddress> holders, Optional<ByteString> content) {}

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final String run;
  private final List<OutputSelection> selections;
  private final boolean clientVerifies;
  private final OutputStream output;

  Download(
      CoordinatorService coordinator,
      StorageClient client,
      String run,
      List<OutputSelection> selections,
      boolean clientVerifies,
      OutputStream output) {
    this.coordinator = coordinator;
    this.client = client;
    this.run = run;
    this.selections = selections;
    this.clientVerifies = clientVerifies;
    this.output = output;
  }

  void sendOutputs() throws IOException, InterruptedException {
    sendOutputs(
        selections.stream().map(OutputSelection::attempt).toList(),
        DownloadFrame.newBuilder().setComplete(true));
  }

  /**
   * Ends with {@code lastFrame} if {@code attempts} are still current. The reply has already begun,
   * so a failure is sent as a frame too.
   */
  void sendOutputs(List<AttemptId> attempts, DownloadFrame.Builder lastFrame)
      throws IOException, InterruptedException {
    try {
      Map<WorkerId, WorkerState> workers = Futures.await(coordinator.getWorkers());
      List<PendingEntry> entries = new ArrayList<>();
      for (OutputSelection selection : selections) {
        entries.add(
            resolveSelection(selection, Holders.resolveAddresses(selection.holders(), workers)));
      }
      sendEntries(entries);
      checkAttemptsCurrent(attempts);
      sendFrame(lastFrame);
    } catch (ApiException e) {
      sendFailure(e.getCode(), e);
    } catch (RefusalException e) {
      sendFailure(
          e.getCode() == RefusalException.Code.NOT_LEADER
              ? ErrorCode.NO_LEADER
              : ErrorCode.CONFLICT,
          e);
    } catch (UncheckedIOException e) {
      throw new IOException("the client closed the download", e);
    }
  }

  private PendingEntry resolveSelection(OutputSelection selection, List<WorkerAddress> holders)
      throws IOException {
    BlobSource directories =
        Holders.createBlobSource(client, holders, describeOutput(selection.output()));
    FileEntry entry = selection.output();
    while (!entry.getPath().equals(selection.path())) {
      entry =
          FileTrees.findChildToward(entry, selection.path(), directories)
              .orElseThrow(() -> OutputSelection.createNotFound(selection.path()));
    }
    return new PendingEntry(entry, holders, Optional.empty());
  }

  private void sendEntries(List<PendingEntry> entries) throws IOException {
    Iterator<List<PendingEntry>> batches =
        entries.stream()
            .gather(Gatherers.windowFixed(ENTRIES_PER_BATCH))
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_BATCHES, this::prefetchContents))
            .iterator();
    while (batches.hasNext()) {
      for (PendingEntry pending : batches.next()) {
        sendTree(pending);
      }
    }
  }

  private List<PendingEntry> prefetchContents(List<PendingEntry> batch) {
    Map<WorkerAddress, Set<Digest>> digestsByHolder = new HashMap<>();
    for (PendingEntry pending : batch) {
      FileEntry entry = pending.entry();
      if (entry.hasFile()
          && entry.getFile().getSizeBytes() <= MAX_PREFETCHED_FILE_BYTES
          && !pending.holders().isEmpty()) {
        digestsByHolder
            .computeIfAbsent(
                client.sortByHealth(pending.holders()).getFirst(), _ -> new HashSet<>())
            .add(entry.getFile());
      }
    }
    Map<Digest, ByteString> contents = new HashMap<>();
    digestsByHolder.entrySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_REQUESTS_PER_BATCH,
                request -> tryReadBlobs(request.getKey(), request.getValue())))
        .forEach(contents::putAll);
    return batch.stream()
        .map(
            pending ->
                new PendingEntry(
                    pending.entry(),
                    pending.holders(),
                    Optional.ofNullable(contents.get(pending.entry().getFile()))))
        .toList();
  }

  private Map<Digest, ByteString> tryReadBlobs(WorkerAddress holder, Set<Digest> digests) {
    try {
      return client.readBlobs(holder, digests);
    } catch (IOException _) {
      // A file without content is requested from each of its holders when it is sent.
      return Map.of();
    }
  }

  private void sendTree(PendingEntry pending) throws IOException {
    FileEntry entry = pending.entry();
    List<WorkerAddress> holders = pending.holders();
    if (pending.content().isPresent()) {
      sendFrame(DownloadFrame.newBuilder().setEntry(entry));
      sendFrame(DownloadFrame.newBuilder().setData(pending.content().get()));
      sendFrame(DownloadFrame.newBuilder().setFileValid(true));
    } else if (entry.hasFile()) {
      Holders.callAnyHolder(
          client, holders, describeOutput(entry), holder -> sendFile(entry, holder));
    } else {
      sendFrame(DownloadFrame.newBuilder().setEntry(entry));
      sendEntries(
          FileTrees.listChildren(
                  entry, Holders.createBlobSource(client, holders, describeOutput(entry)))
              .stream()
              .map(child -> new PendingEntry(child, holders, Optional.empty()))
              .toList());
    }
  }

  private FileEntry sendFile(FileEntry entry, WorkerAddress holder) throws IOException {
    sendFrame(DownloadFrame.newBuilder().setEntry(entry));
    try {
      OutputStream data = new ObservedOutputStream(OutputStream.nullOutputStream(), this::sendData);
      if (clientVerifies) {
        client.copyUnverifiedBlob(holder, entry.getFile(), data);
      } else {
        client.copyBlob(holder, entry.getFile(), data);
      }
    } catch (IOException e) {
      sendFrame(DownloadFrame.newBuilder().setFileValid(false));
      throw e;
    }
    sendFrame(DownloadFrame.newBuilder().setFileValid(true));
    return entry;
  }

  private void sendData(byte[] buffer, int offset, int length) {
    // A DownloadFrame would copy the data three times.
    try {
      CodedOutputStream header = CodedOutputStream.newInstance(output, DATA_HEADER_BYTES);
      header.writeUInt32NoTag(
          CodedOutputStream.computeTagSize(DownloadFrame.DATA_FIELD_NUMBER)
              + CodedOutputStream.computeUInt32SizeNoTag(length)
              + length);
      header.writeTag(DownloadFrame.DATA_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      header.writeUInt32NoTag(length);
      header.flush();
      output.write(buffer, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A linearizable read, so it sees every restart that has been acknowledged. */
  private void checkAttemptsCurrent(List<AttemptId> attempts) throws InterruptedException {
    Futures.await(coordinator.confirmLeadership());
    RunView view = Futures.await(coordinator.getRun(run));
    for (AttemptId attempt : attempts) {
      if (!view.getCurrentAttempt(attempt.getTask()).equals(attempt)) {
        throw new ApiException(
            ErrorCode.CONFLICT,
            "attempt %d of task \"%s\" was superseded during the download"
                .formatted(attempt.getNumber(), view.graph().getTaskName(attempt.getTask())));
      }
    }
  }

  private void sendFailure(ErrorCode code, RuntimeException cause) throws IOException {
    DownloadFrame.newBuilder()
        .setFailure(
            DownloadFrame.Failure.newBuilder()
                .setError(Json.formatEnum(code))
                .setMessage(String.valueOf(cause.getMessage())))
        .build()
        .writeDelimitedTo(output);
  }

  /**
   * Fails with an unchecked exception, so that the client's failure is not taken for a holder's.
   */
  private void sendFrame(DownloadFrame.Builder frame) {
    try {
      frame.build().writeDelimitedTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describeOutput(FileEntry entry) {
    return "output \"" + entry.getPath() + "\"";
  }
}
