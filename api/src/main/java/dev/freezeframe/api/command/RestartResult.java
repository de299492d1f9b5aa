package dev.freezeframe.api.command;

import dev.freezeframe.api.inspection.MessageRange;
import java.util.List;

/**
 * The effect of a restart.
 *
 * @param superseded every attempt whose outputs are no longer visible, stale ones included
 * @param stale the tasks whose result comes back if their inputs turn out identical
 * @param pending superseded attempts that may still have processes
 * @param messageRanges the messages that are replayed or discarded, as far as the workers reported
 *     them in time
 * @param regeneratesManifest a restart has replaced an input of a Ninja build's manifest, so the
 *     waiting client revises the plan
 */
public record RestartResult(
    State state,
    List<SupersededAttempt> superseded,
    List<String> stale,
    List<PendingAttempt> pending,
    List<MessageRange> messageRanges,
    boolean regeneratesManifest) {
  /** How far the restart has come. */
  public enum State {
    /** Every superseded attempt has been reaped or its worker fenced. */
    ACKNOWLEDGED,
    PENDING,
    /** Nothing was changed. */
    DRY_RUN
  }

  /** An attempt whose outputs and messages are no longer visible. */
  public record SupersededAttempt(String task, int attempt) {}

  /** A superseded attempt whose worker has not yet confirmed that it is gone. */
  public record PendingAttempt(String task, int attempt, String worker) {}
}
