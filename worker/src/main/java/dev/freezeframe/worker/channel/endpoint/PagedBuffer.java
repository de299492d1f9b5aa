package dev.freezeframe.worker.channel.endpoint;

import static dev.freezeframe.worker.channel.endpoint.PagePool.PAGE_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A queue of bytes in pooled pages. */
final class PagedBuffer {
  private final PagePool pool;
  private List<byte[]> pages = new ArrayList<>();

  /** The position of the first byte in the first page. */
  private int startOffset;

  private int sizeBytes;

  PagedBuffer(PagePool pool) {
    this.pool = pool;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  void appendBytes(ByteBuffer source) {
    while (source.hasRemaining()) {
      int pageOffset = (startOffset + sizeBytes) % PAGE_BYTES;
      if (pageOffset == 0) {
        pages.add(pool.acquirePage());
      }
      int byteCount = Math.min(source.remaining(), PAGE_BYTES - pageOffset);
      source.get(pages.getLast(), pageOffset, byteCount);
      sizeBytes += byteCount;
    }
  }

  ByteString copyBytes(int index, int length) {
    ByteBuffer copy = ByteBuffer.allocate(length);
    while (copy.hasRemaining()) {
      int offset = startOffset + index + copy.position();
      int pageOffset = offset % PAGE_BYTES;
      copy.put(
          pages.get(offset / PAGE_BYTES),
          pageOffset,
          Math.min(copy.remaining(), PAGE_BYTES - pageOffset));
    }
    return UnsafeByteOperations.unsafeWrap(copy.array());
  }

  void removePrefix(int byteCount) {
    sizeBytes -= byteCount;
    int pageCount = sizeBytes == 0 ? pages.size() : (startOffset + byteCount) / PAGE_BYTES;
    startOffset = sizeBytes == 0 ? 0 : (startOffset + byteCount) % PAGE_BYTES;
    pages.subList(0, pageCount).forEach(pool::releasePage);
    // A new list, because the old one would keep the capacity of the longest burst.
    pages = new ArrayList<>(pages.subList(pageCount, pages.size()));
  }
}
