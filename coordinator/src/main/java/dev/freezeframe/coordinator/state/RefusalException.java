package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.EpochEvent;
import java.util.Locale;
import java.util.OptionalLong;

/** A request that was not carried out, for a reason that its sender can act on. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Why the request was refused. */
  public enum Code {
    NOT_FOUND,
    /** The expected epoch is not the current one, or another user has paused the run. */
    STALE_EPOCH,
    /** The request does not apply in the current state. */
    INVALID_STATE,
    /** State changed after the request was prepared. Preparing it again may succeed. */
    CONFLICT,
    /** This replica does not lead. A record that it had already proposed may still commit. */
    NOT_LEADER
  }

  private final Code code;
  private final transient OptionalLong currentEpoch;

  public RefusalException(Code code, String message) {
    this(code, message, OptionalLong.empty());
  }

  private RefusalException(Code code, String message, OptionalLong currentEpoch) {
    // Late reports are refused by the thousand in every pause, so no stack trace is captured.
    super(message, null, false, false);
    this.code = code;
    this.currentEpoch = currentEpoch;
  }

  /** Creates a refusal that names the current epoch and who caused it. */
  public static RefusalException createStaleEpoch(String problem, EpochEvent current) {
    String message =
        "%s: the run is at epoch %d (%s by %s)"
            .formatted(
                problem,
                current.getEpoch(),
                current.getKind().name().toLowerCase(Locale.ROOT),
                current.getUser());
    return new RefusalException(Code.STALE_EPOCH, message, OptionalLong.of(current.getEpoch()));
  }

  public static RefusalException createNotLeader() {
    return new RefusalException(Code.NOT_LEADER, "this coordinator is not the leader");
  }

  public Code getCode() {
    return code;
  }

  /** Returns the run's epoch if the code is {@link Code#STALE_EPOCH}. */
  public OptionalLong getCurrentEpoch() {
    return currentEpoch;
  }
}
