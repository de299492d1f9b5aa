package dev.freezeframe.worker.overlay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the index files of Git, whose format is described in gitformat-index(5). */
final class GitIndex {
  static final String SHARED_INDEX_PREFIX = "sharedindex.";

  private static final byte[] SIGNATURE = "DIRC".getBytes(US_ASCII);
  private static final int SPLIT_INDEX_SIGNATURE = 0x6C696E6B;
  private static final int SHA1_BYTES = 20;
  private static final int SHA256_BYTES = 32;
  private static final int MODE_OFFSET = 24;
  private static final int OBJECT_NAME_OFFSET = 40;
  private static final int EXTENDED_FLAG = 0x4000;
  private static final int STAGE_MASK = 0x3000;
  private static final int NAME_LENGTH_MASK = 0xFFF;
  private static final int ENTRY_ALIGNMENT = 8;
  private static final int PATH_COMPRESSION_VERSION = 4;

  /** One version of a Git directory. */
  @FunctionalInterface
  interface GitDirectory {
    Optional<Path> findFile(String name) throws IOException;
  }

  /** An entry without its cached {@code stat} data. */
  private record Entry(String name, int mode, String objectName, int flags, int extendedFlags) {}

  /** {@code link} is the content of the extension of a split index. */
  private record IndexFile(List<Entry> entries, int hashBytes, Optional<ByteBuffer> link) {}

  private GitIndex() {}

  /**
   * Returns whether both directories have an index, and these stage the same content. They may
   * differ in their cached {@code stat} data, which commands such as {@code git status} refresh.
   */
  static boolean stageSameContent(GitDirectory first, GitDirectory second) throws IOException {
    try {
      Optional<Map<String, Entry>> entries = readEntries(first);
      return entries.isPresent() && entries.equals(readEntries(second));
    } catch (IndexOutOfBoundsException | BufferUnderflowException _) {
      // The extension of a split index does not parse.
      return false;
    }
  }

  /** Returns the entries by stage and name. */
  private static Optional<Map<String, Entry>> readEntries(GitDirectory directory)
      throws IOException {
    IndexFile index = readFile(directory, "index").orElse(null);
    if (index == null) {
      return Optional.empty();
    }
    Optional<List<Entry>> entries =
        index.link().isPresent()
            ? mergeSharedIndex(index, directory)
            : Optional.of(index.entries());
    return entries.map(
        list -> {
          Map<String, Entry> entriesByKey = new HashMap<>();
          list.forEach(
              entry -> entriesByKey.put((entry.flags() & STAGE_MASK) + " " + entry.name(), entry));
          return entriesByKey;
        });
  }

  /** The first entries of a split index have no names, and replace those of the shared index. */
  private static Optional<List<Entry>> mergeSharedIndex(IndexFile split, GitDirectory directory)
      throws IOException {
    ByteBuffer link = split.link().orElseThrow();
    byte[] sharedName = new byte[split.hashBytes()];
    link.get(sharedName);
    if (Arrays.equals(sharedName, new byte[sharedName.length])) {
      return Optional.of(split.entries());
    }
    IndexFile shared =
        readFile(directory, SHARED_INDEX_PREFIX + HexFormat.of().formatHex(sharedName))
            .orElse(null);
    if (shared == null) {
      return Optional.empty();
    }
    int sharedCount = shared.entries().size();
    BitSet deleted = link.hasRemaining() ? readBitmap(link, sharedCount) : new BitSet();
    BitSet replaced = link.hasRemaining() ? readBitmap(link, sharedCount) : new BitSet();
    List<Entry> merged = new ArrayList<>();
    int replacementCount = 0;
    for (int position = 0; position < sharedCount; position++) {
      Entry old = shared.entries().get(position);
      Entry entry = replaced.get(position) ? split.entries().get(replacementCount++) : old;
      if (!deleted.get(position)) {
        merged.add(
            new Entry(
                old.name(),
                entry.mode(),
                entry.objectName(),
                entry.flags(),
                entry.extendedFlags()));
      }
    }
    merged.addAll(split.entries().subList(replacementCount, split.entries().size()));
    return Optional.of(merged);
  }

  /** Reads the first {@code bitCount} bits of an EWAH bitmap, as Git's bitmap-format describes. */
  private static BitSet readBitmap(ByteBuffer input, int bitCount) {
    BitSet bits = new BitSet();
    input.getInt();
    long position = 0;
    for (long remainingWords = input.getInt(); remainingWords > 0; ) {
      long marker = input.getLong();
      long runEnd = position + Long.SIZE * ((marker >>> 1) & 0xFFFF_FFFFL);
      bits.set(
          (int) Math.min(position, bitCount), (int) Math.min(runEnd, bitCount), (marker & 1) != 0);
      position = runEnd;
      long literalCount = marker >>> 33;
      for (long index = 0; index < literalCount; index++) {
        long word = input.getLong();
        for (int bit = 0; bit < Long.SIZE && position < bitCount; bit++) {
          bits.set((int) position++, ((word >>> bit) & 1) != 0);
        }
      }
      remainingWords -= 1 + literalCount;
    }
    input.getInt();
    return bits;
  }

  private static Optional<IndexFile> readFile(GitDirectory directory, String name)
      throws IOException {
    Optional<Path> file = directory.findFile(name);
    if (file.isEmpty() || !hasSignature(file.get())) {
      return Optional.empty();
    }
    byte[] content = Files.readAllBytes(file.get());
    // Only the repository's configuration names the hash function.
    return parseFile(content, SHA1_BYTES).or(() -> parseFile(content, SHA256_BYTES));
  }

  private static boolean hasSignature(Path file) throws IOException {
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(SIGNATURE.length), SIGNATURE);
    }
  }

  /** Returns nothing if {@code content} does not parse. */
  private static Optional<IndexFile> parseFile(byte[] content, int hashBytes) {
    ByteBuffer index = ByteBuffer.wrap(content);
    List<Entry> entries = new ArrayList<>();
    try {
      boolean compressesPaths = index.getInt(Integer.BYTES) == PATH_COMPRESSION_VERSION;
      int offset = 3 * Integer.BYTES;
      String name = "";
      for (int remaining = index.getInt(2 * Integer.BYTES); remaining != 0; remaining--) {
        int flagsOffset = offset + OBJECT_NAME_OFFSET + hashBytes;
        int flags = Short.toUnsignedInt(index.getShort(flagsOffset));
        boolean isExtended = (flags & EXTENDED_FLAG) != 0;
        int nameOffset = flagsOffset + (isExtended ? 2 : 1) * Short.BYTES;
        int removedLength = name.length();
        if (compressesPaths) {
          for (removedLength = content[nameOffset] & 0x7F; content[nameOffset++] < 0; ) {
            removedLength = ((removedLength + 1) << 7) | (content[nameOffset] & 0x7F);
          }
        }
        int end = findTerminator(content, nameOffset);
        name =
            name.substring(0, name.length() - removedLength)
                + new String(content, nameOffset, end - nameOffset, ISO_8859_1);
        if (Math.min(name.length(), NAME_LENGTH_MASK) != (flags & NAME_LENGTH_MASK)) {
          return Optional.empty();
        }
        entries.add(
            new Entry(
                name,
                index.getInt(offset + MODE_OFFSET),
                HexFormat.of().formatHex(content, offset + OBJECT_NAME_OFFSET, flagsOffset),
                flags & ~NAME_LENGTH_MASK,
                isExtended ? index.getShort(flagsOffset + Short.BYTES) : 0));
        offset =
            compressesPaths
                ? end + 1
                : offset + Math.ceilDiv(end + 1 - offset, ENTRY_ALIGNMENT) * ENTRY_ALIGNMENT;
      }
      Optional<ByteBuffer> link = Optional.empty();
      while (offset < content.length - hashBytes) {
        ByteBuffer extension =
            index.slice(offset + 2 * Integer.BYTES, index.getInt(offset + Integer.BYTES));
        link = index.getInt(offset) == SPLIT_INDEX_SIGNATURE ? Optional.of(extension) : link;
        offset += 2 * Integer.BYTES + extension.capacity();
      }
      return offset == content.length - hashBytes
          ? Optional.of(new IndexFile(entries, hashBytes, link))
          : Optional.empty();
    } catch (IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private static int findTerminator(byte[] content, int offset) {
    int end = offset;
    while (content[end] != 0) {
      end++;
    }
    return end;
  }
}
