package dev.freezeframe.cli.output;

import dev.freezeframe.api.breakpoint.BreakpointInfo;
import dev.freezeframe.api.breakpoint.BreakpointList;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.cluster.NodeList;
import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.ArtifactList;
import dev.freezeframe.api.run.FreezeTimingInfo;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.PausedRun;
import dev.freezeframe.api.run.RunHistory;
import dev.freezeframe.api.run.RunList;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.Lines;
import dev.freezeframe.client.text.Units;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The tables that one-shot commands and the interactive debugger share. */
public final class Tables {

  private Tables() {}

  public static List<String> formatRuns(RunList runs) {
    Table table =
        new Table(
            "RUN",
            "NAME",
            "STATE",
            "EPOCH",
            "TASKS",
            "ELAPSED",
            "SUBMITTED",
            "USER",
            "PRIORITY",
            "PAUSED BY",
            "PAUSE");
    Map<String, String> pausesByRun =
        runs.pausedRuns().stream().collect(Collectors.toMap(PausedRun::run, Tables::describePause));
    for (RunSummary run : runs.runs()) {
      table.addRow(
          run.run(),
          run.name(),
          run.state(),
          run.epoch(),
          run.taskCount(),
          Units.formatMs(run.elapsedMs()),
          formatTime(run.submitTime()),
          run.submittedBy(),
          run.priority(),
          run.pausedBy(),
          pausesByRun.get(run.run()));
    }
    return table.formatLines();
  }

  private static String describePause(PausedRun paused) {
    return "%s, attempts: %d, reserved memory: %s"
        .formatted(
            Units.formatMs(paused.durationMs()),
            paused.attemptCount(),
            Units.formatBytes(paused.memoryBytes()));
  }

  public static List<String> formatHistory(RunHistory history) {
    Table table = new Table("EPOCH", "COMMAND", "TASK", "USER", "TIME", "REASON");
    for (HistoryEntry entry : history.history()) {
      table.addRow(
          entry.epoch(),
          entry.command(),
          entry.formatTasks(),
          entry.user(),
          formatTime(entry.time()),
          entry.reason());
    }
    return table.formatLines();
  }

  public static List<String> formatTasks(TaskList tasks) {
    Table table = new Table("TASK", "ATTEMPT", "STATE", "WORKER", "ELAPSED", "WAITING ON");
    for (TaskInfo task : tasks.tasks()) {
      table.addRow(
          task.task(),
          task.stoppedAttempt() == null ? task.attempt() : task.stoppedAttempt(),
          task.stoppedAttempt() == null ? task.state() : "stopped",
          task.worker(),
          task.worker() == null ? null : Units.formatMs(task.elapsedMs()),
          task.waitingDetail() == null ? task.waitingOn() : task.waitingDetail());
    }
    List<String> lines = new ArrayList<>(table.formatLines());
    if (tasks.tasks().size() < tasks.total()) {
      lines.add("(" + tasks.tasks().size() + " of " + tasks.total() + " tasks)");
    }
    return lines;
  }

  public static List<String> formatBreakpoints(BreakpointList breakpoints) {
    Table table = new Table("ID", "GLOB", "AT", "ONCE", "USER", "CONDITION");
    for (BreakpointInfo breakpoint : breakpoints.breakpoints()) {
      table.addRow(
          breakpoint.id(),
          breakpoint.glob(),
          breakpoint.at(),
          breakpoint.once() ? "yes" : "no",
          breakpoint.user(),
          breakpoint.condition());
    }
    return table.formatLines();
  }

  public static List<String> formatArtifacts(ArtifactList artifacts) {
    Table table = new Table("PATH", "TASK", "ATTEMPT", "SIZE", "SHA256", "MACHINES");
    for (ArtifactInfo artifact : artifacts.artifacts()) {
      table.addRow(
          artifact.path(),
          artifact.task(),
          artifact.attempt(),
          artifact.type() == ArtifactInfo.Type.FILE
              ? Units.formatBytes(artifact.size())
              : artifact.type(),
          InspectionText.abbreviateDigest(artifact.sha256()),
          String.join(",", artifact.machines()));
    }
    return table.formatLines();
  }

  public static List<String> formatChannels(ChannelList list) {
    Table table =
        new Table("SENDER", "ATTEMPT", "RECEIVER", "ATTEMPT", "SENT", "RECEIVED", "IN FLIGHT");
    for (ChannelInfo channel : list.channels()) {
      table.addRow(
          channel.sender(),
          channel.senderAttempt(),
          channel.receiver(),
          channel.receiverAttempt(),
          channel.sent(),
          channel.received(),
          channel.inFlight());
    }
    List<String> lines =
        new ArrayList<>(
            InspectionText.formatConsistency(
                list.epoch(), list.complete(), list.live(), list.unavailable()));
    lines.addAll(table.formatLines());
    long replayCount =
        list.channels().stream().filter(channel -> channel.unrepeated() != null).count();
    if (replayCount > 0) {
      lines.add(
          "Channels that await a replay: %d. SENT includes what their senders have yet to repeat."
              .formatted(replayCount));
    }
    return lines;
  }

  public static List<String> formatMessages(MessagePage page) {
    Table table = new Table("SEQUENCE", "SENDER ATTEMPT", "PAYLOAD");
    for (MessageInfo message : page.messages()) {
      table.addRow(
          message.sequence(), message.senderAttempt(), InspectionText.formatPayload(message));
    }
    List<String> lines =
        new ArrayList<>(
            InspectionText.formatConsistency(
                page.epoch(), page.complete(), page.live(), page.unavailable()));
    lines.addAll(table.formatLines());
    if (page.nextAfter() != null) {
      lines.add("(more messages after sequence " + page.nextAfter() + ")");
    }
    return lines;
  }

  public static List<String> formatNodes(NodeList nodes) {
    Table table =
        new Table("ID", "ROLE", "STATE", "MACHINE", "ADDRESS", "PID", "SLOTS", "VERSION", "DETAIL");
    for (NodeInfo node : nodes.nodes()) {
      StringJoiner detail = new StringJoiner(" ");
      if (node.leader()) {
        detail.add("leader");
      }
      new TreeMap<>(node.labels()).forEach((name, value) -> detail.add(name + "=" + value));
      Optional.ofNullable(node.detail()).ifPresent(detail::add);
      table.addRow(
          node.id(),
          node.role(),
          node.state(),
          node.machine(),
          node.address(),
          node.pid(),
          node.slots(),
          node.version(),
          detail);
    }
    return table.formatLines();
  }

  public static List<String> formatFreezeTiming(FreezeTimingInfo timing) {
    Table table =
        new Table("SLOWEST TASK", "WORKER", "TOTAL", "NETWORK", "SAFEPOINT", "CONFIRMATION");
    for (FreezeTimingInfo.SlowTask task : timing.slowestTasks()) {
      table.addRow(
          task.task(),
          task.worker(),
          formatFractionalMs(task.totalMs()),
          formatFractionalMs(task.networkMs()),
          formatFractionalMs(task.safepointMs()),
          formatFractionalMs(task.confirmationMs()));
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "Freeze time: %s = pause commit %s + acknowledgements %s (half %s, 90%% %s) + frozen commit %s"
            .formatted(
                formatFractionalMs(timing.totalMs()),
                formatFractionalMs(timing.pauseCommitMs()),
                formatFractionalMs(timing.acknowledgementMs()),
                formatFractionalMs(timing.acknowledgementP50Ms()),
                formatFractionalMs(timing.acknowledgementP90Ms()),
                formatFractionalMs(timing.frozenCommitMs())));
    if (!timing.slowestTasks().isEmpty()) {
      lines.addAll(Lines.indentLines(table.formatLines()));
    }
    return lines;
  }

  private static String formatFractionalMs(double durationMs) {
    return String.format(Locale.ROOT, "%.1fms", durationMs);
  }

  private static String formatTime(Instant time) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss")
        .format(time.atZone(ZoneId.systemDefault()));
  }
}
