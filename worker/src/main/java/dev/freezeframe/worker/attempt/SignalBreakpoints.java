package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.protocol.Location;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Matches the fatal signals of one attempt against its breakpoints, one signal at a time. */
final class SignalBreakpoints {
  private record Report(CaughtSignal signal, Runnable release, Set<Integer> evaluatedIds) {}

  private final BreakpointHold breakpoints;
  private final TaskExecution execution;
  private final boolean isExempt;
  private final Deque<Report> reports = new ArrayDeque<>();

  /** A signal that is reported again after a stop does not hit the same breakpoint again. */
  private final Map<Object, Set<Integer>> evaluatedIdsByKey = new HashMap<>();

  private boolean catchesSignals;

  /**
   * An attempt {@code isExempt} if the last one was disturbed. Tracing can cause that without any
   * pause, and would then do so in every attempt.
   */
  SignalBreakpoints(BreakpointHold breakpoints, TaskExecution execution, boolean isExempt) {
    this.isExempt = isExempt;
    this.breakpoints = breakpoints;
    this.execution = execution;
  }

  /** The sandbox must exist. */
  void updateCatching() {
    boolean catches = breakpoints.hasBreakpoint(Location.Kind.SIGNAL);
    if (catches != catchesSignals) {
      catchesSignals = catches;
      if (!isExempt) {
        execution.setCatchesSignals(catches);
      } else if (catches) {
        execution.logSignalExemption();
      }
    }
  }

  /** See {@link TaskExecution.Listener#onFatalSignal}. */
  void addReport(CaughtSignal signal, Object key, Runnable release) {
    reports.add(
        new Report(signal, release, evaluatedIdsByKey.computeIfAbsent(key, _ -> new HashSet<>())));
  }

  /** Releases the signals up to the first that hits a breakpoint or awaits its conditions. */
  void evaluateReports() {
    while (!reports.isEmpty()
        && breakpoints.evaluateSignal(
            reports.getFirst().signal(), reports.getFirst().evaluatedIds())) {
      reports.removeFirst().release().run();
    }
  }
}
