package dev.freezeframe.worker.channel.log;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.worker.channel.endpoint.LogChunk;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import dev.freezeframe.worker.channel.endpoint.LogStorage;
import dev.freezeframe.worker.channel.endpoint.LogView;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the logs of this worker's senders and reads those of finished ones. The queues of its
 * executors are bounded by their callers: one write per attempt, and one read per channel.
 */
public final class LogFiles implements LogStorage, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFiles.class);
  private static final int MAX_CONCURRENT_FETCHES = 32;
  private static final int THREAD_KEEP_ALIVE_SECONDS = 10;

  private final Path directory;
  private final SavedLogFetcher fetcher;
  private final Map<AttemptId, Consumer<IOException>> failureListeners = new ConcurrentHashMap<>();

  /** The checksums of each live log, by sender and receiver. */
  private final Map<AttemptId, Map<Integer, BlockChecksums>> checksums = new ConcurrentHashMap<>();

  /** One thread, so that sealing and deleting a log follow every earlier write. */
  private final ThreadPoolExecutor diskExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          THREAD_KEEP_ALIVE_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("channel-log").daemon().factory());

  private final ExecutorService fetchExecutor =
      Executors.newFixedThreadPool(
          MAX_CONCURRENT_FETCHES, Thread.ofVirtual().name("saved-log").factory());

  public LogFiles(Path directory, SavedLogFetcher fetcher) throws IOException {
    this.directory = ScratchDirectory.createEmpty(directory);
    this.fetcher = fetcher;
    // The control thread submits deletions, and starting a thread waits until that one has run.
    diskExecutor.prestartCoreThread();
  }

  public Path getPath(AttemptId sender, int receiver) {
    return directory.resolve(Identifiers.toBundleId(sender) + "-" + receiver);
  }

  /**
   * Reports each failure of {@link #writeChunks} and {@link #readSpilled} for {@code sender}, until
   * its logs are deleted.
   */
  public void setFailureListener(AttemptId sender, Consumer<IOException> listener) {
    failureListeners.put(sender, listener);
  }

  @Override
  public void writeChunks(AttemptId sender, List<Chunk> chunks, Consumer<Boolean> onWritten) {
    diskExecutor.execute(
        () -> {
          Optional<IOException> failure = tryWriteChunks(sender, chunks);
          failure.ifPresent(cause -> logFailure("write", sender, cause));
          failure.ifPresent(failureListeners.getOrDefault(sender, _ -> {}));
          onWritten.accept(failure.isEmpty());
        });
  }

  /** Writes the last chunks of a sender, waits for all earlier ones, and verifies the files. */
  public void completeLogs(AttemptId sender, List<Chunk> chunks) throws IOException {
    Optional<IOException> failure =
        CompletableFuture.supplyAsync(() -> tryWriteChunks(sender, chunks), diskExecutor).join();
    if (failure.isPresent()) {
      throw failure.get();
    }
    for (var log : checksums.getOrDefault(sender, Map.of()).entrySet()) {
      Path path = getPath(sender, log.getKey());
      long sizeBytes = log.getValue().getSizeBytes();
      try (InputStream content = log.getValue().openRange(path, 0, sizeBytes)) {
        content.transferTo(OutputStream.nullOutputStream());
      }
      if (Files.size(path) != sizeBytes) {
        throw new CorruptFileException("%s is longer than %d bytes".formatted(path, sizeBytes));
      }
    }
  }

  /** Deletes the logs in the background. */
  public void deleteLogs(AttemptId sender, Set<Integer> receivers) {
    failureListeners.remove(sender);
    if (!receivers.isEmpty()) {
      diskExecutor.execute(
          () -> {
            checksums.remove(sender);
            receivers.forEach(receiver -> ScratchDirectory.deleteFile(getPath(sender, receiver)));
          });
    }
  }

  @Override
  public void readSpilled(
      AttemptId sender,
      int receiver,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead) {
    diskExecutor.execute(
        () -> {
          Optional<ByteString> read = Optional.empty();
          try {
            InputStream range = openSpilled(sender, receiver, offset, offset + length);
            read = Optional.of(LogFile.readBytes(range, length));
          } catch (IOException e) {
            // This is the only copy, so the sender has to run again.
            logFailure("read", sender, e);
            failureListeners.getOrDefault(sender, _ -> {}).accept(e);
          }
          onRead.accept(read);
        });
  }

  @Override
  public void readSaved(
      AttemptId sender,
      SavedChannel saved,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead) {
    fetchExecutor.execute(() -> onRead.accept(tryReadSaved(sender, saved, offset, length)));
  }

  /** Opens a live log at the first message of {@code range}. */
  public LogReader openLive(LogRange range, LogView view) throws IOException {
    int tailIndex = (int) Math.max(0, view.startOffset() - view.spilledBytes());
    InputStream records = view.tail().substring(tailIndex).newInput();
    if (view.startOffset() < view.spilledBytes()) {
      InputStream spilled =
          openSpilled(
              range.getSender(), range.getReceiver(), view.startOffset(), view.spilledBytes());
      records = new SequenceInputStream(spilled, records);
    }
    return new LogReader(records, range.getFirstSequence() - view.startSequence());
  }

  /** Returns the records of a chunk of a live log. */
  public ByteString readChunk(AttemptId sender, LogChunk chunk) throws IOException {
    LogChunk.Range range = chunk.range();
    int spilledBytes = range.getSizeBytes() - chunk.tail().size();
    if (spilledBytes == 0) {
      return chunk.tail();
    }
    long offset = range.start().offset();
    InputStream spilled = openSpilled(sender, range.receiver(), offset, offset + spilledBytes);
    return LogFile.readBytes(spilled, spilledBytes).concat(chunk.tail());
  }

  /** Opens the log of a finished sender at the first message of {@code range}. */
  public LogReader openSaved(LogRange range, SavedChannel saved)
      throws IOException, InterruptedException {
    InputStream file = openSavedLog(range.getSender(), saved);
    return new LogReader(
        LogFile.openRange(file, 0, LogFormat.getSavedBytes(saved)), range.getFirstSequence() - 1);
  }

  @Override
  public void close() {
    diskExecutor.allowCoreThreadTimeOut(true);
    fetchExecutor.shutdownNow();
  }

  private InputStream openSpilled(AttemptId sender, int receiver, long startOffset, long endOffset)
      throws IOException {
    Path path = getPath(sender, receiver);
    BlockChecksums log = checksums.getOrDefault(sender, Map.of()).get(receiver);
    if (log == null) {
      throw new NoSuchFileException(path.toString());
    }
    return LogFile.openLiveRange(path, log, startOffset, endOffset);
  }

  private InputStream openSavedLog(AttemptId sender, SavedChannel saved)
      throws IOException, InterruptedException {
    return fetcher.openLog(sender, saved.getState().getLog(), saved.getHoldersList());
  }

  private Optional<IOException> tryWriteChunks(AttemptId sender, List<Chunk> chunks) {
    try {
      for (Chunk chunk : chunks) {
        BlockChecksums log =
            checksums
                .computeIfAbsent(sender, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(chunk.receiver(), _ -> new BlockChecksums());
        LogFile.writeRecords(
            getPath(sender, chunk.receiver()), log, chunk.offset(), chunk.records());
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }

  /** Any failure makes the receiver retry, since a pull without an answer would wait forever. */
  private Optional<ByteString> tryReadSaved(
      AttemptId sender, SavedChannel saved, long offset, int length) {
    try {
      InputStream range = LogFile.openRange(openSavedLog(sender, saved), offset, offset + length);
      return Optional.of(LogFile.readBytes(range, length));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (Exception e) {
      logFailure("read", sender, e);
    }
    return Optional.empty();
  }

  private static void logFailure(String operation, AttemptId sender, Exception cause) {
    LOGGER
        .atWarn()
        .addKeyValue("run", sender.getRun())
        .addKeyValue("task", sender.getTask())
        .addKeyValue("cause", cause.toString())
        .log("cannot {} a channel log, retrying", operation);
  }
}
