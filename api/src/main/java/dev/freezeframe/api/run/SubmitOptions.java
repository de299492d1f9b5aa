package dev.freezeframe.api.run;

import org.jspecify.annotations.Nullable;

/**
 * How to start a run.
 *
 * @param idempotencyKey a second submission by the same user with this key returns the first run
 */
public record SubmitOptions(boolean paused, OnFailure onFailure, @Nullable String idempotencyKey) {
  public static final SubmitOptions DEFAULT = new SubmitOptions(false, OnFailure.STOP, null);
}
