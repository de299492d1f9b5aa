package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.Termination;

/** Decides whether an attempt that a stop has disturbed goes on, and whether its result counts. */
final class DisturbancePolicy {
  private final AttemptContext context;
  private final AttemptPorts ports;
  private final BreakpointHold breakpoints;
  private volatile boolean keepsDisturbed = true;
  private volatile boolean hasSent;

  DisturbancePolicy(AttemptContext context, AttemptPorts ports, BreakpointHold breakpoints) {
    this.context = context;
    this.ports = ports;
    this.breakpoints = breakpoints;
  }

  /** Thread-safe. See {@link TaskEndpoint.Listener#isDiscardPending}. */
  boolean isDiscardPending() {
    return !keepsDisturbed && ports.execution().isDisturbed();
  }

  /** Thread-safe. See {@link TaskEndpoint.Listener#tryBeginSend}. */
  boolean tryBeginSend() {
    hasSent = true;
    return !ports.execution().tryDiscardDisturbed();
  }

  /**
   * A step or a resume has to reach the next safepoint breakpoint. A rerun of this task, or of its
   * receivers, would hit the previous one again.
   */
  void updatePolicy(TaskEndpoint.Gate gate) {
    boolean keeps =
        gate.stepping()
            || !gate.watchedLabels().isEmpty()
            || (hasSent
                && context.getDirective().getBreakpointsList().stream()
                    .anyMatch(
                        breakpoint ->
                            breakpoint.getLocation().getKind() == Location.Kind.SAFEPOINT));
    if (keeps != keepsDisturbed) {
      keepsDisturbed = keeps;
      ports.execution().setKeepsDisturbed(keeps);
    }
  }

  /** Neither a success nor a failure counts if a disturbed sender may have led to it. */
  Termination applyDisturbances(Termination reported) {
    if (reported.getCause() == Termination.Cause.DISTURBED) {
      return reported.toBuilder()
          .addAllHitBreakpointIds(breakpoints.getHitRepeatableBreakpointIds())
          .build();
    }
    if (reported.getCause() == Termination.Cause.LOST) {
      return reported;
    }
    return ports.endpoint().hasConsumedDisturbedSender()
        ? createLoss("it had received messages from an attempt that a stop has disturbed")
        : reported;
  }

  private static Termination createLoss(String message) {
    return Termination.newBuilder().setCause(Termination.Cause.LOST).setMessage(message).build();
  }
}
