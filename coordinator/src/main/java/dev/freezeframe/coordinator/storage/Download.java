package dev.freezeframe.coordinator.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.artifact.transfer.ObservedOutputStream;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.OutputLocation;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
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

  // Less takes the leader no longer to send than a client needs to connect to a follower.
  private static final long MIN_DEFERRED_FILE_BYTES = 1 << 20;
  private static final long MAX_UNDEFERRED_BYTES = 16 << 20;

  /** What the client has asked for. */
  enum Option {
    /** The client hashes the large files. */
    CLIENT_VERIFIES,
    /** The client gets the large files from followers. */
    DEFERS_LARGE_FILES
  }

  /** Reads a directory once, however many of its files are selected. */
  private record DirectoryCache(BlobSource source, Map<Digest, Directory> directories)
      implements BlobSource {
    @Override
    public void copyBlob(Digest digest, OutputStream output) throws IOException {
      source.copyBlob(digest, output);
    }

    @Override
    public Directory readDirectory(Digest digest) throws IOException {
      Directory directory = directories.get(digest);
      if (directory == null) {
        directory = source.readDirectory(digest);
        directories.put(digest, directory);
      }
      return directory;
    }
  }

  /** An entry to send, with its content if that has been read ahead. */
  private record PendingEntry(
      FileEntry entry, List<WorkerAddress> holders, Optional<ByteString> content) {}

  private final StorageClient client;
  private final OutputCatalog catalog;
  private final Set<Option> options;
  private final OutputStream output;

  /** By path, because selected paths may overlap. */
  private final Map<String, FileEntry> deferredFiles = new LinkedHashMap<>();

  private long largeFileBytes;

  Download(StorageClient client, OutputCatalog catalog, Set<Option> options, OutputStream output) {
    this.client = client;
    this.catalog = catalog;
    this.options = options;
    this.output = new BufferedOutputStream(output, Digests.CHUNK_BYTES);
  }

  /** Describes an {@link ApiException} or a {@link RefusalException}. */
  static DownloadFrame.Failure describeFailure(RuntimeException cause) {
    ErrorCode code =
        switch (cause) {
          case ApiException error -> error.getCode();
          case RefusalException refusal
              when refusal.getCode() == RefusalException.Code.NOT_LEADER ->
              ErrorCode.NO_LEADER;
          default -> ErrorCode.CONFLICT;
        };
    return DownloadFrame.Failure.newBuilder()
        .setError(Json.formatEnum(code))
        .setMessage(String.valueOf(cause.getMessage()))
        .build();
  }

  /** Sends the outputs of {@code attempts}, and names those that are left to the followers. */
  void sendOutputs(List<AttemptId> attempts) throws IOException, InterruptedException {
    sendOutputs(
        () ->
            deferredFiles.isEmpty()
                ? DownloadFrame.newBuilder().setComplete(true)
                : DownloadFrame.newBuilder()
                    .setDeferred(
                        BulkDownloadRequest.newBuilder()
                            .addAllFiles(deferredFiles.values())
                            .addAllAttempts(attempts)));
  }

  /**
   * Ends with {@code lastFrame} if the attempts are still current. The reply has already begun, so
   * a failure is sent as a frame too.
   */
  void sendOutputs(Supplier<DownloadFrame.Builder> lastFrame)
      throws IOException, InterruptedException {
    try {
      sendEntries(resolveLocations(catalog.locateOutputs()));
      catalog.checkAttemptsCurrent();
      sendFrame(lastFrame.get());
    } catch (ApiException | RefusalException e) {
      DownloadFrame.newBuilder().setFailure(describeFailure(e)).build().writeDelimitedTo(output);
    } catch (UncheckedIOException e) {
      throw new IOException("the client closed the download", e);
    }
    output.flush();
  }

  private List<PendingEntry> resolveLocations(List<OutputLocation> locations) throws IOException {
    Map<Digest, Directory> readDirectories = new HashMap<>();
    List<PendingEntry> entries = new ArrayList<>();
    for (OutputLocation location : locations) {
      FileEntry entry = location.getOutput();
      BlobSource directories =
          new DirectoryCache(
              Holders.createBlobSource(client, location.getHoldersList(), describeOutput(entry)),
              readDirectories);
      while (!entry.getPath().equals(location.getPath())) {
        entry =
            FileTrees.findChildToward(entry, location.getPath(), directories)
                .orElseThrow(() -> OutputSelection.createNotFound(location.getPath()));
      }
      if (entry.hasPacked()) {
        // The client knows the range of a submitted file.
        entry = entry.toBuilder().setFile(entry.getPacked().getPack()).clearPacked().build();
      }
      entries.add(new PendingEntry(entry, location.getHoldersList(), Optional.empty()));
    }
    return entries;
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
    deferredFiles.remove(entry.getPath());
    if (pending.content().isPresent()) {
      sendFrame(DownloadFrame.newBuilder().setEntry(entry));
      sendFrame(DownloadFrame.newBuilder().setData(pending.content().get()));
      sendFrame(DownloadFrame.newBuilder().setFileValid(true));
    } else if (shouldDefer(entry.getFile().getSizeBytes())) {
      deferredFiles.put(entry.getPath(), entry);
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

  private boolean shouldDefer(long sizeBytes) {
    if (!options.contains(Option.DEFERS_LARGE_FILES) || sizeBytes < MIN_DEFERRED_FILE_BYTES) {
      return false;
    }
    largeFileBytes += sizeBytes;
    return largeFileBytes > MAX_UNDEFERRED_BYTES;
  }

  private FileEntry sendFile(FileEntry entry, WorkerAddress holder) throws IOException {
    sendFrame(DownloadFrame.newBuilder().setEntry(entry));
    try {
      OutputStream data = new ObservedOutputStream(OutputStream.nullOutputStream(), this::sendData);
      if (options.contains(Option.CLIENT_VERIFIES)) {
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
