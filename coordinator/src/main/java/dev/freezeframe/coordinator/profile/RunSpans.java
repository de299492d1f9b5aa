package dev.freezeframe.coordinator.profile;

import dev.freezeframe.api.profile.AttemptOutcome;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The spans of every task of a run at one instant. */
final class RunSpans {
  private final RunView run;
  private final List<ActivityReport.Activity> activities;
  private final long nowMs;
  private final List<List<Span>> spansByTask = new ArrayList<>();
  private boolean complete = true;

  RunSpans(RunView run, List<ActivityReport.Activity> activities, long nowMs) {
    this.run = run;
    this.activities = activities;
    this.nowMs = nowMs;
    for (int task = 0; task < run.tasks().size(); task++) {
      TaskState state = run.tasks().get(task);
      spansByTask.add(new ArrayList<>(1));
      for (AttemptState earlier : state.getEarlierList()) {
        addSpans(task, earlier, /* isCurrent= */ false);
      }
      addSpans(task, TaskStates.getLatestAttempt(state), !TaskStates.isStale(state));
    }
  }

  private void addSpans(int task, AttemptState attempt, boolean isCurrent) {
    List<Span> spans = spansByTask.get(task);
    if (attempt.hasWorker()) {
      spans.add(
          attempt.hasResult()
              ? createFinishedSpan(task, attempt, isCurrent)
              : createUnfinishedSpan(task, attempt, isCurrent));
    } else if (attempt.hasEndedAtRunningTimeMs()) {
      spans.add(createVerdictSpan(task, attempt, attempt.getEndedAtRunningTimeMs()));
    }
    if (attempt.hasRestoredAtRunningTimeMs()) {
      spans.add(createVerdictSpan(task, attempt, attempt.getRestoredAtRunningTimeMs()));
    }
  }

  private Span createFinishedSpan(int task, AttemptState attempt, boolean isCurrent) {
    AttemptResult result = attempt.getResult();
    complete &= result.hasPhaseTimes();
    long startMs = attempt.getAssignedAtRunningTimeMs();
    long endMs =
        result.hasPhaseTimes()
            ? attempt.getEndedAtRunningTimeMs()
            : startMs + result.getElapsedMs();
    AttemptOutcome successOutcome =
        isCurrent ? AttemptOutcome.SUCCEEDED : AttemptOutcome.SUPERSEDED;
    return new Span(
        task,
        attempt.getNumber(),
        hasFailed(attempt) ? AttemptOutcome.FAILED : successOutcome,
        Optional.of(attempt.getWorker().getWorker()),
        attempt.getCreatedAtRunningTimeMs(),
        startMs,
        Math.max(startMs, endMs),
        result.getPhaseTimes(),
        result.getElapsedMs());
  }

  /** A worker reports its times with the result, so until then all time counts as one phase. */
  private Span createUnfinishedSpan(int task, AttemptState attempt, boolean isCurrent) {
    long startMs = attempt.getAssignedAtRunningTimeMs();
    long elapsedMs = Math.max(0, (isCurrent ? nowMs : attempt.getEndedAtRunningTimeMs()) - startMs);
    ActivityReport.Activity activity =
        isCurrent && task < activities.size()
            ? activities.get(task)
            : ActivityReport.Activity.EXECUTING;
    PhaseTimes phases =
        switch (activity) {
          case FETCHING_INPUTS -> PhaseTimes.newBuilder().setInputMs(elapsedMs).build();
          case WAITING_FOR_SLOT -> PhaseTimes.newBuilder().setSlotWaitMs(elapsedMs).build();
          default -> PhaseTimes.getDefaultInstance();
        };
    return new Span(
        task,
        attempt.getNumber(),
        isCurrent ? AttemptOutcome.RUNNING : AttemptOutcome.SUPERSEDED,
        Optional.of(attempt.getWorker().getWorker()),
        attempt.getCreatedAtRunningTimeMs(),
        startMs,
        startMs + elapsedMs,
        phases,
        elapsedMs - phases.getInputMs() - phases.getSlotWaitMs());
  }

  private static Span createVerdictSpan(int task, AttemptState attempt, long timeMs) {
    return new Span(
        task,
        attempt.getNumber(),
        hasFailed(attempt) ? AttemptOutcome.FAILED : AttemptOutcome.REUSED,
        Optional.empty(),
        attempt.getCreatedAtRunningTimeMs(),
        timeMs,
        timeMs,
        PhaseTimes.getDefaultInstance(),
        0);
  }

  private static boolean hasFailed(AttemptState attempt) {
    return attempt.getResult().getTermination().getCause() != Termination.Cause.SUCCESS;
  }

  /** Returns whether every result has its phase times. */
  boolean isComplete() {
    return complete;
  }

  /** Returns the spans of {@code task}, oldest first. */
  List<Span> getSpans(int task) {
    return spansByTask.get(task);
  }

  Stream<Span> listSpans() {
    return spansByTask.stream().flatMap(List::stream);
  }

  /** Returns the span of the dependency that ended last before {@code span} could start. */
  Optional<Span> findLastDependency(Span span) {
    // A clock step too small to be detected can put a current dependency's end after the start.
    boolean hasCurrentDependencies =
        span.outcome() != AttemptOutcome.SUPERSEDED && span.equals(getSpans(span.task()).getLast());
    return findLastSpan(
        run.graph().getTask(span.task()).getDependenciesList(),
        hasCurrentDependencies ? Long.MAX_VALUE : span.startMs());
  }

  /**
   * Returns the span of one of {@code tasks} that ended last, at {@code maxEndMs} at the latest.
   */
  Optional<Span> findLastSpan(List<Integer> tasks, long maxEndMs) {
    Span last = null;
    for (int task : tasks) {
      for (Span span : getSpans(task)) {
        if (span.endMs() <= maxEndMs && (last == null || span.endMs() >= last.endMs())) {
          last = span;
        }
      }
    }
    return Optional.ofNullable(last);
  }

  /** Returns when the dependencies had succeeded and the previous attempt was superseded. */
  long computeReadyMs(Span span) {
    long readyMs = findLastDependency(span).map(Span::endMs).orElse(0L);
    List<Span> spans = getSpans(span.task());
    int index = spans.indexOf(span);
    // A result that is older than a dependency was stale, and the wait for its verdict is queueing.
    if (index == 0 || spans.get(index - 1).endMs() >= readyMs) {
      readyMs = Math.max(readyMs, span.createdMs());
    }
    return Math.min(readyMs, span.startMs());
  }
}
