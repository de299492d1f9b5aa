package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A classic BPF program that reports selected system calls to a {@link SeccompListener}. By default
 * it also reports all calls of another ABI, and those that are newer than {@link
 * #MAX_KNOWN_NUMBER}.
 */
public final class SeccompFilter {
  /** {@code file_setattr}, of Linux 6.17. */
  public static final int MAX_KNOWN_NUMBER = 469;

  /**
   * No rule reports a call whose sixth argument has this upper half, with which the worker marks
   * the calls that it makes in a task's thread. No selected call reads those bits.
   */
  public static final long BYPASS_COOKIE = 0x46524f5a_00000000L;

  private static final long SITE_MARKER_PREFIX = 0x53544154_00000000L;

  /** {@code AUDIT_ARCH_X86_64} or {@code AUDIT_ARCH_AARCH64}. */
  static final int NATIVE_ARCHITECTURE = SystemCall.isX86() ? 0xC000003E : 0xC00000B7;

  // The offsets in struct seccomp_data.
  static final int NUMBER_OFFSET = 0;
  static final int ARCHITECTURE_OFFSET = 4;
  static final int INSTRUCTION_POINTER_OFFSET = 8;
  static final int ARGUMENTS_OFFSET = 16;

  private static final int LOAD_WORD = 0x20;
  private static final int BITWISE_AND = 0x54;
  private static final int ALL_BITS = -1;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int COPY_TO_INDEX = 0x07;
  private static final int JUMP_IF_EQUAL_TO_INDEX = 0x1d;
  private static final int JUMP_IF_GREATER = 0x25;
  private static final int RETURN = 0x06;
  private static final int ACTION_ERRNO = 0x50000;
  private static final long LOAD_NUMBER = encodeInstruction(LOAD_WORD, 0, 0, NUMBER_OFFSET);
  private static final long ALLOW = encodeInstruction(RETURN, 0, 0, 0x7FFF0000);
  private static final long NOTIFY = encodeInstruction(RETURN, 0, 0, 0x7FC00000);

  /**
   * Selects a system call. A call is reported if any rule selects it.
   *
   * @param values unless empty, the only values of the argument at {@code argumentIndex} that are
   *     reported
   * @param mask the bits of that argument that are compared
   * @param pointerIndex unless it is negative, the index of an argument that must not be null
   * @param errno unless it is 0, the call is not reported, but fails with this error
   * @param acceptsSiteMarker whether a call with {@link #createSiteMarker} is allowed at once
   */
  public record Rule(
      int number,
      int argumentIndex,
      List<Integer> values,
      int mask,
      int pointerIndex,
      int errno,
      boolean acceptsSiteMarker) {
    public Rule(int number, int argumentIndex, List<Integer> values, int mask) {
      this(number, argumentIndex, values, mask, -1, 0, false);
    }

    public Rule(int number, int argumentIndex, List<Integer> values) {
      this(number, argumentIndex, values, ALL_BITS);
    }

    public Rule withPointer(int index) {
      return new Rule(number, argumentIndex, values, mask, index, errno, acceptsSiteMarker);
    }

    public Rule withRefusal(int refusalErrno) {
      return new Rule(
          number, argumentIndex, values, mask, pointerIndex, refusalErrno, acceptsSiteMarker);
    }

    public Rule withSiteMarker() {
      return new Rule(number, argumentIndex, values, mask, pointerIndex, errno, true);
    }
  }

  private final List<Rule> rules;
  private final boolean reportsUnknownCalls;
  private final BitSet ruleNumbers = new BitSet();
  private final long[] code;
  private final MemorySegment program;

  public SeccompFilter(List<Rule> rules) {
    this(rules, /* reportsUnknownCalls= */ true);
  }

  public SeccompFilter(List<Rule> rules, boolean reportsUnknownCalls) {
    this.rules = List.copyOf(rules);
    this.reportsUnknownCalls = reportsUnknownCalls;
    long unknownCallAction = reportsUnknownCalls ? NOTIFY : ALLOW;
    List<Long> instructions = new ArrayList<>();
    instructions.add(encodeInstruction(LOAD_WORD, 0, 0, ARCHITECTURE_OFFSET));
    instructions.add(encodeInstruction(JUMP_IF_EQUAL, 1, 0, NATIVE_ARCHITECTURE));
    instructions.add(unknownCallAction);
    instructions.add(LOAD_NUMBER);
    instructions.add(encodeInstruction(JUMP_IF_GREATER, 0, 1, MAX_KNOWN_NUMBER));
    instructions.add(unknownCallAction);
    for (Rule rule : rules) {
      ruleNumbers.set(rule.number());
      List<Long> body = compileBody(rule);
      instructions.add(encodeInstruction(JUMP_IF_EQUAL, 0, body.size(), rule.number()));
      instructions.addAll(body);
    }
    instructions.add(ALLOW);
    code = instructions.stream().mapToLong(Long::longValue).toArray();
    Arena arena = Arena.ofAuto();
    program =
        arena.allocateFrom(JAVA_LONG, code.length, arena.allocateFrom(JAVA_LONG, code).address());
  }

  /** Returns a filter that also has {@code addedRules}. */
  public SeccompFilter addRules(List<Rule> addedRules) {
    return new SeccompFilter(
        Stream.concat(rules.stream(), addedRules.stream()).toList(), reportsUnknownCalls);
  }

  /** Returns the instructions, each of which is a {@code struct sock_filter}. */
  public long[] copyCode() {
    return code.clone();
  }

  /**
   * Returns a sixth argument that is valid only for the {@code syscall} instruction which ends at
   * {@code endAddress}. A signal handler inherits that register, and passes it to other calls.
   */
  public static long createSiteMarker(long endAddress) {
    return SITE_MARKER_PREFIX | Integer.toUnsignedLong((int) endAddress);
  }

  /** Returns the number that a system call has on this machine. */
  public static int selectNumber(int x86Number, int aarch64Number) {
    return SystemCall.isX86() ? x86Number : aarch64Number;
  }

  /** Returns whether the filter reports any call that has the number of {@code listener}'s. */
  public boolean mayReportCall(SeccompListener listener) {
    int number = listener.getNumber();
    return !listener.hasNativeArchitecture()
        || Integer.compareUnsigned(number, MAX_KNOWN_NUMBER) > 0
        || ruleNumbers.get(number);
  }

  /** Returns the address of a {@code struct sock_fprog}, which lives as long as this object. */
  long getProgramAddress() {
    return program.address();
  }

  /** Built from its end. A condition that fails jumps to the last instruction. */
  private static List<Long> compileBody(Rule rule) {
    List<Long> body = new ArrayList<>();
    if (rule.errno() == 0) {
      body.add(loadArgumentWord(5, /* upperHalf= */ true));
      body.add(encodeInstruction(JUMP_IF_EQUAL, 0, 1, (int) (BYPASS_COOKIE >>> Integer.SIZE)));
      body.add(ALLOW);
      body.add(NOTIFY);
    } else {
      body.add(encodeInstruction(RETURN, 0, 0, ACTION_ERRNO | rule.errno()));
    }
    if (rule.acceptsSiteMarker()) {
      body.addAll(
          0,
          List.of(
              loadArgumentWord(5, /* upperHalf= */ true),
              encodeInstruction(JUMP_IF_EQUAL, 0, 5, (int) (SITE_MARKER_PREFIX >>> Integer.SIZE)),
              encodeInstruction(LOAD_WORD, 0, 0, INSTRUCTION_POINTER_OFFSET),
              encodeInstruction(COPY_TO_INDEX, 0, 0, 0),
              loadArgumentWord(5, /* upperHalf= */ false),
              encodeInstruction(JUMP_IF_EQUAL_TO_INDEX, 0, 1, 0),
              ALLOW));
    }
    if (rule.pointerIndex() >= 0) {
      body.addAll(
          0,
          List.of(
              loadArgumentWord(rule.pointerIndex(), /* upperHalf= */ false),
              encodeInstruction(JUMP_IF_EQUAL, 0, 2, 0),
              loadArgumentWord(rule.pointerIndex(), /* upperHalf= */ true),
              encodeInstruction(JUMP_IF_EQUAL, body.size(), 0, 0)));
    }
    List<Integer> values = rule.values();
    if (!values.isEmpty()) {
      body.addFirst(encodeInstruction(JUMP_IF_EQUAL, 0, body.size(), values.getLast()));
      for (int distance = 1; distance < values.size(); distance++) {
        body.addFirst(
            encodeInstruction(JUMP_IF_EQUAL, distance, 0, values.reversed().get(distance)));
      }
      if (rule.mask() != ALL_BITS) {
        body.addFirst(encodeInstruction(BITWISE_AND, 0, 0, rule.mask()));
      }
      body.addFirst(loadArgumentWord(rule.argumentIndex(), /* upperHalf= */ false));
    }
    if (rule.pointerIndex() >= 0 || !values.isEmpty()) {
      body.add(LOAD_NUMBER);
    }
    return body;
  }

  private static long loadArgumentWord(int index, boolean upperHalf) {
    return encodeInstruction(
        LOAD_WORD, 0, 0, ARGUMENTS_OFFSET + index * Long.BYTES + (upperHalf ? Integer.BYTES : 0));
  }

  /** Returns a little-endian {@code struct sock_filter}. A jump skips that many instructions. */
  private static long encodeInstruction(int opcode, int jumpIfTrue, int jumpIfFalse, int operand) {
    return opcode | (long) jumpIfTrue << 16 | (long) jumpIfFalse << 24 | (long) operand << 32;
  }
}
