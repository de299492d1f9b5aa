package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.tracer.FatalSignal;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Holds the processes of a sandbox before a signal ends them with a core dump. Thread-safe. */
public interface SignalCatcher {
  /**
   * Traces every thread from now on, which slows forks, signals and translated calls. It takes
   * effect before an unstarted command starts, and can stop an executing one briefly. {@code
   * listener} must not block.
   */
  void enable(Consumer<FatalSignal> listener);

  /** Also delivers the signals that are caught. */
  void disable();

  /** Returns false if a stop has deferred {@code signal} since its report. Blocks. */
  boolean isCaught(FatalSignal signal);

  /** Does nothing unless {@link #isCaught}. */
  void deliverSignal(FatalSignal signal);

  /** Notes in the log that the catcher stays disabled despite a breakpoint. Blocks. */
  void logExemption();

  /**
   * Stops the task, adds the text of {@code reader} to its log, and thaws it, so that a caught
   * signal is reported again. It yields to any other stop, and then returns false. Blocks.
   */
  boolean tryLogWhileStopped(Supplier<String> reader);
}
