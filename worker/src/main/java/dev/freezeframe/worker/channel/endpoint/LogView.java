package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;

/**
 * What a reader needs to scan a live channel log without the lock.
 *
 * @param startSequence the sequence number of the record at {@code startOffset}
 * @param spilledBytes the length of the log's prefix that is in its file
 * @param tail the records that follow that prefix
 */
public record LogView(long startSequence, long startOffset, long spilledBytes, ByteString tail) {}
