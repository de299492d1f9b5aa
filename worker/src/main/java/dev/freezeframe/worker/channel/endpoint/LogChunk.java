package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;

/**
 * Consecutive records of a live log, which can be read without the lock.
 *
 * @param tail the last of their bytes. The others are in the log's file.
 */
public record LogChunk(Range range, ByteString tail) {
  /** The records between two positions of the log to {@code receiver}. */
  public record Range(int receiver, LogPosition start, LogPosition end) {
    public int getSizeBytes() {
      return Math.toIntExact(end.offset() - start.offset());
    }
  }
}
