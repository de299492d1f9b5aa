package dev.freezeframe.cli.command;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.Priority;
import dev.freezeframe.api.run.SubmitOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that starts a run. */
public final class SubmissionOptions {
  @Option(names = "--paused", description = "Start no task until the run is resumed.")
  boolean paused;

  @Option(
      names = "--on-failure",
      paramLabel = "POLICY",
      description = {
        "stop (the default): end the run.",
        "continue: finish the independent tasks.",
        "hold: continue, and keep the failed task's sandbox.",
        "freeze: a failure breakpoint on every task."
      })
  OnFailure onFailure = OnFailure.STOP;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A second submission with this key returns the first run.")
  @Nullable String idempotencyKey;

  @Option(
      names = "--no-cache",
      description = "Neither reuse the results of other runs nor offer any to them.")
  boolean noCache;

  @Option(
      names = "--co-owner",
      paramLabel = "USER",
      description = "Let this user cancel and delete the run too. Repeatable.")
  List<String> coOwners = new ArrayList<>();

  @Option(
      names = "--priority",
      paramLabel = "low|normal|high",
      description = "Free slots go to the runs of the highest priority. Default: normal.")
  Priority priority = Priority.NORMAL;

  public SubmitOptions toSubmitOptions() {
    return new SubmitOptions(
        paused, onFailure, idempotencyKey, noCache, List.copyOf(coOwners), priority);
  }
}
