package dev.freezeframe.dap;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.TerminalText;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.eclipse.lsp4j.debug.EvaluateArguments;
import org.eclipse.lsp4j.debug.EvaluateArgumentsContext;
import org.eclipse.lsp4j.debug.EvaluateResponse;

/** Evaluates watch expressions and the commands of the debug console. */
final class ConsoleEvaluator {
  private static final String HELP =
      """
      NAME[.FIELD...]     A published variable; also 'print NAME'.
      $NAME               An environment variable.
      status              The run's status.
      bt                  The stack of each thread.
      logs                The end of the log.
      shell COMMAND       Runs COMMAND in the task's sandbox.
      command COMMAND     Stages a new command for Restart Frame.
      env NAME=VALUE      Stages an environment variable.
      source PATH[=FILE]  Stages the replacement of a source by a local file.
      """;

  private final TaskInspector inspector;
  private final StagedChanges stagedChanges;
  private final Supplier<RunStatus> statusReader;

  ConsoleEvaluator(
      TaskInspector inspector, StagedChanges stagedChanges, Supplier<RunStatus> statusReader) {
    this.inspector = inspector;
    this.stagedChanges = stagedChanges;
    this.statusReader = statusReader;
  }

  EvaluateResponse evaluateExpression(String task, EvaluateArguments arguments) {
    String expression = arguments.getExpression().strip();
    // An editor evaluates watches at every stop, so they must have no effects.
    boolean inConsole = EvaluateArgumentsContext.REPL.equals(arguments.getContext());
    return createResponse(
        inConsole
            ? executeCommand(task, expression)
            : List.of(inspector.evaluateVariable(task, expression)));
  }

  EvaluateResponse evaluateGlobally(EvaluateArguments arguments) {
    String expression = arguments.getExpression().strip();
    return createResponse(executeGlobalCommand(expression));
  }

  private List<String> executeGlobalCommand(String line) {
    return switch (line) {
      case "help" -> HELP.lines().toList();
      case "status" -> StatusText.formatStatus(statusReader.get());
      default ->
          throw new IllegalArgumentException(
              "\"" + line + "\" needs a task; pause the run and select a thread, or try 'help'");
    };
  }

  private static EvaluateResponse createResponse(List<String> lines) {
    EvaluateResponse response = new EvaluateResponse();
    response.setResult(TerminalText.renderLines(lines, /* showsColors= */ false));
    return response;
  }

  private List<String> executeCommand(String task, String line) {
    String[] parts = line.split("\\s+", 2);
    if (parts.length == 1) {
      return switch (line) {
        case "help", "status" -> executeGlobalCommand(line);
        case "bt", "backtrace" -> inspector.formatBacktrace(task);
        case "logs" -> inspector.readLogTail(task, OptionalInt.empty());
        default -> List.of(inspector.evaluateVariable(task, line));
      };
    }
    return switch (parts[0]) {
      case "print", "p" -> List.of(inspector.evaluateVariable(task, parts[1]));
      case "shell" -> inspector.runShellCommand(task, parts[1]);
      default -> stageChange(task, parts[0], parts[1]);
    };
  }

  private List<String> stageChange(String task, String command, String argument) {
    String[] assignment = argument.split("=", 2);
    switch (command) {
      case "command" -> stagedChanges.stageCommand(task, argument);
      case "source" -> stagedChanges.stageSource(assignment[0], assignment[assignment.length - 1]);
      case "env" -> {
        if (assignment.length < 2) {
          throw new IllegalArgumentException("usage: env NAME=VALUE");
        }
        stagedChanges.stageVariable(task, assignment[0], assignment[1]);
      }
      default ->
          throw new IllegalArgumentException("unknown command \"" + command + "\"; try 'help'");
    }
    return List.of("Restart Frame on " + task + " applies: " + stagedChanges.formatChanges(task));
  }
}
