package dev.freezeframe.worker.linux;

import java.util.Arrays;
import java.util.List;

/** The general registers of an x86-64 thread, as {@code struct user_regs_struct} orders them. */
public final class Registers {
  static final int COUNT = 27;

  private static final int RAX = 10;
  private static final int RCX = 11;
  private static final int ORIG_RAX = 15;
  private static final int RIP = 16;
  private static final int CS = 17;
  private static final int RSP = 19;

  /** RDI, RSI, RDX, R10, R8 and R9. */
  private static final List<Integer> ARGUMENT_INDEXES = List.of(14, 13, 12, 7, 9, 8);

  private static final long CODE_SEGMENT_64_BIT = 0x33;
  private static final int SYSCALL_INSTRUCTION_BYTES = 2;

  private final long[] values;

  Registers(long[] values) {
    this.values = values;
  }

  long[] getValues() {
    return values;
  }

  /**
   * Returns whether the thread's next step is the return from a system call. A call for whose
   * restart the kernel has already moved the instruction pointer back does not return.
   */
  public boolean isReturningFromCall() {
    return (int) values[ORIG_RAX] >= 0 && values[RIP] != values[RCX] - SYSCALL_INSTRUCTION_BYTES;
  }

  /**
   * Returns whether the call has the numbers and argument registers of x86-64. Only the {@code
   * syscall} instruction copies the return address to RCX.
   */
  public boolean usesNativeConvention() {
    return values[CS] == CODE_SEGMENT_64_BIT && values[RIP] == values[RCX];
  }

  public int getCallNumber() {
    return (int) values[ORIG_RAX];
  }

  /** Returns the result of the call, or its negated {@code errno}. */
  public long getResult() {
    return values[CS] == CODE_SEGMENT_64_BIT ? values[RAX] : (int) values[RAX];
  }

  public long getArgument(int index) {
    return values[ARGUMENT_INDEXES.get(index)];
  }

  public long getStackPointer() {
    return values[RSP];
  }

  public long getInstructionPointer() {
    return values[RIP];
  }

  /**
   * Returns the number of the call with the upper half of its register, which the kernel ignores
   * but keeps across a restart.
   */
  public long getTaggedCallNumber() {
    return values[ORIG_RAX];
  }

  public Registers withTaggedCallNumber(long taggedNumber) {
    return withValue(ORIG_RAX, taggedNumber);
  }

  public Registers withInstructionPointer(long address) {
    return withValue(RIP, address);
  }

  public Registers withArgument(int index, long value) {
    return withValue(ARGUMENT_INDEXES.get(index), value);
  }

  private Registers withValue(int index, long value) {
    long[] copy = values.clone();
    copy[index] = value;
    return new Registers(copy);
  }

  /** Returns registers with which a restart of the current call executes {@code call}. */
  public Registers withCall(BlockingCall call) {
    long[] copy = values.clone();
    copy[ORIG_RAX] = call.getNumber();
    return new Registers(copy);
  }

  public Registers withResult(long result) {
    long[] copy = values.clone();
    copy[RAX] = result;
    return new Registers(copy);
  }

  /** Returns registers with which the {@code syscall} instruction is executed again. */
  public Registers withNewCall(int callNumber, long... arguments) {
    long[] copy = values.clone();
    copy[RIP] -= SYSCALL_INSTRUCTION_BYTES;
    copy[ORIG_RAX] = -1;
    copy[RAX] = callNumber;
    for (int index = 0; index < arguments.length; index++) {
      copy[ARGUMENT_INDEXES.get(index)] = arguments[index];
    }
    return new Registers(copy);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Registers registers && Arrays.equals(values, registers.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }
}
