package dev.freezeframe.worker.sandbox;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Keeps the last bytes of the output that does not fit in the head of a log. Not thread-safe. */
public final class LogTail {
  public static final long MAX_HEAD_BYTES = 64 << 20;
  static final int MAX_TAIL_BYTES = 64 << 10;

  private byte[] tail = new byte[0];
  private int tailBytes;
  private long totalBytes;

  /** Returns the part of {@code bytes} that belongs to the head, and keeps the rest. */
  byte[] splitHead(byte[] bytes) {
    int headBytes = Math.clamp(MAX_HEAD_BYTES - totalBytes, 0, bytes.length);
    totalBytes += bytes.length;
    if (headBytes == bytes.length) {
      return bytes;
    }
    if (tail.length == 0) {
      // Twice the limit, so that the kept bytes move once for each limit's worth of output.
      tail = new byte[2 * MAX_TAIL_BYTES];
    }
    int addedBytes = Math.min(bytes.length - headBytes, MAX_TAIL_BYTES);
    if (tailBytes + addedBytes > tail.length) {
      System.arraycopy(tail, tailBytes - MAX_TAIL_BYTES, tail, 0, MAX_TAIL_BYTES);
      tailBytes = MAX_TAIL_BYTES;
    }
    System.arraycopy(bytes, bytes.length - addedBytes, tail, tailBytes, addedBytes);
    tailBytes += addedBytes;
    return Arrays.copyOf(bytes, headBytes);
  }

  /** Returns what follows the head once the output has ended: any notice, and the tail. */
  byte[] formatTail() {
    int keptBytes = Math.min(tailBytes, MAX_TAIL_BYTES);
    long omittedBytes = totalBytes - MAX_HEAD_BYTES - keptBytes;
    String notice =
        omittedBytes > 0
            ? "\n[freezeframe: the log exceeds %d MiB; %d bytes are omitted here]\n"
                .formatted(MAX_HEAD_BYTES >> 20, omittedBytes)
            : "";
    return ByteString.copyFromUtf8(notice)
        .concat(ByteString.copyFrom(tail, tailBytes - keptBytes, keptBytes))
        .toByteArray();
  }
}
