package dev.freezeframe.api.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start a run.
 *
 * @param idempotencyKey a second submission by the same user with this key returns the first run
 * @param noCache the run neither uses the action cache nor adds to it
 * @param coOwners the other users who may cancel and delete the run
 */
public record SubmitOptions(
    boolean paused,
    OnFailure onFailure,
    @Nullable String idempotencyKey,
    boolean noCache,
    List<String> coOwners,
    Priority priority) {
  public static final SubmitOptions DEFAULT = new SubmitOptions(false, OnFailure.STOP, null);

  /** Creates the options of a run that uses the action cache. */
  public SubmitOptions(boolean paused, OnFailure onFailure, @Nullable String idempotencyKey) {
    this(paused, onFailure, idempotencyKey, /* noCache= */ false, List.of(), Priority.NORMAL);
  }
}
