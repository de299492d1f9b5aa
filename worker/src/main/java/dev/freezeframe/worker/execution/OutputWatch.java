package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.transfer.RangeSource;
import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.worker.linux.LiveFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers the large outputs of one attempt to a peer while the command runs. The offers are only
 * guesses: the save hashes the final files, and the peer fetches again whatever differs.
 * Thread-safe.
 */
final class OutputWatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutputWatch.class);

  /** Each output costs a {@code stat} per poll. */
  private static final int MAX_OUTPUT_COUNT = 8;

  private static final long WRITEBACK_INTERVAL_BYTES = 16 << 20;

  /** Chooses a peer for {@code sizeBytes} and connects to it. */
  interface UploadStarter {
    Optional<BundleSaver.Replica> startUpload(long sizeBytes)
        throws IOException, InterruptedException;
  }

  private final Path directory;
  private final List<WatchedOutput> outputs;
  private final UploadStarter starter;
  private final AtomicLong sentBytes = new AtomicLong();

  /** Completes after the last offer. Empty before the first one and after a failure. */
  private CompletableFuture<Optional<BundleSaver.Replica>> replica =
      CompletableFuture.completedFuture(Optional.empty());

  private boolean started;
  private boolean stopped;

  OutputWatch(Path directory, List<String> outputs, UploadStarter starter) {
    this.directory = directory;
    this.outputs = outputs.stream().limit(MAX_OUTPUT_COUNT).map(WatchedOutput::new).toList();
    this.starter = starter;
  }

  /** Does not wait for the network. */
  synchronized void pollOutputs() {
    for (WatchedOutput output : outputs) {
      File file = new File(directory.toFile(), output.getPath());
      long sizeBytes = stopped ? 0 : file.length();
      if (sizeBytes >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES
          && output.shouldOffer(sizeBytes, file.lastModified())) {
        boolean isFirstOffer = !started;
        started = true;
        replica =
            replica.thenApplyAsync(
                previous -> sendOffer(previous, isFirstOffer, output.getPath(), sizeBytes),
                Thread::startVirtualThread);
      }
    }
  }

  /** Ends the offers, and transfers the upload to the caller. */
  Optional<BundleSaver.Replica> takeUpload() throws InterruptedException {
    try {
      return stopOffers().get();
    } catch (InterruptedException e) {
      closeUpload();
      throw e;
    } catch (ExecutionException e) {
      throw new IllegalStateException("sendOffer handles every exception", e);
    }
  }

  /** Ends the offers and the upload, without waiting. */
  void closeUpload() {
    var _ = stopOffers().thenAccept(last -> last.ifPresent(unused -> unused.upload().close()));
  }

  /** Returns what the peer has fetched for early offers. */
  long getSentBytes() {
    return sentBytes.get();
  }

  private synchronized CompletableFuture<Optional<BundleSaver.Replica>> stopOffers() {
    stopped = true;
    return replica;
  }

  private Optional<BundleSaver.Replica> sendOffer(
      Optional<BundleSaver.Replica> previous, boolean isFirstOffer, String output, long sizeBytes) {
    Optional<BundleSaver.Replica> current = previous;
    try {
      if (isFirstOffer) {
        current = starter.startUpload(sizeBytes);
      }
      if (current.isPresent()) {
        current
            .get()
            .upload()
            .offerEarly(
                directory.resolve(output),
                sizeBytes,
                () -> new OutputSource(LiveFile.openBeneath(directory, output), sentBytes));
      }
      return current;
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOGGER.atInfo().log("cannot replicate an output before its command ends: {}", e.toString());
      current.ifPresent(failed -> failed.upload().close());
      return Optional.empty();
    }
  }

  /** Also starts the writeback of what it has sent, for which the save would otherwise wait. */
  private record OutputSource(LiveFile file, AtomicLong sentBytes) implements RangeSource {
    @Override
    public ChunkHandler createReader(long offsetBytes) throws IOException {
      if (offsetBytes > 0 && offsetBytes % WRITEBACK_INTERVAL_BYTES == 0) {
        file.startWriteback(offsetBytes);
      }
      file.setPosition(offsetBytes);
      return chunk -> {
        sentBytes.addAndGet(chunk.remaining());
        file.readFully(chunk);
      };
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
