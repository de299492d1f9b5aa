package dev.freezeframe.client.text;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.breakpoint.BreakpointInfo;
import dev.freezeframe.api.breakpoint.BreakpointResult;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.inspection.MessageRange;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.client.storage.DownloadResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Describes the results of debugger commands. */
public final class CommandText {
  private CommandText() {}

  public static List<String> formatBreakpointResult(BreakpointResult result) {
    BreakpointInfo breakpoint = result.breakpoint();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Breakpoint "
            + breakpoint.id()
            + ": "
            + breakpoint.glob()
            + " at "
            + breakpoint.at()
            + (breakpoint.condition() == null ? "" : " if " + breakpoint.condition())
            + (breakpoint.once() ? ", once" : ""));
    lines.addAll(
        Lines.formatSection("Not yet installed on", result.pendingWorkers(), Function.identity()));
    return lines;
  }

  /** Describes the reply to a restart. */
  public static List<String> formatRestart(RunStatus status) {
    RestartResult restart = requireNonNull(status.restart());
    String attempts = Units.formatCount(restart.superseded().size(), "attempt");
    List<String> lines = new ArrayList<>();
    lines.add(
        switch (restart.state()) {
          case ACKNOWLEDGED -> "Restart acknowledged: " + attempts + " superseded";
          case PENDING -> "Restart pending: " + attempts + " superseded";
          case DRY_RUN -> "Dry run: " + attempts + " would be superseded";
        });
    Set<String> stale = Set.copyOf(restart.stale());
    lines.addAll(
        Lines.formatSection(
            "Attempts",
            restart.superseded(),
            attempt ->
                StatusText.formatAttempt(attempt.task(), attempt.attempt())
                    + (stale.contains(attempt.task())
                        ? ", unless its inputs turn out identical"
                        : "")));
    lines.addAll(
        Lines.formatSection(
            "Waiting for",
            restart.pending(),
            attempt ->
                StatusText.formatAttempt(attempt.task(), attempt.attempt())
                    + " on "
                    + attempt.worker()));
    lines.addAll(
        Lines.formatSection("Messages", restart.messageRanges(), CommandText::formatRange));
    if (restart.regeneratesManifest()) {
      lines.add(
          "The waiting `freezeframe ninja` now regenerates the manifest and updates the tasks of this run");
    }
    return lines;
  }

  public static List<String> formatDownload(DownloadResult result, Path outputDirectory) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Downloaded "
            + Units.formatCount(result.fileCount(), "file")
            + " ("
            + Units.formatBytes(result.sizeBytes())
            + ") to "
            + outputDirectory);
    if (result.backupDirectory() != null) {
      lines.add(
          "Moved stale outputs and files that were in the way to " + result.backupDirectory());
    }
    if (!result.otherRuns().isEmpty()) {
      lines.add("The directory also holds outputs of " + String.join(", ", result.otherRuns()));
    }
    if (!result.supersededPaths().isEmpty()) {
      lines.add(
          "The directory also holds outputs that this run may have superseded: "
              + String.join(", ", result.supersededPaths()));
    }
    return lines;
  }

  public static String formatExplanation(TaskExplanation explanation) {
    return "%s: %s, because %s"
        .formatted(
            StatusText.formatAttempt(explanation.task(), explanation.attempt()),
            switch (explanation.decision()) {
              case EXECUTED -> "executed";
              case RESTORED -> "reused";
              case UP_TO_DATE -> "reused as up to date";
              case CACHED -> "reused from the cache";
              case UNDECIDED -> "waiting on revalidation";
            },
            explanation.reason());
  }

  private static String formatRange(MessageRange range) {
    return range.sender()
        + " -> "
        + range.receiver()
        + ": "
        + range.firstSequence()
        + " to "
        + range.lastSequence()
        + " "
        + StatusText.formatWords(range.action());
  }
}
