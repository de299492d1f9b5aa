package dev.freezeframe.worker.execution;

import dev.freezeframe.condition.Condition;
import dev.freezeframe.condition.ConditionEvaluationException;
import dev.freezeframe.condition.InvalidConditionException;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.worker.attempt.ConditionEvaluator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Evaluates conditions on virtual threads. CEL is loaded when the first condition is evaluated. */
public final class CelConditionEvaluator implements ConditionEvaluator {
  private static final Logger LOGGER = LoggerFactory.getLogger(CelConditionEvaluator.class);
  private static final int MAX_CACHED_CONDITIONS = 256;

  private final Map<String, Condition> conditions = new HashMap<>();

  @Override
  public void selectMatching(
      List<Breakpoint> breakpoints,
      ConditionEvaluator.Context context,
      Consumer<List<Breakpoint>> onSelected) {
    if (breakpoints.stream().noneMatch(Breakpoint::hasCondition)) {
      onSelected.accept(breakpoints);
      return;
    }
    Thread.startVirtualThread(
        () ->
            onSelected.accept(
                breakpoints.stream()
                    .filter(
                        breakpoint ->
                            !breakpoint.hasCondition()
                                || isSatisfied(breakpoint.getCondition(), context))
                    .toList()));
  }

  private boolean isSatisfied(String expression, ConditionEvaluator.Context context) {
    try {
      return getCondition(expression)
          .isSatisfied(
              context.task(),
              context.attempt(),
              context.exitCode(),
              context.elapsed(),
              context.variables());
    } catch (InvalidConditionException | ConditionEvaluationException | RuntimeException e) {
      // The coordinator has checked the expression. Stopping shows the problem; a missed hit does
      // not.
      LOGGER.atWarn().setCause(e).log("cannot evaluate a condition, so its breakpoint is hit");
      return true;
    }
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
