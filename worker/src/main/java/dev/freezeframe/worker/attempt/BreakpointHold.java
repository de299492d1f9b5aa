package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Matches one attempt against its run's breakpoints, and holds it at a hit until that is released.
 */
final class BreakpointHold {
  private final AttemptId attempt;
  private final String taskName;
  private final Set<Location.Kind> ignoredKinds = EnumSet.noneOf(Location.Kind.class);
  private final Set<Integer> skippedIds;
  private final Set<Integer> hitRepeatableBreakpointIds = new TreeSet<>();
  private final Set<Integer> hitRunningBreakpointIds = new HashSet<>();
  private final AttemptContext context;
  private final ConditionEvaluator conditions;
  private final Function<Optional<CaughtSignal>, ConditionEvaluator.Context> conditionValues;
  private final Executor events;

  private Optional<Termination> termination = Optional.empty();
  private Optional<BreakpointHit> hit = Optional.empty();
  private boolean evaluating;
  private int hitCount;

  /** Creates a hold that runs the result of each condition through {@code events}. */
  BreakpointHold(
      Assignment assignment,
      AttemptContext context,
      ConditionEvaluator conditions,
      Function<Optional<CaughtSignal>, ConditionEvaluator.Context> conditionValues,
      Executor events) {
    this.attempt = assignment.getAttempt();
    this.taskName = assignment.getTaskName();
    // A repeated hit would pause the run again, which could disturb this attempt or others.
    if (assignment.getFollowsDisturbed()) {
      ignoredKinds.add(Location.Kind.BEFORE);
    }
    skippedIds = Set.copyOf(assignment.getSkippedBreakpointIdsList());
    this.context = context;
    this.conditions = conditions;
    this.conditionValues = conditionValues;
    this.events = events;
  }

  boolean isHeld() {
    return hit.isPresent();
  }

  Set<Integer> getHitRepeatableBreakpointIds() {
    return hitRepeatableBreakpointIds;
  }

  void setTermination(Termination termination) {
    this.termination = Optional.of(termination);
  }

  /** Returns the labels of the safepoints that have a breakpoint for this task. */
  Set<String> getWatchedLabels() {
    return findBreakpoints(location -> location.getKind() == Location.Kind.SAFEPOINT).stream()
        .map(breakpoint -> breakpoint.getLocation().getLabel())
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns whether the attempt may pass a location, after starting a hit if one is due.
   *
   * @param evaluatedIds the breakpoints already considered at this visit to the location
   */
  boolean evaluateBreakpoints(Predicate<Location> location, Set<Integer> evaluatedIds) {
    return evaluateBreakpoints(location, evaluatedIds, Optional.empty());
  }

  /** Like {@link #evaluateBreakpoints(Predicate, Set)}, for the breakpoints at {@code signal}. */
  boolean evaluateSignal(CaughtSignal signal, Set<Integer> evaluatedIds) {
    return evaluateBreakpoints(
        location -> location.getKind() == Location.Kind.SIGNAL, evaluatedIds, Optional.of(signal));
  }

  boolean hasBreakpoint(Location.Kind kind) {
    return context.getDirective().getBreakpointsCount() > 0
        && !findBreakpoints(location -> location.getKind() == kind).isEmpty();
  }

  private boolean evaluateBreakpoints(
      Predicate<Location> location, Set<Integer> evaluatedIds, Optional<CaughtSignal> signal) {
    if (isHeld() || evaluating) {
      return false;
    }
    List<Breakpoint> candidates = findBreakpoints(location);
    candidates.removeIf(breakpoint -> !evaluatedIds.add(breakpoint.getId()));
    if (candidates.stream().anyMatch(Breakpoint::hasCondition)) {
      evaluating = true;
      conditions.selectMatching(
          candidates,
          conditionValues.apply(signal),
          selection ->
              events.execute(
                  () -> beginHit(selection.breakpoints(), selection.errorsById(), signal)));
    } else if (!candidates.isEmpty()) {
      beginHit(candidates, Map.of(), signal);
    }
    return candidates.isEmpty();
  }

  /** Each of them hits an attempt once, since its condition usually stays true. */
  void evaluateRunningBreakpoints() {
    if (context.getDirective().getBreakpointsCount() > 0) {
      evaluateBreakpoints(
          location -> location.getKind() == Location.Kind.RUNNING,
          new HashSet<>(hitRunningBreakpointIds));
    }
  }

  private List<Breakpoint> findBreakpoints(Predicate<Location> location) {
    List<Breakpoint> found = new ArrayList<>(context.getDirective().getBreakpointsList());
    found.removeIf(
        breakpoint ->
            !location.test(breakpoint.getLocation())
                || ignoredKinds.contains(breakpoint.getLocation().getKind())
                || skippedIds.contains(breakpoint.getId())
                || !TaskGlob.matches(breakpoint.getGlob(), taskName));
    return found;
  }

  private void beginHit(
      List<Breakpoint> matching,
      Map<Integer, String> conditionErrors,
      Optional<CaughtSignal> signal) {
    evaluating = false;
    if (matching.isEmpty()) {
      return;
    }
    // A failure matches AFTER as well. It is one hit, named by the more specific location.
    Location location =
        matching.stream()
            .map(Breakpoint::getLocation)
            .max(Comparator.comparing(Location::getKind))
            .orElseThrow();
    BreakpointHit.Builder builder =
        BreakpointHit.newBuilder().setAttempt(attempt).setOrdinal(++hitCount).setLocation(location);
    matching.forEach(breakpoint -> builder.addBreakpointIds(breakpoint.getId()));
    if (location.getKind() == Location.Kind.RUNNING) {
      hitRunningBreakpointIds.addAll(builder.getBreakpointIdsList());
    }
    if (location.getKind() == Location.Kind.SAFEPOINT
        || location.getKind() == Location.Kind.RUNNING) {
      hitRepeatableBreakpointIds.addAll(builder.getBreakpointIdsList());
    }
    builder.putAllConditionErrors(conditionErrors);
    signal.ifPresent(builder::setSignal);
    termination.ifPresent(builder::setTermination);
    hit = Optional.of(builder.build());
    reportHit();
  }

  void reportHit() {
    hit.ifPresent(held -> context.getNextReport().addHits(held));
  }

  void releaseThrough(int ordinal) {
    hit = hit.filter(held -> held.getOrdinal() > ordinal);
  }
}
