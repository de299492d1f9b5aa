package dev.freezeframe.worker.time;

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
  static final int COOKIE_POSITION = 0x20;

  static final int CONVERT_STAT_POSITION = 0x28;
  static final int CONVERT_STATX_POSITION = 0x38;

  /** The first of the trampolines, of which each call site has its own. */
  static final int TRAMPOLINE_POSITION = 0xb8;

  static final int TRAMPOLINE_BYTES = 0x30;

  // The operands in a trampoline.
  private static final int COOKIE_OPERAND = 0x09;
  private static final int FIRST_NUMBER_OPERAND = 0x0e;
  private static final int BUFFER_INSTRUCTION = 0x16;
  private static final int ROUTINE_OPERAND = 0x1a;
  private static final int SECOND_NUMBER_OPERAND = 0x21;
  private static final int RETURN_OPERAND = 0x2c;

  private static final String CODE =
      """
      0000000000000000000000000000000000000000000000000000000000000000
      000000000000000085c0757b4883c1486a20488b4110eb0e85c0756b4883c140
      6a30488b4130415b525756488d35aeffffffff36483b46087c0a488b4120483b
      46107c444a8b0419483b46087c29483b46107c34483b46187d2ebf00ca9a3b48
      f7e74a03441908482b042448f7f74a8904194a895419084183eb1079c758482b
      065e5f5a48f7d8c35883c801ebf3cccccccccccccccccccc4883c48041514c8b
      0d5bffffffb8000000000f0541594889d1e852ffffff7307b8000000000f0548
      83ec80e900000000
      """;

  private StatStub() {}

  static byte[] getCode() {
    return HexFormat.of().parseHex(CODE.replace("\n", ""));
  }

  /** Returns the words from {@link #COOKIE_POSITION} to the first trampoline. */
  static long[] createRoutineWords(long cookie) {
    return toWords(copyCode(COOKIE_POSITION, TRAMPOLINE_POSITION).putLong(0, cookie));
  }

  /**
   * Returns a trampoline for {@code position}, which ends with a jump to {@code returnPosition}.
   */
  static long[] createTrampolineWords(TimeCall kind, int position, long returnPosition) {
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
    putDistance(code, COOKIE_OPERAND, COOKIE_POSITION - position);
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
