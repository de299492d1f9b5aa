package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Undoes, in a new process, what the JVM has changed about the attributes that children inherit.
 */
final class InheritedAttributes {
  /** Set by the launcher script, because the JVM raises its soft limit before Java code runs. */
  private static final String DESCRIPTOR_LIMIT_VARIABLE = "FREEZEFRAME_DESCRIPTOR_LIMIT";

  private static final long SIG_DFL = 0;

  private InheritedAttributes() {}

  /** Looks the signals up each time, because the JDK installs some handlers on first use. */
  static void resetSignals(SpawnActions actions) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment action = arena.allocate(JAVA_LONG, 4);
      for (int signal = 1; signal <= Long.SIZE; signal++) {
        SystemCall.RT_SIGACTION.tryInvokeFast(signal, 0, action.address(), Long.BYTES, 0);
        if (action.get(JAVA_LONG, 0) != SIG_DFL) {
          actions.setSignalIgnored(signal, /* ignored= */ false);
        }
      }
    }
  }

  /** {@code select(2)} fails on descriptors above 1023, which the usual soft limit rules out. */
  static void restoreDescriptorLimit(SpawnActions actions) {
    String initialLimit = System.getenv(DESCRIPTOR_LIMIT_VARIABLE);
    if (initialLimit != null) {
      long hardLimit = DescriptorTable.readLimits().hard();
      long softLimit = Math.min(Long.parseLong(initialLimit), hardLimit);
      actions.setDescriptorLimits(new DescriptorTable.Limits(softLimit, hardLimit));
    }
  }

  static void restoreNiceValue(SpawnActions actions) {
    actions.trySetNiceValue(ThreadPriority.readInitialNiceValue());
  }
}
