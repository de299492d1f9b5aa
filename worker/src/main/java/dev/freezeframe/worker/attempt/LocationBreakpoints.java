package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Matches the locations that one attempt reaches against its breakpoints. An evaluation returns
 * whether the attempt may pass.
 */
final class LocationBreakpoints {
  private record SafepointCall(String label, Runnable release, Set<Integer> evaluatedIds) {}

  private final AttemptContext context;
  private final BreakpointHold breakpoints;
  private final RunSelection selection;
  private final Deque<SafepointCall> safepointCalls = new ArrayDeque<>();

  /** An attempt passes every location other than a safepoint once. */
  private final Set<Integer> evaluatedBreakpointIds = new HashSet<>();

  LocationBreakpoints(AttemptContext context, BreakpointHold breakpoints, RunSelection selection) {
    this.context = context;
    this.breakpoints = breakpoints;
    this.selection = selection;
  }

  /** A step that ends here stands in for a hit, so the task does not stop here a second time. */
  void addSafepointCall(String label, Runnable release) {
    Set<Integer> evaluatedIds = new HashSet<>();
    if (selection.isStepped()) {
      context
          .getDirective()
          .getBreakpointsList()
          .forEach(breakpoint -> evaluatedIds.add(breakpoint.getId()));
    }
    safepointCalls.add(new SafepointCall(label, release, evaluatedIds));
    selection.endStep();
  }

  boolean evaluateBreakpoints(Location.Kind kind) {
    return breakpoints.evaluateBreakpoints(
        location -> location.getKind() == kind, evaluatedBreakpointIds);
  }

  boolean evaluateEndBreakpoints(Termination.Cause cause, boolean hasReplacedSources) {
    return cause == Termination.Cause.LOST
        || cause == Termination.Cause.DISTURBED
        // The leader repeats such a failure with the new sources.
        || (cause != Termination.Cause.SUCCESS && hasReplacedSources)
        || breakpoints.evaluateBreakpoints(
            location ->
                location.getKind() == Location.Kind.AFTER
                    || (location.getKind() == Location.Kind.FAILURE
                        && cause != Termination.Cause.SUCCESS),
            evaluatedBreakpointIds);
  }

  void answerSafepointCalls(BooleanSupplier mayAdvance) {
    while (!safepointCalls.isEmpty() && mayAdvance.getAsBoolean()) {
      SafepointCall call = safepointCalls.getFirst();
      if (!breakpoints.evaluateBreakpoints(
          location ->
              location.getKind() == Location.Kind.SAFEPOINT
                  && location.getLabel().equals(call.label()),
          call.evaluatedIds())) {
        return;
      }
      safepointCalls.removeFirst().release().run();
    }
  }
}
