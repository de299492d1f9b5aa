package dev.freezeframe.worker.disturbance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The names in a 64-bit little-endian ELF file, as elf(5) describes it.
 *
 * @param importedSymbols the undefined dynamic symbols, of which a static executable has none
 * @param libraryNames the libraries that the file needs
 */
record ElfFile(List<String> sectionNames, List<String> importedSymbols, List<String> libraryNames) {
  private static final int MAGIC = 0x464c457f;
  private static final short CLASS_64_LITTLE_ENDIAN = 0x0102;
  private static final int HEADER_BYTES = 64;
  private static final int SECTION_HEADER_BYTES = 64;
  private static final int SYMBOL_BYTES = 24;
  private static final int DYNAMIC_ENTRY_BYTES = 16;
  private static final int DT_NEEDED = 1;
  private static final int SHT_DYNAMIC = 6;
  private static final int SHT_DYNSYM = 11;
  private static final int MAX_SECTION_BYTES = 16 << 20;

  private record Section(int nameOffset, int type, long offset, long sizeBytes, int link) {}

  /** Returns nothing if the file is unreadable, malformed or of another format. */
  static Optional<ElfFile> readFile(Path path) {
    try (FileChannel file = FileChannel.open(path)) {
      ByteBuffer header = readRange(file, 0, HEADER_BYTES);
      if (header.getInt(0) != MAGIC || header.getShort(4) != CLASS_64_LITTLE_ENDIAN) {
        return Optional.empty();
      }
      List<Section> sections = readSections(file, header.getLong(40), header.getChar(60));
      ByteBuffer names = readSection(file, sections.get(header.getChar(62)));
      return Optional.of(
          new ElfFile(
              sections.stream().map(section -> getString(names, section.nameOffset())).toList(),
              readImports(file, sections),
              readLibraryNames(file, sections)));
    } catch (IOException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  /** Go's runtime makes its own system calls, and handles nearly every signal. */
  boolean isGoProgram() {
    return sectionNames.contains(".go.buildinfo");
  }

  private static List<Section> readSections(FileChannel file, long offset, int sectionCount)
      throws IOException {
    ByteBuffer table = readRange(file, offset, (long) sectionCount * SECTION_HEADER_BYTES);
    List<Section> sections = new ArrayList<>();
    for (int start = 0; start < table.limit(); start += SECTION_HEADER_BYTES) {
      sections.add(
          new Section(
              table.getInt(start),
              table.getInt(start + 4),
              table.getLong(start + 24),
              table.getLong(start + 32),
              table.getInt(start + 40)));
    }
    return sections;
  }

  private static List<String> readImports(FileChannel file, List<Section> sections)
      throws IOException {
    List<String> imports = new ArrayList<>();
    for (Section section : sections) {
      if (section.type() == SHT_DYNSYM) {
        ByteBuffer symbols = readSection(file, section);
        ByteBuffer names = readSection(file, sections.get(section.link()));
        // The first symbol is a placeholder, and section index 0 means undefined.
        for (int start = SYMBOL_BYTES; start < symbols.limit(); start += SYMBOL_BYTES) {
          if (symbols.getShort(start + 6) == 0) {
            imports.add(getString(names, symbols.getInt(start)));
          }
        }
      }
    }
    return imports;
  }

  private static List<String> readLibraryNames(FileChannel file, List<Section> sections)
      throws IOException {
    List<String> libraryNames = new ArrayList<>();
    for (Section section : sections) {
      if (section.type() == SHT_DYNAMIC) {
        ByteBuffer entries = readSection(file, section);
        ByteBuffer names = readSection(file, sections.get(section.link()));
        for (int start = 0; start < entries.limit(); start += DYNAMIC_ENTRY_BYTES) {
          if (entries.getLong(start) == DT_NEEDED) {
            libraryNames.add(getString(names, entries.getInt(start + Long.BYTES)));
          }
        }
      }
    }
    return libraryNames;
  }

  private static ByteBuffer readSection(FileChannel file, Section section) throws IOException {
    return readRange(file, section.offset(), section.sizeBytes());
  }

  private static ByteBuffer readRange(FileChannel file, long offset, long sizeBytes)
      throws IOException {
    if (offset < 0 || sizeBytes < 0 || sizeBytes > MAX_SECTION_BYTES) {
      throw new IOException("unsupported range of " + sizeBytes + " bytes at offset " + offset);
    }
    ByteBuffer buffer = ByteBuffer.allocate((int) sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    if (file.read(buffer, offset) != sizeBytes) {
      throw new IOException("the file ends before offset " + (offset + sizeBytes));
    }
    return buffer;
  }

  private static String getString(ByteBuffer table, int start) {
    int end = start;
    while (table.get(end) != 0) {
      end++;
    }
    return ISO_8859_1.decode(table.slice(start, end - start)).toString();
  }
}
