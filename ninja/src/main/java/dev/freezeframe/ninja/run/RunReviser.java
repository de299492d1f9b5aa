package dev.freezeframe.ninja.run;

import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Follows a run, and revises its plan whenever a restart has replaced an input of the manifest. Not
 * thread-safe.
 */
public final class RunReviser {
  /** Abandons the downloads of the old plan. */
  private static final class OutdatedPlanException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final BuildLoader loader;
  private final BuildOptions options;
  private final boolean noCache;
  private final Consumer<String> printLine;
  private NinjaBuild build;
  private PlannedRun plan;

  /** The epoch in which the last regeneration began. */
  private long scanEpoch;

  /** {@code options} must have the mode {@code REVISION}. */
  public RunReviser(
      BuildLoader loader,
      BuildOptions options,
      boolean noCache,
      NinjaBuild build,
      PlannedRun plan,
      Consumer<String> printLine) {
    this.loader = loader;
    this.options = options;
    this.noCache = noCache;
    this.build = build;
    this.plan = plan;
    this.printLine = printLine;
  }

  /** Like {@link NinjaBuild#collectOutputs}. */
  public RunOutcome collectOutputs(
      FreezeframeClient client, String run, Optional<OutputGlobs> selection, RunFollower follower)
      throws IOException, InterruptedException {
    Consumer<RunStatus> checkPlan =
        status -> {
          if (isRevisionDue(client, status)) {
            throw new OutdatedPlanException();
          }
        };
    while (true) {
      try {
        return build.collectOutputs(
            client,
            run,
            selection,
            listener -> {
              RunStatus last = follower.followRun(listener.andThen(checkPlan));
              checkPlan.accept(last);
              return last;
            });
      } catch (OutdatedPlanException _) {
        revisePlanWithRescans(client, client.getStatus(run));
      }
    }
  }

  /** See {@link PlannedRun#needsAnotherRun}, which this asks of the last plan. */
  public boolean needsAnotherRun() {
    return plan.needsAnotherRun();
  }

  private void revisePlanWithRescans(FreezeframeClient client, RunStatus status)
      throws IOException, InterruptedException {
    for (int rescanCount = 0; ; rescanCount++) {
      try {
        revisePlan(client, status);
        return;
      } catch (PlannedRun.OutdatedScanException e) {
        if (rescanCount == PlannedRun.MAX_RESCAN_COUNT) {
          throw e;
        }
      }
    }
  }

  private boolean isRevisionDue(FreezeframeClient client, RunStatus status) {
    return status.epoch() > scanEpoch
        && status.state() != RunState.CANCELLED
        && build.needsNewManifest(status)
        && client.getHistory(status.run()).history().stream()
            .anyMatch(entry -> entry.epoch() > scanEpoch && entry.command().equals("restart"));
  }

  private void revisePlan(FreezeframeClient client, RunStatus status)
      throws IOException, InterruptedException {
    scanEpoch = status.epoch();
    NinjaBuild nextBuild;
    PlannedRun nextPlan;
    try {
      nextBuild = loader.reloadBuild(options).orElseThrow();
      nextPlan = nextBuild.planRun(() -> Optional.of(client)).orElseThrow();
    } catch (IOException | InvalidWorkflowException e) {
      printLine.accept(
          "Run %s keeps its old tasks until another restart corrects this: %s"
              .formatted(status.run(), e.getMessage()));
      return;
    }
    try {
      nextBuild.reviseRun(client, nextPlan, status, noCache);
      build = nextBuild;
      plan = nextPlan;
      printLine.accept(
          "Run %s continues from the local files, without the overrides of earlier restarts"
              .formatted(status.run()));
    } catch (ClientException e) {
      // Another restart or a cancellation has come first.
      if (!e.getError().hasCode(ErrorCode.STALE_EPOCH)
          && client.getStatus(status.run()).state() != RunState.CANCELLED) {
        throw e;
      }
    }
  }
}
