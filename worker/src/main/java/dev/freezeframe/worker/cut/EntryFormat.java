package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.worker.channel.log.CorruptFileException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The framing of a {@link BackupEntry} in an upload and in a file: its length and CRC-32C as 32-bit
 * integers, the entry, and then its content.
 */
final class EntryFormat {
  private static final int MAX_ENTRY_BYTES = 4096;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private EntryFormat() {}

  /** Completes {@code entry} with the size and checksum of {@code content}, and writes both. */
  static void writeEntry(BackupEntry.Builder entry, ByteString content, OutputStream output)
      throws IOException {
    output.write(
        encodeEntry(
            entry
                .setContentBytes(content.size())
                .setContentChecksum(computeChecksum(content))
                .build()));
    content.writeTo(output);
  }

  static byte[] encodeEntry(BackupEntry entry) {
    ByteString bytes = entry.toByteString();
    ByteBuffer frame = ByteBuffer.allocate(PREFIX_BYTES + bytes.size());
    bytes.copyTo(frame.putInt(bytes.size()).putInt(computeChecksum(bytes)));
    return frame.array();
  }

  /** Returns the size of {@code entry} with its framing and content. */
  static long getFrameBytes(BackupEntry entry) {
    return (long) PREFIX_BYTES + entry.getSerializedSize() + entry.getContentBytes();
  }

  /** Returns the next entry, whose content follows in {@code input}, or nothing at the end. */
  static Optional<BackupEntry> readEntry(InputStream input) throws IOException {
    ByteBuffer prefix = ByteBuffer.wrap(input.readNBytes(PREFIX_BYTES));
    if (!prefix.hasRemaining()) {
      return Optional.empty();
    }
    int length = prefix.remaining() == PREFIX_BYTES ? prefix.getInt() : 0;
    if (length <= 0 || length > MAX_ENTRY_BYTES) {
      throw new CorruptFileException("a backup entry has the invalid length " + length);
    }
    return Optional.of(BackupEntry.parseFrom(readVerifiedBytes(input, length, prefix.getInt())));
  }

  static ByteString readContent(BackupEntry entry, InputStream input) throws IOException {
    return readVerifiedBytes(input, entry.getContentBytes(), entry.getContentChecksum());
  }

  static ByteString readVerifiedBytes(InputStream input, int length, int expectedChecksum)
      throws IOException {
    ByteString bytes = UnsafeByteOperations.unsafeWrap(input.readNBytes(length));
    if (bytes.size() < length || computeChecksum(bytes) != expectedChecksum) {
      throw new CorruptFileException(
          "%d bytes of a backup do not match their checksum".formatted(length));
    }
    return bytes;
  }

  private static int computeChecksum(ByteString bytes) {
    CRC32C checksum = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }
}
