package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Registers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The system call in which a thread sleeps, from {@code /proc/TID/syscall}.
 *
 * @param values the six arguments, the stack pointer and the instruction pointer
 */
record CallLine(int number, List<Long> values) {
  private static final int ARGUMENT_COUNT = 6;

  /** Returns nothing if the thread is runnable. Outside a call, the number is negative. */
  static Optional<CallLine> readLine(int threadId) throws IOException {
    String text = TaskAccess.readText(threadId, "syscall");
    if (text.startsWith("running")) {
      return Optional.empty();
    }
    List<Long> values = new ArrayList<>();
    for (int start = text.indexOf('x') + 1; start > 0; ) {
      int next = text.indexOf('x', start) + 1;
      int end = next > 0 ? next - " 0x".length() : text.length() - 1;
      values.add(Long.parseUnsignedLong(text, start, end, 16));
      start = next;
    }
    int number = values.size() > 2 ? Integer.parseInt(text, 0, text.indexOf(' '), 10) : -1;
    return Optional.of(new CallLine(number, values));
  }

  long getArgument(int index) {
    return values.get(index);
  }

  /** Returns whether {@code registers} make a call with these arguments from the same frame. */
  boolean hasArgumentsOf(Registers registers) {
    if (number < 0) {
      return false;
    }
    for (int index = 0; index < ARGUMENT_COUNT; index++) {
      if (getArgument(index) != registers.getArgument(index)) {
        return false;
      }
    }
    return values.get(ARGUMENT_COUNT) == registers.getStackPointer()
        && values.get(ARGUMENT_COUNT + 1) == registers.getInstructionPointer();
  }
}
