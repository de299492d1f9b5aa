package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.SavedLogRange;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.List;

/** Reads a saved channel log from its holders, range by range, without using this worker's disk. */
final class RemoteLogStream extends InputStream {
  private static final int MAX_RANGE_BYTES = 1 << 20;

  /** Calls {@link #readRange} on a holder. */
  interface RangeReader {
    ByteString readRange(WorkerAddress holder, SavedLogRange range) throws IOException;
  }

  /** Asks for the current holders, since repair may have moved the log. */
  interface HolderLocator {
    List<WorkerAddress> locateHolders() throws IOException, InterruptedException;
  }

  private final Digest log;
  private final RangeReader reader;
  private final HolderLocator locator;
  private List<WorkerAddress> holders;
  private long offset;

  RemoteLogStream(
      Digest log, List<WorkerAddress> holders, RangeReader reader, HolderLocator locator) {
    this.log = log;
    this.holders = holders;
    this.reader = reader;
    this.locator = locator;
  }

  /** Serves a range from a holder's store, which verifies it. */
  static BytesValue readRange(BlobStore store, SavedLogRange range) throws IOException {
    try (InputStream blob = store.openBlob(range.getLog())) {
      blob.skipNBytes(range.getFileOffset());
      byte[] bytes = blob.readNBytes(Math.clamp(range.getMaxBytes(), 0, MAX_RANGE_BYTES));
      return BytesValue.of(UnsafeByteOperations.unsafeWrap(bytes));
    }
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int targetIndex, int maxLength) throws IOException {
    if (offset >= log.getSizeBytes()) {
      return -1;
    }
    SavedLogRange range =
        SavedLogRange.newBuilder().setLog(log).setFileOffset(offset).setMaxBytes(maxLength).build();
    ByteString bytes;
    try {
      bytes = readFromAnyHolder(range);
    } catch (IOException _) {
      relocateHolders();
      bytes = readFromAnyHolder(range);
    }
    bytes.copyTo(target, targetIndex);
    offset += bytes.size();
    return bytes.size();
  }

  @Override
  public long skip(long byteCount) {
    long skippedBytes = Math.clamp(byteCount, 0, log.getSizeBytes() - offset);
    offset += skippedBytes;
    return skippedBytes;
  }

  private ByteString readFromAnyHolder(SavedLogRange range) throws IOException {
    IOException failure = new IOException("no worker holds the channel log");
    for (WorkerAddress holder : holders) {
      try {
        return reader.readRange(holder, range);
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  private void relocateHolders() throws IOException {
    try {
      holders = locator.locateHolders();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the search for a channel log was interrupted");
    }
  }
}
