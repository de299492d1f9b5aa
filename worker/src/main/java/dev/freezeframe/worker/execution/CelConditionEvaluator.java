package dev.freezeframe.worker.execution;

import dev.freezeframe.condition.AttemptProbe;
import dev.freezeframe.condition.Condition;
import dev.freezeframe.condition.ConditionEvaluationException;
import dev.freezeframe.condition.InvalidConditionException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.worker.attempt.ConditionEvaluator;
import dev.freezeframe.worker.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Evaluates conditions on virtual threads. CEL is loaded when the first condition is evaluated. */
public final class CelConditionEvaluator implements ConditionEvaluator {
  /** A message can quote a variable of the task. */
  private static final int MAX_ERROR_LENGTH = 500;

  private static final int MAX_CACHED_CONDITIONS = 256;

  private final Map<String, Condition> conditions = new HashMap<>();
  private final Function<AttemptId, Optional<Sandbox>> sandboxFinder;

  public CelConditionEvaluator(Function<AttemptId, Optional<Sandbox>> sandboxFinder) {
    this.sandboxFinder = sandboxFinder;
  }

  @Override
  public void selectMatching(
      List<Breakpoint> breakpoints,
      ConditionEvaluator.Context context,
      Consumer<Selection> onSelected) {
    Thread.startVirtualThread(() -> onSelected.accept(evaluateConditions(breakpoints, context)));
  }

  private Selection evaluateConditions(
      List<Breakpoint> breakpoints, ConditionEvaluator.Context context) {
    List<Breakpoint> matching = new ArrayList<>();
    Map<Integer, String> errorsById = new HashMap<>();
    for (Breakpoint breakpoint : breakpoints) {
      try {
        if (!breakpoint.hasCondition()
            || getCondition(breakpoint.getCondition())
                .isSatisfied(
                    context.task(),
                    context.attempt().getNumber(),
                    context.exitCode(),
                    context.elapsed(),
                    context.variables(),
                    sandboxFinder
                        .apply(context.attempt())
                        .<AttemptProbe>map(sandbox -> new SandboxReader(sandbox, context.signal()))
                        .orElse(AttemptProbe.NONE))) {
          matching.add(breakpoint);
        }
      } catch (InvalidConditionException | ConditionEvaluationException | RuntimeException e) {
        // Stopping shows the problem, and a missed hit does not.
        matching.add(breakpoint);
        String message = Objects.requireNonNullElse(e.getMessage(), e.toString());
        errorsById.put(
            breakpoint.getId(), message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH)));
      }
    }
    return new Selection(matching, errorsById);
  }

  private synchronized Condition getCondition(String expression) throws InvalidConditionException {
    Condition condition = conditions.get(expression);
    if (condition == null) {
      if (conditions.size() == MAX_CACHED_CONDITIONS) {
        conditions.clear();
      }
      condition = Condition.compile(expression);
      conditions.put(expression, condition);
    }
    return condition;
  }
}
