package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.ProjectDirectory;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Relocation;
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
  private boolean mayProbe = true;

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

  void addCandidate(String sourceRun, AttemptResult result, boolean needsProbe) {
    candidates.add(new Candidate(this, sourceRun, result, needsProbe));
  }

  /** Adds a portable {@code result}, which has been computed at any path. */
  void addForeignCandidate(String sourceRun, AttemptResult result, CacheKeys.SharedKey shared) {
    TaskState state = run.tasks().get(getTask());
    String origin = result.getPurity().getPortableDirectory();
    AttemptResult.Builder relocated = result.toBuilder();
    // The observations have the paths of the execution, and the outputs those of the source run.
    Relocation outputRelocation =
        Relocation.newBuilder()
            .setFrom(
                result.getObservations().hasRelocation()
                    ? result.getObservations().getRelocation().getTo()
                    : origin)
            .setTo(shared.project().path())
            .build();
    for (FileEntry.Builder output :
        relocated.getSavedBuilder().getBundleBuilder().getEntriesBuilderList()) {
      output.setPath(ProjectDirectory.relocatePath(output.getPath(), outputRelocation));
    }
    relocated.getObservationsBuilder().clearRelocation();
    boolean isForeign = !origin.equals(shared.project().path());
    if (isForeign) {
      relocated
          .getObservationsBuilder()
          .getRelocationBuilder()
          .setFrom(origin)
          .setTo(shared.project().path());
    }
    if (state.getRevalidation().hasProbedViewVersion()
        && state.getRevalidation().getProbedViewVersion() == state.getViewVersion()) {
      relocated.getPurityBuilder().setIsProbed(true);
    }
    addCandidate(
        sourceRun,
        relocated.build(),
        isForeign && shared.needsProbe() && !relocated.getPurity().getIsProbed());
  }

  /** A probe of the same source has failed in another run, so this one would too. */
  void forbidProbe() {
    mayProbe = false;
  }

  /** Has the task probed, unless a later candidate is a hit. */
  void recordProbe(String sourceRun) {
    if (!mayProbe) {
      recordMiss("the source may use the path of the project", "");
      return;
    }
    verdict.setDecided(
        Explanation.newBuilder()
            .setIsProbe(true)
            .setReason(
                "the result in run %s is valid unless the source uses the path of the project"
                    .formatted(sourceRun)));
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
