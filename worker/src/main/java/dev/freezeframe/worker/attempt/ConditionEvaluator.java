package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.CaughtSignal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Evaluates breakpoint conditions away from the control thread. */
public interface ConditionEvaluator {
  /** The values that a condition can refer to. Variables are JSON texts. */
  record Context(
      String task,
      AttemptId attempt,
      OptionalInt exitCode,
      Duration elapsed,
      Map<String, String> variables,
      Optional<CaughtSignal> signal) {}

  /** {@code errorsById} says why conditions of some {@code breakpoints} could not be evaluated. */
  record Selection(List<Breakpoint> breakpoints, Map<Integer, String> errorsById) {}

  /**
   * Calls back, on any thread, with those of {@code breakpoints} that have no condition, a true one
   * or one that cannot be evaluated.
   */
  void selectMatching(
      List<Breakpoint> breakpoints, Context context, Consumer<Selection> onSelected);
}
