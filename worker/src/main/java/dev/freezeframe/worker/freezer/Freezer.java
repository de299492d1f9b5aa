package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessSummary;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Stops the processes of one sandbox. Only {@link #permitTracing} blocks. It and {@link
 * #usesSignals} are thread-safe.
 */
public interface Freezer extends Closeable {
  /** Does in advance whatever makes the next stop faster. */
  default void prepareStop() throws IOException {}

  /** Asks every process to stop, without confirming it. */
  void beginStop() throws IOException;

  /** Returns whether every thread is stopped, and asks those that are not to stop. */
  boolean pollStop() throws IOException;

  /** Returns whether the last poll could only wait for a process to be scheduled. */
  default boolean isWaitingForCpu() {
    return false;
  }

  /**
   * Tries to ensure, after {@link #beginStop}, that no thread returns to user mode before the thaw,
   * without waiting for any to get a CPU. Returns whether that now holds. It confirms no stop,
   * because a thread can still complete its current system call.
   */
  boolean preventExecution() throws IOException;

  /** Checks cheaply whether a confirmed stop still holds. */
  boolean verifyStop() throws IOException;

  /** Describes the processes of a confirmed stop, parents first, if confirming it has read them. */
  default Optional<List<ProcessSummary>> summarizeStop() {
    return Optional.empty();
  }

  /** Returns whether SIGSTOP is what stops the process {@code pid}. */
  default boolean usesSignals(int pid) {
    return true;
  }

  /** Continues the processes that this freezer has stopped or asked to stop. */
  void thaw() throws IOException;

  /** Lets a debugger attach to the stopped process {@code pid} until the result is closed. */
  Closeable permitTracing(int pid) throws IOException;
}
