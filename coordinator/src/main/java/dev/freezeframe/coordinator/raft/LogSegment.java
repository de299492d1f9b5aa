package dev.freezeframe.coordinator.raft;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * One file of consecutive, checksummed log records. Not thread-safe, except for {@link #syncFile}.
 *
 * <p>A record's header holds the payload length (4 bytes), the index of the first record of its
 * batch (8), the payload's CRC-32C (4) and the CRC-32C of those fields (4). A batch is synced
 * before the next is written, so an invalid record is a torn write unless a later batch follows it.
 * After each sync, a header without a payload marks the start of the next batch, which overwrites
 * it. Damage to the last synced batch is thus detected too.
 */
final class LogSegment implements Closeable {
  private static final int BATCH_INDEX_OFFSET = 4;
  private static final int PAYLOAD_CHECKSUM_OFFSET = 12;
  private static final int HEADER_CHECKSUM_OFFSET = 16;
  private static final int HEADER_BYTES = 20;

  /** Exceeds every file, so that a marker is never read as a record. */
  private static final int MARKER_LENGTH = Integer.MAX_VALUE;

  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;

  /** The offset of each record, followed by the offset at which the last one ends. */
  private final List<Integer> offsets = new ArrayList<>(List.of(0));

  private LogSegment(Path file, FileChannel channel, long firstIndex) {
    this.file = file;
    this.channel = channel;
    this.firstIndex = firstIndex;
  }

  /** Opens or creates a segment, passes on each stored payload and removes a torn tail. */
  static LogSegment open(Path file, long firstIndex, Consumer<byte[]> payloadConsumer)
      throws IOException {
    FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      var segment = new LogSegment(file, channel, firstIndex);
      segment.recoverRecords(payloadConsumer);
      return segment;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  long getNextIndex() {
    return firstIndex + offsets.size() - 1;
  }

  int getSizeBytes() {
    return offsets.getLast();
  }

  /** Writes one batch, which is durable after {@link #syncFile}. */
  void appendBatch(List<byte[]> payloads) throws IOException {
    int startOffset = getSizeBytes();
    long batchIndex = getNextIndex();
    int batchBytes = payloads.stream().mapToInt(payload -> HEADER_BYTES + payload.length).sum();

    ByteBuffer buffer = ByteBuffer.allocate(batchBytes);
    for (byte[] payload : payloads) {
      int headerOffset = buffer.position();
      buffer.putInt(payload.length).putLong(batchIndex);
      buffer.putInt(computeChecksum(ByteBuffer.wrap(payload), 0, payload.length));
      buffer.putInt(computeChecksum(buffer, headerOffset, HEADER_CHECKSUM_OFFSET));
      offsets.add(startOffset + buffer.put(payload).position());
    }
    writeBytes(startOffset, buffer.flip());
  }

  void syncFile() throws IOException {
    channel.force(false);
    writeMarker();
  }

  byte[] readPayload(long index) throws IOException {
    int recordNumber = (int) (index - firstIndex);
    int offset = offsets.get(recordNumber);
    ByteBuffer record = readBytes(offset, offsets.get(recordNumber + 1) - offset);
    return decodePayload(record, 0).orElseThrow(() -> createCorruptionError(index));
  }

  /** Durably removes the records from {@code nextIndex} on. */
  void truncateFrom(long nextIndex) throws IOException {
    offsets.subList((int) (nextIndex - firstIndex) + 1, offsets.size()).clear();
    channel.truncate(getSizeBytes());
    channel.force(true);
    writeMarker();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void recoverRecords(Consumer<byte[]> payloadConsumer) throws IOException {
    ByteBuffer content = readBytes(0, Math.toIntExact(channel.size()));
    Optional<byte[]> payload = decodePayload(content, getSizeBytes());
    while (payload.isPresent()) {
      payloadConsumer.accept(payload.get());
      offsets.add(getSizeBytes() + HEADER_BYTES + payload.get().length);
      payload = decodePayload(content, getSizeBytes());
    }
    // A copy of a file that was being written can have the marker, and later batches behind it.
    boolean endsAtMarker =
        isValidHeader(content, getSizeBytes()) && content.getInt(getSizeBytes()) == MARKER_LENGTH;
    for (int offset = getSizeBytes(); !endsAtMarker && offset < content.capacity(); offset++) {
      if (isValidHeader(content, offset)
          && content.getLong(offset + BATCH_INDEX_OFFSET) > getNextIndex()) {
        throw createCorruptionError(getNextIndex());
      }
    }
    truncateFrom(getNextIndex());
  }

  /** Needs no sync of its own: until it is durable, only the detection of damage is missing. */
  private void writeMarker() throws IOException {
    if (getSizeBytes() > 0) {
      ByteBuffer marker =
          ByteBuffer.allocate(HEADER_BYTES).putInt(MARKER_LENGTH).putLong(getNextIndex()).putInt(0);
      marker.putInt(computeChecksum(marker, 0, HEADER_CHECKSUM_OFFSET));
      writeBytes(getSizeBytes(), marker.flip());
    }
  }

  private void writeBytes(long offset, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
  }

  private ByteBuffer readBytes(long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("%s ends before byte %d".formatted(file, offset + length));
      }
    }
    return buffer;
  }

  private IOException createCorruptionError(long index) {
    return new IOException(
        ("log entry %d in %s is corrupt; move this replica's data directory away and start it"
                + " again to copy the log from the other replicas")
            .formatted(index, file));
  }

  private static Optional<byte[]> decodePayload(ByteBuffer content, int offset) {
    if (!isValidHeader(content, offset)) {
      return Optional.empty();
    }
    int start = offset + HEADER_BYTES;
    int length = content.getInt(offset);
    boolean valid =
        length <= content.capacity() - start
            && content.getInt(offset + PAYLOAD_CHECKSUM_OFFSET)
                == computeChecksum(content, start, length);
    if (!valid) {
      return Optional.empty();
    }
    byte[] payload = new byte[length];
    content.get(start, payload);
    return Optional.of(payload);
  }

  private static boolean isValidHeader(ByteBuffer content, int offset) {
    return content.capacity() - offset >= HEADER_BYTES
        && content.getInt(offset) > 0
        && content.getInt(offset + HEADER_CHECKSUM_OFFSET)
            == computeChecksum(content, offset, HEADER_CHECKSUM_OFFSET);
  }

  private static int computeChecksum(ByteBuffer bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return (int) checksum.getValue();
  }
}
