package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunEvent;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.RunEventStream;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.TerminalText;
import dev.freezeframe.client.text.Units;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Shows the progress of a run on standard error until it finishes. */
public final class ProgressPrinter {
  /** Without a terminal every update is a new line, so updates are spaced out. */
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(2);

  private static final String ERASE_LINE = "\r\033[K";

  /** A line that has wrapped could not be erased. */
  private static final String DISABLE_WRAPPING = "\033[?7l";

  private static final String ENABLE_WRAPPING = "\033[?7h";
  private static final int BAR_WIDTH_COLUMNS = 16;

  private final Output output;
  private final LongestTasks longestTasks;
  private final boolean terminal = StandardStream.ERROR.supportsEscapeSequences();
  private long lastLineNanos = System.nanoTime() - LOG_INTERVAL.toNanos();
  private long lastFrozenEpoch = -1;
  private int lastHitCount;
  private final Set<String> reportedFailures = new HashSet<>();

  private ProgressPrinter(FreezeframeClient client, Output output) {
    this.output = output;
    this.longestTasks = new LongestTasks(client);
  }

  /** Returns the final status, and also passes the earlier ones to {@code listener}. */
  public static RunStatus followRun(
      FreezeframeClient client, String run, Output output, Consumer<RunStatus> listener) {
    ProgressPrinter progress = new ProgressPrinter(client, output);
    StallDetector stalls = new StallDetector(client);
    try (RunEventStream events = client.openEvents(run)) {
      while (true) {
        switch (events.readEvent().orElseThrow()) {
          case RunEvent.EpochStarted(HistoryEntry entry) ->
              progress.printLines(List.of(StatusText.formatEvent(entry)));
          case RunEvent.StatusChanged(RunStatus status) -> {
            if (status.state().isFinished()) {
              return status;
            }
            listener.accept(status);
            stalls.explainStall(status).forEach(line -> progress.printLines(List.of(line)));
            progress.showStatus(status);
          }
        }
      }
    } finally {
      progress.replaceProgressLine("");
    }
  }

  private void showStatus(RunStatus status) {
    for (RunStatus.Failure failure : status.failures()) {
      String line = "Failed: " + StatusText.formatFailure(failure);
      if (reportedFailures.add(line)) {
        printLines(List.of(line));
      }
    }
    if (status.state() == RunState.FROZEN
        && (status.epoch() != lastFrozenEpoch || status.breakpointHits().size() != lastHitCount)) {
      lastFrozenEpoch = status.epoch();
      lastHitCount = status.breakpointHits().size();
      printLines(StatusText.formatStatus(status));
      printLines(List.of("Waiting for a resume. Attach with: freezeframe debug " + status.run()));
    }
    String counts = StatusText.formatTaskCounts(status) + longestTasks.describeTasks(status);
    if (terminal) {
      int filled =
          BAR_WIDTH_COLUMNS * status.countTasks(TaskStatus.SUCCEEDED) / status.countAllTasks();
      replaceProgressLine(
          "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH_COLUMNS - filled) + "] " + counts);
    } else if (System.nanoTime() - lastLineNanos >= LOG_INTERVAL.toNanos()) {
      lastLineNanos = System.nanoTime();
      output.printProgress("[" + Units.formatMs(status.elapsedMs()) + "] " + counts);
    }
  }

  private void printLines(List<String> lines) {
    replaceProgressLine("");
    lines.forEach(output::printProgress);
  }

  private void replaceProgressLine(String text) {
    if (terminal) {
      output
          .getStandardError()
          .print(ERASE_LINE + DISABLE_WRAPPING + TerminalText.escapeText(text) + ENABLE_WRAPPING);
      output.getStandardError().flush();
    }
  }
}
