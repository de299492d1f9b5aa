package dev.freezeframe.worker.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the section table of an ELF file. See elf(5). */
final class ElfSections {
  private static final long SHF_COMPRESSED = 0x800;
  private static final int SHN_XINDEX = 0xffff;

  /** These leave the path of an unnamed type in {@code __PRETTY_FUNCTION__} unmapped. */
  private static final Pattern CLANG_BEFORE_17 = Pattern.compile("clang version 1[0-6]\\.");

  private final ByteBuffer file;
  private final int wordBytes;

  private ElfSections(ByteBuffer content) {
    this.file =
        content
            .duplicate()
            .order(content.get(5) == 1 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    this.wordBytes = content.get(4) == 1 ? Integer.BYTES : Long.BYTES;
  }

  /**
   * Returns whether a section of the ELF file {@code content} is compressed, holds a compiler's
   * intermediate code or is identified by a hash. With {@code hasPrefixMap}, the code of a compiler
   * that applies the map incompletely counts too. A malformed file counts as having one.
   */
  static boolean hasEncodedSection(ByteBuffer content, boolean hasPrefixMap) {
    try {
      return new ElfSections(content).findEncodedSection(hasPrefixMap);
    } catch (IndexOutOfBoundsException | ArithmeticException _) {
      return true;
    }
  }

  private boolean findEncodedSection(boolean hasPrefixMap) {
    int table = Math.toIntExact(readWord(24 + 2 * wordBytes));
    int entryBytes = file.getChar(34 + 3 * wordBytes);
    long count = file.getChar(36 + 3 * wordBytes);
    int namesIndex = file.getChar(38 + 3 * wordBytes);
    if (table == 0 || entryBytes == 0) {
      return true;
    }
    // The first entry has the values that do not fit in the header.
    count = count == 0 ? readWord(table + 8 + 3 * wordBytes) : count;
    namesIndex = namesIndex == SHN_XINDEX ? file.getInt(table + 8 + 4 * wordBytes) : namesIndex;
    String names = readSection(Math.toIntExact(table + (long) namesIndex * entryBytes));
    for (long index = 0; index < count; index++) {
      int entry = Math.toIntExact(table + index * entryBytes);
      if ((readWord(entry + 8) & SHF_COMPRESSED) != 0
          || (hasPrefixMap
              && names.startsWith(".comment\0", file.getInt(entry))
              && CLANG_BEFORE_17.matcher(readSection(entry)).find())) {
        return true;
      }
    }
    return Stream.of(".zdebug", ".gnu.lto_", ".gnu.offload", ".llvm.lto", ".llvmbc", ".dwo\0")
        .anyMatch(names::contains);
  }

  private String readSection(int entryOffset) {
    int offset = Math.toIntExact(readWord(entryOffset + 8 + 2 * wordBytes));
    int sizeBytes = Math.toIntExact(readWord(entryOffset + 8 + 3 * wordBytes));
    return ISO_8859_1.decode(file.slice(offset, sizeBytes)).toString();
  }

  private long readWord(int offset) {
    return wordBytes == Long.BYTES
        ? file.getLong(offset)
        : Integer.toUnsignedLong(file.getInt(offset));
  }
}
