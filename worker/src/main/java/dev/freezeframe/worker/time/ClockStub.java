package dev.freezeframe.worker.time;

import java.util.HexFormat;

/**
 * The machine code that subtracts the clock offset inside a task's process. Its listing is the
 * resource {@code clock_stub.s}. All positions are byte offsets from the start of the code.
 */
final class ClockStub {
  static final int CLOCK_OFFSET_POSITION = 0x00;
  static final int CLOCK_GETTIME_POSITION = 0x08;
  static final int GETTIMEOFDAY_POSITION = 0x60;
  static final int TIME_POSITION = 0x98;

  /** The routine that reads the kernel's clock, which extends to the end of the code. */
  static final int ORIGINAL_POSITION = 0xb8;

  static final int CODE_BYTES = 0xd0;

  /** The slots follow the code. Each holds the translated argument of one system call. */
  static final int SLOT_COUNT = 6;

  static final int SLOT_BYTES = 32;
  static final int TOTAL_BYTES = CODE_BYTES + SLOT_COUNT * SLOT_BYTES;

  private static final String CODE =
      """
      000000000000000083ff0b0f87a7000000b8f30b00000fa3f80f839900000057
      56ff35d9ffffffe88c000000595e5f85c07527483b0dc6ffffff75e3bf00ca9a
      3b488b0648f7e7480346084829c848f7f74889064889560831c0c3cccccccccc
      31c04885f674034889064885ff741e574889fe31ffe88effffff5f8b470831d2
      b9e8030000f7f14889470831c0c3cccccccccccccccccccc5750504889e6bf05
      000000e860ffffff58595f4885ff7403488907c3cccccccc49b9000000005a4f
      5246b8e40000000f054531c9c3cccccc
      """;

  private ClockStub() {}

  static byte[] getCode() {
    return HexFormat.of().parseHex(CODE.replace("\n", ""));
  }
}
