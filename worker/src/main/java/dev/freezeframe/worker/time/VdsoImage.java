package dev.freezeframe.worker.time;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * The kernel's unpatched vDSO, which is the same in every 64-bit process. All positions are byte
 * offsets from its start.
 */
final class VdsoImage {
  private static final int JUMP_BYTES = 5;
  private static final byte JUMP_OPCODE = (byte) 0xe9;
  private static final int PAGE_BYTES = 4096;
  private static final int SHT_DYNSYM = 11;
  private static final int SECTION_HEADER_BYTES = 64;
  private static final int SYMBOL_BYTES = 24;

  /** A function of the vDSO, and the position in the {@link ClockStub} that replaces it. */
  record Redirection(int entryPosition, int stubPosition) {}

  private final ByteBuffer bytes;
  private final String text;
  private final int clockEntryPosition;
  private final List<Redirection> redirections;
  private final int callPosition;
  private final OptionalInt stubPosition;

  /**
   * @param usesTail whether the stub may lie in the unused end of the last page
   */
  VdsoImage(byte[] content, boolean usesTail) throws IOException {
    bytes = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    text = new String(content, ISO_8859_1);
    Map<String, Integer> symbols = readSymbols();
    clockEntryPosition = findSymbol(symbols, "__vdso_clock_gettime");
    redirections =
        List.of(
            new Redirection(
                findSymbol(symbols, "__vdso_gettimeofday"), ClockStub.GETTIMEOFDAY_POSITION),
            new Redirection(findSymbol(symbols, "__vdso_time"), ClockStub.TIME_POSITION),
            // The last, since it shows that the patch is complete.
            new Redirection(clockEntryPosition, ClockStub.CLOCK_GETTIME_POSITION));
    callPosition = findCallInstruction();
    int tailPosition = Math.ceilDiv(getUsedBytes(bytes), 16) * 16;
    stubPosition =
        usesTail
                && tailPosition + ClockStub.TOTAL_BYTES + StatStub.CONVERT_STAT_POSITION
                    <= content.length
            ? OptionalInt.of(tailPosition)
            : OptionalInt.empty();
  }

  static VdsoImage readOwnImage(boolean usesTail) throws IOException {
    var header =
        MemorySegment.ofAddress(Vdso.readAddress((int) ProcessHandle.current().pid()))
            .reinterpret(PAGE_BYTES);
    int usedBytes = getUsedBytes(header.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
    return new VdsoImage(
        header
            .reinterpret((long) Math.ceilDiv(usedBytes, PAGE_BYTES) * PAGE_BYTES)
            .toArray(JAVA_BYTE),
        usesTail);
  }

  int getByteCount() {
    return bytes.capacity();
  }

  int getClockEntryPosition() {
    return clockEntryPosition;
  }

  List<Redirection> getRedirections() {
    return redirections;
  }

  /** Returns the position of a {@code syscall} instruction that the patch leaves in place. */
  int getCallPosition() {
    return callPosition;
  }

  /** Returns nothing if the stub needs a page of its own. */
  OptionalInt findStubPosition() {
    return stubPosition;
  }

  /** Returns the room behind the {@link ClockStub}. */
  int getStatStubRoomBytes() {
    return (stubPosition.isPresent() ? getByteCount() - stubPosition.getAsInt() : PAGE_BYTES)
        - ClockStub.TOTAL_BYTES;
  }

  long getWord(int position) {
    return bytes.getLong(position);
  }

  /** Returns the word at {@code position} with a jump to {@code targetPosition} at its start. */
  long createJumpWord(int position, long targetPosition) {
    ByteBuffer word = allocateBuffer(Long.BYTES).putLong(0, getWord(position));
    putJump(word, position, targetPosition);
    return word.getLong(0);
  }

  /** Returns the target position of the jump in {@code word}, which lies at {@code position}. */
  static long decodeJump(int position, long word) {
    return (long) position + JUMP_BYTES + (int) (word >> Byte.SIZE);
  }

  static boolean isJump(long word) {
    return (byte) word == JUMP_OPCODE;
  }

  /**
   * Returns the stub's code for {@code codePosition}. It reads the kernel's clock through the
   * instructions that the jump overwrites, or with a system call if one of them is unknown.
   */
  long[] createStubWords(long codePosition) {
    ByteBuffer code = allocateBuffer(ClockStub.CODE_BYTES).put(0, ClockStub.getCode());
    int end = clockEntryPosition;
    while (end < clockEntryPosition + JUMP_BYTES && getInstructionLength(end) > 0) {
      end += getInstructionLength(end);
    }
    int length = end - clockEntryPosition;
    if (length >= JUMP_BYTES || isJump(getWord(end))) {
      code.position(ClockStub.ORIGINAL_POSITION).put(bytes.slice(clockEntryPosition, length));
      putJump(
          code,
          codePosition + code.position(),
          length >= JUMP_BYTES ? end : decodeJump(end, getWord(end)));
    }
    long[] words = new long[ClockStub.CODE_BYTES / Long.BYTES];
    code.rewind().asLongBuffer().get(words);
    return words;
  }

  /** Returns 0 unless the instruction is one of a prologue, which is position-independent. */
  private int getInstructionLength(int position) {
    int code = bytes.getInt(position);
    if ((code & 0xf8) == 0x50) {
      return 1; // push
    }
    if ((code & 0xf8ff) == 0x5041) {
      return 2; // push r8 to r15
    }
    if ((code & 0xffffff) == 0xe58948) {
      return 3; // mov rbp, rsp
    }
    return code == 0xfa1e0ff3 ? 4 : 0; // endbr64
  }

  private static void putJump(ByteBuffer buffer, long position, long targetPosition) {
    buffer.put(JUMP_OPCODE).putInt(Math.toIntExact(targetPosition - position - JUMP_BYTES));
  }

  private int findCallInstruction() throws IOException {
    int firstEntry = redirections.stream().mapToInt(Redirection::entryPosition).min().orElseThrow();
    for (int position = firstEntry; position < bytes.capacity() - 1; position++) {
      int candidate = position;
      if (bytes.getShort(position) == 0x050f
          && redirections.stream()
              .mapToInt(redirection -> candidate - redirection.entryPosition())
              .noneMatch(distance -> distance >= -1 && distance < JUMP_BYTES)) {
        return position;
      }
    }
    throw new IOException("the vDSO has no syscall instruction");
  }

  /** The section headers end an ELF file. */
  private static int getUsedBytes(ByteBuffer image) {
    return getSectionPosition(image, image.getShort(0x3c));
  }

  private static int getSectionPosition(ByteBuffer image, int index) {
    return image.getInt(0x28) + index * SECTION_HEADER_BYTES;
  }

  private Map<String, Integer> readSymbols() {
    Map<String, Integer> symbols = new HashMap<>();
    for (int index = 0; getSectionPosition(bytes, index) < getUsedBytes(bytes); index++) {
      int section = getSectionPosition(bytes, index);
      if (bytes.getInt(section + 4) != SHT_DYNSYM) {
        continue;
      }
      int names = bytes.getInt(getSectionPosition(bytes, bytes.getInt(section + 0x28)) + 0x18);
      int start = bytes.getInt(section + 0x18);
      int end = start + bytes.getInt(section + 0x20);
      for (int symbol = start; symbol < end; symbol += SYMBOL_BYTES) {
        int name = names + bytes.getInt(symbol);
        symbols.put(text.substring(name, text.indexOf(0, name)), bytes.getInt(symbol + 8));
      }
    }
    return symbols;
  }

  private static int findSymbol(Map<String, Integer> symbols, String name) throws IOException {
    Integer position = symbols.get(name);
    if (position == null) {
      throw new IOException("the vDSO has no symbol " + name);
    }
    return position;
  }

  private static ByteBuffer allocateBuffer(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }
}
