package dev.freezeframe.condition;

import static java.util.Objects.requireNonNull;

/** A condition has a syntax error, an unknown name, a type error or an invalid literal. */
public final class InvalidConditionException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidConditionException(Throwable cause) {
    super(cause);
  }

  @Override
  public String getMessage() {
    return "invalid condition: " + requireNonNull(getCause()).getMessage();
  }
}
