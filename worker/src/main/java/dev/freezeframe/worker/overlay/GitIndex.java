package dev.freezeframe.worker.overlay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the index files of Git, whose format is described in gitformat-index(5). */
final class GitIndex {
  private static final byte[] SIGNATURE = "DIRC".getBytes(US_ASCII);
  private static final int SPLIT_INDEX_SIGNATURE = 0x6C696E6B;
  private static final int SHA1_BYTES = 20;
  private static final int SHA256_BYTES = 32;
  private static final int MODE_OFFSET = 24;
  private static final int OBJECT_NAME_OFFSET = 40;
  private static final int EXTENDED_FLAG = 0x4000;
  private static final int NAME_LENGTH_MASK = 0xFFF;
  private static final int ENTRY_ALIGNMENT = 8;
  private static final int PATH_COMPRESSION_VERSION = 4;

  private GitIndex() {}

  /**
   * Returns whether both files are indexes that stage the same content. They may differ in their
   * cached {@code stat} data, which commands such as {@code git status} refresh.
   */
  static boolean stageSameContent(Path first, Path second) throws IOException {
    Optional<ByteBuffer> entries = readEntries(first);
    return entries.isPresent() && entries.equals(readEntries(second));
  }

  private static Optional<ByteBuffer> readEntries(Path file) throws IOException {
    if (!hasSignature(file)) {
      return Optional.empty();
    }
    byte[] content = Files.readAllBytes(file);
    // Only the repository's configuration names the hash function.
    return Stream.of(SHA1_BYTES, SHA256_BYTES)
        .flatMap(hashBytes -> eraseStatData(content.clone(), hashBytes).stream())
        .findFirst();
  }

  private static boolean hasSignature(Path file) throws IOException {
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(SIGNATURE.length), SIGNATURE);
    }
  }

  /** Returns the header and the entries, or nothing if {@code content} does not parse. */
  private static Optional<ByteBuffer> eraseStatData(byte[] content, int hashBytes) {
    ByteBuffer index = ByteBuffer.wrap(content);
    try {
      int version = index.getInt(Integer.BYTES);
      int offset = 3 * Integer.BYTES;
      for (int remaining = index.getInt(2 * Integer.BYTES); remaining != 0; remaining--) {
        Arrays.fill(content, offset, offset + MODE_OFFSET, (byte) 0);
        Arrays.fill(
            content, offset + MODE_OFFSET + Integer.BYTES, offset + OBJECT_NAME_OFFSET, (byte) 0);
        int flagsOffset = offset + OBJECT_NAME_OFFSET + hashBytes;
        int flags = index.getShort(flagsOffset);
        int nameOffset = flagsOffset + ((flags & EXTENDED_FLAG) == 0 ? 1 : 2) * Short.BYTES;
        if (version == PATH_COMPRESSION_VERSION) {
          offset = findTerminator(content, skipVarint(content, nameOffset)) + 1;
        } else {
          int end = findTerminator(content, nameOffset);
          if (Math.min(end - nameOffset, NAME_LENGTH_MASK) != (flags & NAME_LENGTH_MASK)) {
            return Optional.empty();
          }
          offset += Math.ceilDiv(end + 1 - offset, ENTRY_ALIGNMENT) * ENTRY_ALIGNMENT;
        }
      }
      return endsWithChecksum(index, offset, hashBytes)
          ? Optional.of(index.limit(offset))
          : Optional.empty();
    } catch (IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  /** Skips the extensions, except that of a split index, whose entries are in another file. */
  private static boolean endsWithChecksum(ByteBuffer index, int extensionOffset, int hashBytes) {
    long offset = extensionOffset;
    while (offset < index.limit() - hashBytes
        && index.getInt((int) offset) != SPLIT_INDEX_SIGNATURE) {
      offset +=
          2 * Integer.BYTES + Integer.toUnsignedLong(index.getInt((int) offset + Integer.BYTES));
    }
    return offset == index.limit() - hashBytes;
  }

  private static int skipVarint(byte[] content, int offset) {
    int last = offset;
    while (content[last] < 0) {
      last++;
    }
    return last + 1;
  }

  private static int findTerminator(byte[] content, int offset) {
    int end = offset;
    while (content[end] != 0) {
      end++;
    }
    return end;
  }
}
