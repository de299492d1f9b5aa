package dev.freezeframe.client.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.api.task.TaskStatus;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;

/** Describes tasks and messages in a cut. */
public final class InspectionText {
  private static final int MAX_TEXT_CHARACTERS = 200;
  private static final int MAX_HEXADECIMAL_BYTES = 32;
  private static final int SHORT_DIGEST_LENGTH = 12;

  private InspectionText() {}

  public static List<String> formatTask(TaskInspection task) {
    List<String> lines = new ArrayList<>();
    lines.add(formatHeadline(task));
    if (!task.complete()) {
      lines.add("Its worker did not answer, so processes, variables and counters are unavailable.");
    } else if (task.live() && task.state() == TaskStatus.RUNNING) {
      lines.add("The task is not frozen, so these values may have changed since.");
    }
    lines.add("Command:");
    lines.addAll(Lines.indentLines(task.command().lines().toList()));
    lines.addAll(formatMap("Environment", task.env(), "="));
    lines.addAll(Lines.formatSection("Inputs", task.inputs(), InspectionText::formatPathAndHandle));
    lines.addAll(
        Lines.formatSection("Outputs", task.outputs(), InspectionText::formatPathAndHandle));
    lines.addAll(
        Lines.formatSection(
            "Processes",
            task.processes(),
            process -> process.pid() + " " + formatProcess(process)));
    lines.addAll(Lines.formatSection("Waiting in", task.waitingCalls(), Function.identity()));
    lines.addAll(formatVariables(task));
    lines.addAll(formatMap("Messages sent to", task.sent(), ": "));
    lines.addAll(formatMap("Messages received from", task.received(), ": "));
    return lines;
  }

  public static String formatHeadline(TaskInspection task) {
    return "Task "
        + StatusText.formatAttempt(task.task(), task.attempt())
        + ": "
        + StatusText.formatWords(task.state())
        + (task.worker() == null ? "" : " on " + task.worker())
        + ", epoch "
        + task.epoch();
  }

  /** Says where a step has left the task. */
  public static List<String> formatStop(TaskInspection task) {
    String position =
        task.waitingCalls().isEmpty()
            ? Objects.toString(task.stage(), "position unknown").replace('_', ' ')
            : "in " + String.join(", ", task.waitingCalls());
    List<String> lines = new ArrayList<>(List.of(formatHeadline(task) + ", " + position));
    lines.addAll(formatVariables(task));
    return lines;
  }

  public static List<String> formatVariables(TaskInspection task) {
    return formatMap("Variables", task.variables(), " = ");
  }

  /** Describes where an input or output comes from and what it contains. */
  public static String formatHandle(TaskInspection.Handle handle) {
    StringJoiner parts = new StringJoiner(", ");
    parts.add(
        handle.task() == null || handle.attempt() == null
            ? "source"
            : "from " + StatusText.formatAttempt(handle.task(), handle.attempt()));
    if (handle.size() != null) {
      parts.add(Units.formatBytes(handle.size()));
    }
    if (handle.sha256() != null) {
      parts.add("sha256 " + abbreviateDigest(handle.sha256()));
    }
    return parts.toString();
  }

  public static String formatProcess(TaskInspection.ProcessInfo process) {
    return "[" + process.state() + "] " + truncateText(process.command(), "");
  }

  public static String abbreviateDigest(String sha256) {
    return sha256.substring(0, SHORT_DIGEST_LENGTH);
  }

  /** Returns the start of a payload, as text if it is UTF-8 and in hexadecimal otherwise. */
  public static String formatPayload(MessageInfo message) {
    byte[] payload = Base64.getDecoder().decode(message.payloadBase64());
    String size = " (" + Units.formatBytes(payload.length) + ")";
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(payload)).toString();
      return truncateText(text, size);
    } catch (CharacterCodingException _) {
      int shownBytes = Math.min(payload.length, MAX_HEXADECIMAL_BYTES);
      return "0x"
          + HexFormat.of().formatHex(payload, 0, shownBytes)
          + (shownBytes < payload.length ? "..." : "")
          + size;
    }
  }

  /** Says whether values are from a consistent cut, and names the parts that are not. */
  public static List<String> formatConsistency(
      long epoch, boolean complete, boolean live, List<UnavailablePart> unavailable) {
    String incompleteState =
        live ? "the run is not frozen, so these values are not from one cut" : "incomplete cut";
    List<String> lines = new ArrayList<>();
    lines.add("Epoch " + epoch + ": " + (complete ? "complete cut" : incompleteState));
    lines.addAll(
        Lines.formatSection("Unavailable", unavailable, InspectionText::formatUnavailablePart));
    return lines;
  }

  public static String formatUnavailablePart(UnavailablePart part) {
    return StatusText.formatAttempt(part.task(), part.attempt())
        + " on "
        + part.worker()
        + ": "
        + part.reason().replace('_', ' ');
  }

  private static String truncateText(String text, String truncationNote) {
    return text.length() <= MAX_TEXT_CHARACTERS
        ? text
        : text.substring(0, MAX_TEXT_CHARACTERS) + "..." + truncationNote;
  }

  private static String formatPathAndHandle(TaskInspection.Handle handle) {
    return handle.path() + ": " + formatHandle(handle);
  }

  private static List<String> formatMap(String heading, Map<String, ?> values, String separator) {
    return Lines.formatSection(
        heading,
        values.keySet().stream().sorted().toList(),
        key -> key + separator + values.get(key));
  }
}
