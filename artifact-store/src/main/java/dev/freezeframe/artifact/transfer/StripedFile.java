package dev.freezeframe.artifact.transfer;

import static dev.freezeframe.artifact.store.BlobChecksum.STRIPE_BYTES;

import dev.freezeframe.artifact.store.BlobChecksum;
import dev.freezeframe.artifact.store.BlobVerifier;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.protocol.ByteRange;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** A file whose stripes arrive in any order, and the checksums of those that have. Thread-safe. */
final class StripedFile {
  private final Path path;
  private final Map<Integer, Long> checksumByStripe = new ConcurrentHashMap<>();

  /**
   * Writes to one file exclude each other in the kernel too, but there the waiting threads spin.
   */
  private final Lock writeLock = new ReentrantLock();

  private volatile long sizeBytes;

  StripedFile(Path path) {
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  int getStripeCount() {
    return Math.toIntExact(Math.ceilDiv(sizeBytes, STRIPE_BYTES));
  }

  /** Sets the expected size between two downloads. A last stripe that grows is missing again. */
  void extendTo(long newSizeBytes) {
    if (newSizeBytes > sizeBytes) {
      checksumByStripe.remove((int) (sizeBytes / STRIPE_BYTES));
      sizeBytes = newSizeBytes;
    }
  }

  BitSet getWrittenStripes() {
    var stripes = new BitSet();
    checksumByStripe.keySet().forEach(stripes::set);
    return stripes;
  }

  /** Is up to one stripe too low if the last stripe is present. */
  long estimateMissingBytes() {
    return Math.max(0, sizeBytes - (long) checksumByStripe.size() * STRIPE_BYTES);
  }

  boolean isComplete() {
    return checksumByStripe.size() == getStripeCount();
  }

  /** Makes each stripe missing whose checksum is not that in {@code expectedChecksums}. */
  void discardDifferingStripes(List<Long> expectedChecksums) {
    checksumByStripe
        .entrySet()
        .removeIf(stripe -> !stripe.getValue().equals(expectedChecksums.get(stripe.getKey())));
  }

  /** Returns the checksum of the complete file, or throws {@link CorruptBlobException}. */
  long verifyContent(Digest digest, OptionalLong expectedChecksum) throws IOException {
    if (expectedChecksum.isEmpty()) {
      return new BlobVerifier(digest, expectedChecksum).verifyFile(path, _ -> {});
    }
    long checksum =
        BlobChecksum.combineStripes(
            IntStream.range(0, getStripeCount()).mapToObj(checksumByStripe::get).toList());
    if (checksum != expectedChecksum.getAsLong()) {
      throw new CorruptBlobException(digest);
    }
    return checksum;
  }

  /** Each route has its own channel, and so its own position. */
  FileChannel openChannel() throws IOException {
    return FileChannel.open(path, StandardOpenOption.WRITE);
  }

  void receiveStripe(PeerStream stream, ByteRange stripe, FileChannel channel) throws IOException {
    ChunkHandler writer = Chunks.createWriter(channel.position(stripe.getOffsetBytes()));
    var checksum = new BlobChecksum();
    stream.receiveChunks(
        stripe.getLengthBytes(),
        checksum.andThen(
            chunk -> {
              writeLock.lock();
              try {
                writer.handleChunk(chunk);
              } finally {
                writeLock.unlock();
              }
            }));
    checksumByStripe.put(StripeSchedule.getIndex(stripe), checksum.finishStripes().getFirst());
  }
}
