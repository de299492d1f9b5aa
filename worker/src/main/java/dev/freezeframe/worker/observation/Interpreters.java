package dev.freezeframe.worker.observation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.SeccompFilter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the file that the kernel opens by itself when it executes a program. */
final class Interpreters {
  /** {@code BINPRM_BUF_SIZE}. */
  private static final int HEADER_BYTES = 256;

  private static final Pattern SCRIPT_HEADER = Pattern.compile("#![ \t]*([^ \t\n\0]+)");

  private static final int ELF_MAGIC = 0x464C457F;
  private static final int ELF_CLASS_64 = 2;
  private static final int NATIVE_MACHINE = SeccompFilter.selectNumber(62, 183);
  private static final int PT_INTERP = 3;
  private static final int PATH_MAX = 4096;

  // The layout of Elf64_Ehdr.
  private static final int ELF_HEADER_BYTES = 64;
  private static final int CLASS_OFFSET = 4;
  private static final int MACHINE_OFFSET = 18;
  private static final int SEGMENT_TABLE_OFFSET = 32;
  private static final int SEGMENT_COUNT_OFFSET = 56;

  // The layout of Elf64_Phdr, which starts with the type.
  private static final int SEGMENT_BYTES = 56;
  private static final int SEGMENT_POSITION_OFFSET = 8;
  private static final int SEGMENT_SIZE_OFFSET = 32;

  private Interpreters() {}

  /** Returns the path on the {@code #!} line or in the {@code PT_INTERP} segment, if any. */
  static Optional<String> findInterpreter(Descriptor program) throws IOException {
    ByteBuffer header = readBytes(program, 0, ELF_HEADER_BYTES);
    if (header.limit() >= ELF_HEADER_BYTES && header.getInt(0) == ELF_MAGIC) {
      return findElfInterpreter(program, header);
    }
    Matcher script = SCRIPT_HEADER.matcher(new String(program.readAt(0, HEADER_BYTES), UTF_8));
    return script.lookingAt() ? Optional.of(script.group(1)) : Optional.empty();
  }

  private static Optional<String> findElfInterpreter(Descriptor program, ByteBuffer header)
      throws IOException {
    if (header.get(CLASS_OFFSET) != ELF_CLASS_64
        || header.getShort(MACHINE_OFFSET) != NATIVE_MACHINE) {
      throw new UnobservableException("it executes a program of another architecture");
    }
    ByteBuffer table =
        readBytes(
            program,
            header.getLong(SEGMENT_TABLE_OFFSET),
            header.getChar(SEGMENT_COUNT_OFFSET) * SEGMENT_BYTES);
    for (int offset = 0; offset + SEGMENT_BYTES <= table.limit(); offset += SEGMENT_BYTES) {
      if (table.getInt(offset) == PT_INTERP) {
        byte[] path =
            program.readAt(
                table.getLong(offset + SEGMENT_POSITION_OFFSET),
                Math.clamp(table.getLong(offset + SEGMENT_SIZE_OFFSET), 0, PATH_MAX));
        return Optional.of(new String(path, UTF_8).split("\0", 2)[0]);
      }
    }
    return Optional.empty();
  }

  private static ByteBuffer readBytes(Descriptor file, long offset, int maxBytes)
      throws IOException {
    return ByteBuffer.wrap(file.readAt(offset, maxBytes)).order(ByteOrder.LITTLE_ENDIAN);
  }
}
