package dev.freezeframe.client.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.storage.LogMatches;
import dev.freezeframe.api.storage.LogPage;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.client.text.BacktraceText;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.TaskOutputText;
import dev.freezeframe.client.text.Units;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Answers an interactive front end's questions about one task, with results of bounded size. */
public final class TaskInspector {
  private static final int LOG_TAIL_BYTES = 16 << 10;
  private static final int MAX_SHELL_OUTPUT_BYTES = 1 << 20;

  private final ClusterConnection connection;
  private final String run;

  public TaskInspector(FreezeframeClient client, String run) {
    this.connection = client.getConnection();
    this.run = run;
  }

  public TaskInspection inspectTask(String task) {
    return new InspectionClient(connection).inspectTask(run, task);
  }

  public List<String> formatBacktrace(String task) {
    return BacktraceText.formatBacktrace(new DebugClient(connection).getBacktrace(run, task));
  }

  /**
   * Evaluates {@code $NAME} in the environment, or {@code NAME.FIELD[INDEX]} in the published
   * variables.
   */
  public String evaluateVariable(String task, String expression) {
    return evaluateVariable(inspectTask(task), expression);
  }

  public static String evaluateVariable(TaskInspection inspection, String expression) {
    Optional<String> value =
        expression.startsWith("$")
            ? Optional.ofNullable(inspection.env().get(expression.substring(1))).map(Json::toText)
            : findPublishedValue(requireVariables(inspection), expression).map(JsonNode::toString);
    return value.orElseThrow(
        () ->
            new ClientException(
                ClientException.Kind.REFUSED,
                "task " + inspection.task() + " has no variable \"" + expression + "\""));
  }

  public static List<String> formatVariables(TaskInspection inspection) {
    return requireVariables(inspection).isEmpty()
        ? List.of("No published variables.")
        : InspectionText.formatVariables(inspection);
  }

  /** Refuses an inspection whose variables are unknown, which is not the same as having none. */
  public static Map<String, JsonNode> requireVariables(TaskInspection task) {
    if (!task.complete()) {
      throw new ClientException(
          ClientException.Kind.UNREACHABLE,
          "the variables of task "
              + task.task()
              + " are unknown, because its worker did not answer");
    }
    return task.variables();
  }

  public LogMatches searchLogs(String pattern) {
    return new LogClient(connection)
        .searchLogs(run, pattern, /* glob= */ null, /* maxLineCount= */ null);
  }

  public List<String> readLogTail(String task, OptionalInt attempt) {
    return formatLogTail(new LogClient(connection).readPage(run, task, attempt, -LOG_TAIL_BYTES));
  }

  public static List<String> formatLogTail(LogPage page) {
    String omission =
        page.offset() == 0
            ? ""
            : "(the first " + Units.formatBytes(page.offset()) + " are omitted)\n";
    return TaskOutputText.formatLines(omission + new String(page.decodeData(), UTF_8), "");
  }

  /** Runs {@code command} in the task's sandbox, and returns its output and a nonzero exit code. */
  public List<String> runShellCommand(String task, String command) {
    BoundedBuffer output = new BoundedBuffer();
    String ending;
    try {
      int exitCode =
          new DebugClient(connection)
              .runCommand(run, task, List.of("/bin/sh", "-c", command), output);
      ending = exitCode == 0 ? "" : "Exit code " + exitCode;
    } catch (IOException e) {
      ending = "The command was killed: " + e.getMessage();
    }
    return Stream.concat(
            TaskOutputText.formatLines(output.bytes.toString(UTF_8), "").stream(), ending.lines())
        .toList();
  }

  private static Optional<JsonNode> findPublishedValue(
      Map<String, JsonNode> variables, String expression) {
    if (variables.containsKey(expression)) {
      return Optional.of(variables.get(expression));
    }
    String escaped = expression.replace("~", "~0").replace("/", "~1");
    String pointer = "/" + escaped.replace("]", "").replaceAll("[.\\[]", "/");
    return Json.getMapper().createObjectNode().<JsonNode>setAll(variables).at(pointer).asOptional();
  }

  private static final class BoundedBuffer extends OutputStream {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    @Override
    public void write(int value) throws IOException {
      if (bytes.size() == MAX_SHELL_OUTPUT_BYTES) {
        throw new IOException("its output exceeds " + Units.formatBytes(MAX_SHELL_OUTPUT_BYTES));
      }
      bytes.write(value);
    }
  }
}
