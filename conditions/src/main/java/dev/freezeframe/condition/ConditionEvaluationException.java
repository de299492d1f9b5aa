package dev.freezeframe.condition;

import org.jspecify.annotations.Nullable;

/** A valid condition has no boolean value for an attempt, as after a division by zero. */
public final class ConditionEvaluationException extends Exception {
  private static final long serialVersionUID = 1;

  ConditionEvaluationException(@Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
