package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * A classic BPF program that reports selected system calls to a {@link SeccompListener}. By default
 * it also reports all calls of another ABI, and those that are newer than {@link
 * #MAX_KNOWN_NUMBER}.
 */
public final class SeccompFilter {
  /** {@code file_setattr}, of Linux 6.17. */
  public static final int MAX_KNOWN_NUMBER = 469;

  /** {@code AUDIT_ARCH_X86_64} or {@code AUDIT_ARCH_AARCH64}. */
  static final int NATIVE_ARCHITECTURE = SystemCall.isX86() ? 0xC000003E : 0xC00000B7;

  // The offsets in struct seccomp_data.
  static final int NUMBER_OFFSET = 0;
  static final int ARCHITECTURE_OFFSET = 4;
  static final int ARGUMENTS_OFFSET = 16;

  private static final int LOAD_WORD = 0x20;
  private static final int BITWISE_AND = 0x54;
  private static final int ALL_BITS = -1;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int JUMP_IF_GREATER = 0x25;
  private static final long ALLOW = encodeInstruction(0x06, 0, 0, 0x7FFF0000);
  private static final long NOTIFY = encodeInstruction(0x06, 0, 0, 0x7FC00000);

  /**
   * Selects a system call.
   *
   * @param values unless empty, the only values of the argument at {@code argumentIndex} that are
   *     reported
   * @param mask the bits of that argument that are compared
   */
  public record Rule(int number, int argumentIndex, List<Integer> values, int mask) {
    public Rule(int number, int argumentIndex, List<Integer> values) {
      this(number, argumentIndex, values, ALL_BITS);
    }
  }

  private final List<Rule> rules;
  private final MemorySegment program;

  public SeccompFilter(List<Rule> rules) {
    this(rules, /* reportsUnknownCalls= */ true);
  }

  public SeccompFilter(List<Rule> rules, boolean reportsUnknownCalls) {
    this.rules = List.copyOf(rules);
    long unknownCallAction = reportsUnknownCalls ? NOTIFY : ALLOW;
    List<Long> code = new ArrayList<>();
    code.add(encodeInstruction(LOAD_WORD, 0, 0, ARCHITECTURE_OFFSET));
    code.add(encodeInstruction(JUMP_IF_EQUAL, 1, 0, NATIVE_ARCHITECTURE));
    code.add(unknownCallAction);
    code.add(encodeInstruction(LOAD_WORD, 0, 0, NUMBER_OFFSET));
    code.add(encodeInstruction(JUMP_IF_GREATER, 0, 1, MAX_KNOWN_NUMBER));
    code.add(unknownCallAction);
    for (Rule rule : rules) {
      List<Long> body = compileBody(rule);
      code.add(encodeInstruction(JUMP_IF_EQUAL, 0, body.size(), rule.number()));
      code.addAll(body);
    }
    code.add(ALLOW);
    Arena arena = Arena.ofAuto();
    MemorySegment instructions =
        arena.allocateFrom(JAVA_LONG, code.stream().mapToLong(Long::longValue).toArray());
    program = arena.allocateFrom(JAVA_LONG, code.size(), instructions.address());
  }

  /** Returns the number that a system call has on this machine. */
  public static int selectNumber(int x86Number, int aarch64Number) {
    return SystemCall.isX86() ? x86Number : aarch64Number;
  }

  boolean hasRule(Rule rule) {
    return rules.contains(rule);
  }

  /** Returns the address of a {@code struct sock_fprog}, which lives as long as this object. */
  long getProgramAddress() {
    return program.address();
  }

  private static List<Long> compileBody(Rule rule) {
    List<Integer> values = rule.values();
    List<Long> code = new ArrayList<>();
    if (!values.isEmpty()) {
      code.add(
          encodeInstruction(LOAD_WORD, 0, 0, ARGUMENTS_OFFSET + rule.argumentIndex() * Long.BYTES));
      if (rule.mask() != ALL_BITS) {
        code.add(encodeInstruction(BITWISE_AND, 0, 0, rule.mask()));
      }
      for (int index = 0; index < values.size(); index++) {
        int distance = values.size() - index;
        code.add(encodeInstruction(JUMP_IF_EQUAL, distance, 0, values.get(index)));
      }
      code.add(ALLOW);
    }
    code.add(NOTIFY);
    return code;
  }

  /** Returns a little-endian {@code struct sock_filter}. A jump skips that many instructions. */
  private static long encodeInstruction(int opcode, int jumpIfTrue, int jumpIfFalse, int operand) {
    return opcode | (long) jumpIfTrue << 16 | (long) jumpIfFalse << 24 | (long) operand << 32;
  }
}
