package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** One task's verdict, and the candidates that may still change it. Not thread-safe. */
final class CacheLookup {
  private final RunView run;
  private final Verdict.Builder verdict;
  private final Queue<Candidate> candidates = new ArrayDeque<>(0);
  private boolean hasMissReason;

  CacheLookup(RunView run, Verdict verdict) {
    this.run = run;
    this.verdict = verdict.toBuilder();
  }

  int getTask() {
    return verdict.getAttempt().getTask();
  }

  Verdict getVerdict() {
    return verdict.build();
  }

  /** Returns the bundle ID of a hit, which supersedes the task's stale attempt. */
  String getBundleId() {
    AttemptId attempt = verdict.getAttempt();
    TaskState state = run.tasks().get(getTask());
    return Identifiers.toBundleId(
        TaskStates.isStale(state)
            ? attempt.toBuilder().setNumber(TaskStates.getNextAttemptNumber(state)).build()
            : attempt);
  }

  void addCandidate(String sourceRun, AttemptResult result) {
    candidates.add(new Candidate(this, sourceRun, result));
  }

  Optional<Candidate> takeCandidate() {
    return Optional.ofNullable(candidates.poll());
  }

  void recordHit(String sourceRun, AttemptResult result) {
    candidates.clear();
    verdict
        .setCachedResult(result)
        .setDecided(
            Explanation.newBuilder()
                .setDecision(Explanation.Decision.CACHED)
                .setReason("everything that it observed in run " + sourceRun + " is identical"));
  }

  /**
   * Adds why the most recent result is unusable whatever the view, which a reason such as a deleted
   * output does not explain.
   */
  void recordUnusableResult(String reason) {
    String previous = verdict.getDecided().getReason();
    if (!hasMissReason && !previous.isEmpty()) {
      verdict.getDecidedBuilder().setReason(previous + ", and " + reason);
    }
    recordMiss(reason, "");
  }

  /** Keeps the first reason, which concerns the most recent result. {@code path} may be empty. */
  void recordMiss(String reason, String path) {
    hasMissReason = true;
    if (verdict.getDecided().getReason().isEmpty()) {
      verdict.getDecidedBuilder().setReason(reason).setPath(path);
    }
  }
}
