package dev.freezeframe.client.text;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskStatus;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes the status of a run. */
public final class StatusText {
  private static final int MAX_LOG_TAIL_LINES = 15;

  private StatusText() {}

  public static List<String> formatStatus(RunStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(formatHeadline(status));
    lines.add("Tasks: " + formatTaskCounts(status));
    if (status.pausedBy() != null) {
      lines.add(formatPause(status));
    }
    if (status.state() == RunState.STEPPING && !status.lastEvent().reason().isEmpty()) {
      lines.add(formatEvent(status.lastEvent()));
    }
    lines.addAll(
        Lines.formatSection("Not frozen", status.missingTasks(), StatusText::formatMissingTask));
    lines.addAll(formatFreezeLimits(status));
    if (status.state() == RunState.FROZEN && !status.cutReplicated()) {
      lines.add("Some of the cut has only one copy");
    }
    lines.addAll(
        Lines.formatBlocks(
            "Breakpoint hits",
            status.listLiveHits(),
            hit -> appendLogTail(formatHit(hit), hit.logTail())));
    lines.addAll(
        Lines.formatBlocks(
            "Failures",
            status.failures(),
            failure -> appendLogTail(formatFailure(failure), failure.logTail())));
    lines.addAll(Lines.formatSection("Overrides", status.overrides(), StatusText::formatOverride));
    lines.addAll(
        Lines.formatSection(
            "Run again because the result could have been disturbed",
            status.extraRetries(),
            extra ->
                extra.task()
                    + ": "
                    + extra.count()
                    + (extra.reason() == null ? "" : " (" + extra.reason() + ")")));
    return lines;
  }

  /** Lists what can change during a pause, and limits what can be done with its tasks. */
  public static List<String> formatFreezeLimits(RunStatus status) {
    List<String> lines = new ArrayList<>();
    lines.addAll(
        Lines.formatSection(
            "Lost",
            status.lostTasks(),
            lost -> formatAttempt(lost.task(), lost.attempt()) + " on " + lost.worker()));
    lines.addAll(
        Lines.formatSection(
            "Workers that do not answer",
            status.unreachableWorkers(),
            worker -> worker.worker() + ", with " + Units.formatCount(worker.taskCount(), "task")));
    lines.addAll(
        Lines.formatSection(
            "Blocked calls, which can still change files",
            status.blockedCalls(),
            call ->
                formatAttempt(call.task(), call.attempt())
                    + " on "
                    + call.worker()
                    + ": "
                    + call.call()));
    return lines;
  }

  public static String formatHeadline(RunStatus status) {
    String steppingTask = status.steppingTask() == null ? "" : " " + status.steppingTask();
    return "Run "
        + status.run()
        + " ("
        + status.name()
        + "): "
        + formatWords(status.state())
        + steppingTask
        + ", epoch "
        + status.epoch()
        + ", "
        + Units.formatMs(status.elapsedMs())
        + " elapsed";
  }

  /** Describes the reply to a submission. */
  public static String formatSubmission(RunStatus status) {
    return Boolean.TRUE.equals(status.repeated())
        ? "Run " + status.run() + " had already been submitted with this idempotency key"
        : "Started run "
            + status.run()
            + " with "
            + Units.formatCount(status.countAllTasks(), "task");
  }

  public static String formatTaskCounts(RunStatus status) {
    StringJoiner counts = new StringJoiner(", ");
    for (TaskStatus state : TaskStatus.values()) {
      if (status.countTasks(state) > 0) {
        counts.add(status.countTasks(state) + " " + formatWords(state));
      }
    }
    return counts.toString();
  }

  public static String formatHit(RunStatus.Hit hit) {
    String location =
        formatAttempt(hit.task(), hit.attempt())
            + " at "
            + hit.at()
            + (hit.signal() == null
                ? ""
                : " %s in %s (PID %d)"
                    .formatted(hit.signal().name(), hit.signal().program(), hit.signal().pid()))
            + (hit.conditionError() == null ? "" : " (" + hit.conditionError() + ")");
    return hit.cause() == null
        ? location
        : location + ": " + formatTermination(hit.cause(), hit.exitCode(), hit.message());
  }

  public static String formatFailure(RunStatus.Failure failure) {
    return formatAttempt(failure.task(), failure.attempt())
        + ": "
        + formatTermination(failure.cause(), failure.exitCode(), failure.message());
  }

  /** Returns one sentence that says who began an epoch, and why. */
  public static String formatEvent(HistoryEntry event) {
    return "Epoch "
        + event.epoch()
        + ": "
        + event.command().replace('_', ' ')
        + (event.task() == null ? "" : " " + event.formatTasks())
        + (event.user().isEmpty() ? "" : " by " + event.user())
        + (event.reason().isEmpty() ? "" : " (" + event.reason() + ")");
  }

  public static String formatAttempt(String task, int attempt) {
    return task + " (attempt " + attempt + ")";
  }

  public static String formatWords(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String formatPause(RunStatus status) {
    String reason = requireNonNullElse(status.pauseReason(), "");
    return "Paused by "
        + status.pausedBy()
        + (reason.isEmpty() ? "" : ": " + reason)
        + (status.resumeTime() == null
            ? ""
            : " (resumes at " + status.resumeTime().truncatedTo(ChronoUnit.SECONDS) + ")");
  }

  private static String formatMissingTask(RunStatus.MissingTask missing) {
    return formatAttempt(missing.task(), missing.attempt())
        + " on "
        + missing.worker()
        + ": "
        + missing.reason().replace('_', ' ');
  }

  private static String formatTermination(
      String cause, @Nullable Integer exitCode, @Nullable String message) {
    if (message != null && !message.isEmpty()) {
      return message;
    }
    if (cause.equals("exit_code")) {
      return "exit code " + exitCode;
    }
    return cause.replace('_', ' ') + (exitCode == null ? "" : ", exit code " + exitCode);
  }

  private static List<String> appendLogTail(String summary, @Nullable String logTail) {
    List<String> log = TaskOutputText.formatLines(requireNonNullElse(logTail, ""), "  | ");
    List<String> lines = new ArrayList<>(List.of(summary));
    log.stream().skip(Math.max(0, log.size() - MAX_LOG_TAIL_LINES)).forEach(lines::add);
    return lines;
  }

  private static String formatOverride(RunStatus.AppliedOverride override) {
    if (override.source() != null) {
      return "source " + override.source() + " replaced, sha256 " + override.sha256();
    }
    StringJoiner changes = new StringJoiner(", ", override.task() + ": ", "");
    if (override.env() != null) {
      new TreeMap<>(override.env())
          .forEach((name, value) -> changes.add("env " + name + "=" + value));
    }
    if (override.command() != null) {
      changes.add("command " + override.command());
    }
    return changes.toString();
  }
}
