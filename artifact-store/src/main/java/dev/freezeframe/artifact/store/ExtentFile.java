package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * One sparse file that holds all small blobs, since creating a file costs far more than writing a
 * few blocks. It is never synced and does not outlive the process. Thread-safe.
 *
 * <p>Each operation opens the file, because an interrupt would close a shared channel.
 */
final class ExtentFile {
  /** Extents are aligned to file system blocks, so that freeing one returns its space. */
  private static final int BLOCK_BYTES = 4096;

  private final Path file;
  private final FileAdvisor fileAdvisor;
  private final Map<Long, Queue<Long>> freeOffsetsByExtentBytes = new HashMap<>();
  private long endOffset;

  ExtentFile(Path file, FileAdvisor fileAdvisor) {
    this.file = file;
    this.fileAdvisor = fileAdvisor;
  }

  FileRange.Location writeContent(ByteString content) throws IOException {
    int sizeBytes = content.size();
    long offset = allocateExtent(getExtentBytes(sizeBytes));
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      content.writeTo(Channels.newOutputStream(channel.position(offset)));
      return new FileRange.Location(file, offset, () -> freeContent(offset, sizeBytes));
    } catch (IOException e) {
      freeContent(offset, sizeBytes);
      throw e;
    }
  }

  private void freeContent(long offset, long sizeBytes) {
    long extentBytes = getExtentBytes(sizeBytes);
    fileAdvisor.tryDeallocate(file, offset, extentBytes);
    synchronized (this) {
      freeOffsetsByExtentBytes.computeIfAbsent(extentBytes, _ -> new ArrayDeque<>()).add(offset);
    }
  }

  private synchronized long allocateExtent(long extentBytes) {
    Queue<Long> freeOffsets = freeOffsetsByExtentBytes.get(extentBytes);
    if (freeOffsets != null && !freeOffsets.isEmpty()) {
      return freeOffsets.remove();
    }
    endOffset += extentBytes;
    return endOffset - extentBytes;
  }

  static long getExtentBytes(long sizeBytes) {
    return Math.ceilDiv(sizeBytes, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
