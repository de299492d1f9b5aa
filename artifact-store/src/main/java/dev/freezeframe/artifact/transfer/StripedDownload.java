package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.ByteRange;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RangeRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.files.Digests;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;

/**
 * Downloads one blob from several workers at once. Each is asked for another stripe whenever it has
 * delivered one, and only for stripes that it already has, so a slow source delays only its own
 * part.
 */
public final class StripedDownload {
  /** A smaller blob is not worth further connections. */
  public static final long MIN_BLOB_BYTES = 32 << 20;

  /** The requests in flight to a source that has the whole blob. */
  private static final int PIPELINE_DEPTH = 4;

  /** In a distribution tree, each level adds the time for which a slow source holds its stripes. */
  private static final int PARTIAL_SOURCE_PIPELINE_DEPTH = 2;

  private final StorageClient client;
  private final Digest digest;
  private final FetchSource.Striped sources;
  private final Path file;
  private final StripeSchedule schedule;

  /** {@code file} must exist. See {@link StripeSchedule} for {@code prefixListener}. */
  StripedDownload(
      StorageClient client,
      Digest digest,
      FetchSource.Striped sources,
      Path file,
      LongConsumer prefixListener) {
    this.client = client;
    this.digest = digest;
    this.sources = sources;
    this.file = file;
    this.schedule =
        new StripeSchedule(digest.getSizeBytes(), sources.workers().size(), prefixListener);
  }

  /** Hashes the file as its prefix grows. Fails if every source does, or if the file is corrupt. */
  void downloadAndVerify() throws IOException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      sources.workers().forEach(source -> executor.execute(() -> receiveStripes(source)));
      try (InputStream input = new PrefixInputStream(Files.newInputStream(file))) {
        Digests.copyAndVerify(input, digest, OutputStream.nullOutputStream());
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /**
   * Runs until it is interrupted, because it may have to take over the stripes of another source.
   */
  private void receiveStripes(WorkerAddress source) {
    RangeRequest request =
        RangeRequest.newBuilder().setDigest(digest).setAwaitsFetch(!sources.areHolders()).build();
    Deque<ByteRange> requested = new ArrayDeque<>();
    try (PeerStream stream = client.requestRanges(source, request);
        FileChannel output = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long availableBytes = 0;
      while (true) {
        requestRanges(stream.getOutput(), requested, availableBytes);
        ByteRange range = requested.getFirst();
        if (range.getLengthBytes() == 0) {
          availableBytes = stream.readMessage(ByteRange.parser()).getLengthBytes();
        } else {
          Digests.copyBytes(
              stream.getInput(),
              range.getLengthBytes(),
              Channels.newOutputStream(output.position(range.getOffsetBytes())));
          schedule.markWritten(range);
        }
        requested.removeFirst();
      }
    } catch (IOException | RuntimeException e) {
      schedule.removeSource(requested, e.toString());
    }
  }

  /** Fills the pipeline up to an empty range, and waits if {@code requested} would stay empty. */
  private void requestRanges(OutputStream output, Deque<ByteRange> requested, long availableBytes)
      throws IOException {
    int depth =
        availableBytes < digest.getSizeBytes() ? PARTIAL_SOURCE_PIPELINE_DEPTH : PIPELINE_DEPTH;
    while (requested.isEmpty()
        || (requested.size() < depth && requested.getLast().getLengthBytes() > 0)) {
      Optional<ByteRange> range = schedule.takeRange(availableBytes);
      if (range.isPresent()) {
        requested.add(range.get());
        range.get().writeDelimitedTo(output);
      } else if (requested.isEmpty()) {
        schedule.awaitUnassignedStripe();
      } else {
        break;
      }
    }
    output.flush();
  }

  /** Blocks each read until the bytes that it asks for have been written. */
  private final class PrefixInputStream extends FilterInputStream {
    private long positionBytes;

    PrefixInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      schedule.awaitPrefix(positionBytes + length);
      int count = in.read(buffer, offset, length);
      positionBytes += count;
      return count;
    }
  }
}
