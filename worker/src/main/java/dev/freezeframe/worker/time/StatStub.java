package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.SeccompFilter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The machine code that converts the result of a {@code stat} inside a task's process. It follows
 * the {@link ClockStub}, and its listing is the resource {@code stat_stub.s}. All positions are
 * byte offsets from its start.
 */
final class StatStub {
  /** The {@link FileTimes.Bounds} precede it. */
  static final int CONVERT_STAT_POSITION = 0x20;

  static final int CONVERT_STATX_POSITION = 0x35;

  /** The first of the trampolines, of which each call site has its own. */
  static final int TRAMPOLINE_POSITION = 0xb8;

  static final int TRAMPOLINE_BYTES = 0x30;

  // The operands in a trampoline.
  private static final int MARKER_OPERAND = 0x09;
  private static final int FIRST_NUMBER_OPERAND = 0x12;
  private static final int FIRST_CALL_END = 0x18;
  private static final int BUFFER_INSTRUCTION = 0x1a;
  private static final int ROUTINE_OPERAND = 0x1e;
  private static final int SECOND_NUMBER_OPERAND = 0x25;
  private static final int RETURN_OPERAND = 0x2c;

  private static final String CODE =
      """
      0000000000000000000000000000000000000000000000000000000000000000
      9c85c00f85800000004883c1486a20488b4110eb0f9c85c0756f4883c1406a30
      488b4130415b525756488d35b0ffffffff36483b46087c0a488b4120483b4610
      7c4b4a8b0419483b46087c29483b46107c3b483b46187d35bf00ca9a3b48f7e7
      4a03441908482b042448f7f74a8904194a895419084183eb1079c758482b065e
      5f5a4889c19dc2800031c9ebf85883c801ebeccccccccccc488d642480415149
      b90000000000000000b8000000000f0541594889d1e846ffffffe307b8000000
      000f05e900000000
      """;

  private StatStub() {}

  static byte[] getCode() {
    return HexFormat.of().parseHex(CODE.replace("\n", ""));
  }

  /** Returns the words from {@link #CONVERT_STAT_POSITION} to the first trampoline. */
  static long[] createRoutineWords() {
    return toWords(copyCode(CONVERT_STAT_POSITION, TRAMPOLINE_POSITION));
  }

  /**
   * Returns a trampoline for {@code position}, which ends with a jump to {@code returnPosition}.
   */
  static long[] createTrampolineWords(
      TimeCall kind, long stubAddress, int position, long returnPosition) {
    ByteBuffer code = copyCode(TRAMPOLINE_POSITION, TRAMPOLINE_POSITION + TRAMPOLINE_BYTES);
    code.putInt(FIRST_NUMBER_OPERAND, kind.getNumber());
    code.putInt(SECOND_NUMBER_OPERAND, kind.getNumber());
    String bufferInstruction =
        switch (kind) {
          case NEWFSTATAT -> "4889d1"; // mov rcx, rdx
          case STATX -> "4c89c1"; // mov rcx, r8
          case STAT, LSTAT, FSTAT -> "4889f1"; // mov rcx, rsi
          default -> throw new IllegalArgumentException(kind + " returns no file times");
        };
    code.put(BUFFER_INSTRUCTION, HexFormat.of().parseHex(bufferInstruction));
    code.putLong(
        MARKER_OPERAND, SeccompFilter.createSiteMarker(stubAddress + position + FIRST_CALL_END));
    putDistance(
        code,
        ROUTINE_OPERAND,
        (kind == TimeCall.STATX ? CONVERT_STATX_POSITION : CONVERT_STAT_POSITION) - position);
    putDistance(code, RETURN_OPERAND, returnPosition - position);
    return toWords(code);
  }

  /** The operand ends its instruction, and {@code target} is relative to the trampoline. */
  private static void putDistance(ByteBuffer code, int operandPosition, long target) {
    code.putInt(operandPosition, Math.toIntExact(target - operandPosition - Integer.BYTES));
  }

  private static ByteBuffer copyCode(int start, int end) {
    return ByteBuffer.wrap(Arrays.copyOfRange(getCode(), start, end))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private static long[] toWords(ByteBuffer code) {
    long[] words = new long[code.capacity() / Long.BYTES];
    code.asLongBuffer().get(words);
    return words;
  }
}
