package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.storage.LogMatches;
import dev.freezeframe.cli.command.AttemptOption;
import dev.freezeframe.cli.command.BacktraceOptions;
import dev.freezeframe.cli.command.DiffOptions;
import dev.freezeframe.cli.command.LauncherScript;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.storage.ReproductionClient;
import dev.freezeframe.client.text.DiffText;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.LogMatchText;
import dev.freezeframe.client.text.StackTreeText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The prompt's commands that look into one task. */
final class TaskInspectionCommands {
  private final Debugger debugger;
  private final DebuggerConsole console;
  private final TaskInspector inspector;

  TaskInspectionCommands(Debugger debugger, DebuggerConsole console) {
    this.debugger = debugger;
    this.console = console;
    this.inspector = new TaskInspector(debugger.getClient(), debugger.getRun());
  }

  List<PromptCommand> listCommands() {
    return List.of(
        PromptCommand.of(
            "task, t, thread",
            "[TASK]",
            "Select the task that other commands default to.",
            this::selectTask),
        createQuery(
            "inspect, frame, f",
            "Show its command, files, processes and variables.",
            task -> InspectionText.formatTask(inspector.inspectTask(task))),
        PromptCommand.of(
            "backtrace, bt, where",
            "[TASK] | --all [GLOB] [--timeout D]",
            "Show the stack of each of its threads, or merge those of all tasks.",
            this::printBacktrace),
        createQuery(
            "info locals",
            "Show its published variables.",
            task -> TaskInspector.formatVariables(inspector.inspectTask(task))),
        PromptCommand.of(
            "print, p",
            "NAME[.FIELD...] | $NAME",
            "Show a published or an environment variable.",
            this::printVariable),
        PromptCommand.of(
            "logs", "[TASK] [--attempt N]", "Show the end of its log.", this::printLog),
        PromptCommand.of(
            "diff",
            "[TASK] [--attempt N] [--base-run RUN] [--base-attempt N]",
            "Compare it with its previous attempt, or with another run.",
            this::printDiff),
        PromptCommand.of(
            "reproduce",
            "DIRECTORY",
            "Write its inputs, and a script that runs it here.",
            this::writeReproduction),
        PromptCommand.of("grep", "REGEX", "Search the logs of all tasks.", this::searchLogs),
        PromptCommand.of(
            "shell, exec", "[COMMAND]", "Run a command or a shell in its sandbox.", this::runShell),
        PromptCommand.of(
            "gdb", "[--pid PID] [-- ARGUMENT...]", "Release it to gdb.", this::runGdb));
  }

  private PromptCommand createQuery(
      String names, String description, Function<String, List<String>> query) {
    return PromptCommand.of(
        names,
        "[TASK]",
        description,
        arguments ->
            debugger.printLines(query.apply(debugger.resolveTask(arguments.findOnlyWord()))));
  }

  private void selectTask(PromptArguments arguments) {
    TaskInspection task = inspector.inspectTask(debugger.resolveTask(arguments.findOnlyWord()));
    debugger.selectTask(task.task());
    debugger.printLine(InspectionText.formatHeadline(task));
  }

  private void printBacktrace(PromptArguments arguments) {
    BacktraceOptions options = new BacktraceOptions();
    Optional<String> task = arguments.parseOptions(options);
    debugger.printLines(
        options.mergesTasks()
            ? StackTreeText.formatTree(
                options.mergeStacks(debugger.getClient(), debugger.getRun(), task.orElse(null)))
            : inspector.formatBacktrace(debugger.resolveTask(task)));
  }

  private void printVariable(PromptArguments arguments) {
    String expression = arguments.requireWords(1, 1).getFirst();
    debugger.printLine(
        expression
            + " = "
            + inspector.evaluateVariable(debugger.resolveTask(Optional.empty()), expression));
  }

  private void printLog(PromptArguments arguments) {
    AttemptOption attempt = new AttemptOption();
    String task = debugger.resolveTask(arguments.parseOptions(attempt));
    debugger.printLines(inspector.readLogTail(task, attempt.getNumber()));
  }

  private void printDiff(PromptArguments arguments) {
    DiffOptions options = new DiffOptions();
    String task = debugger.resolveTask(arguments.parseOptions(options));
    debugger.printLines(
        DiffText.formatDiff(
            options.compareAttempts(debugger.getClient(), debugger.getRun(), task)));
  }

  private void writeReproduction(PromptArguments arguments) throws IOException {
    Path outputDirectory = Path.of(arguments.requireWords(1, 1).getFirst());
    debugger.printLines(
        new ReproductionClient(debugger.getClient().getConnection())
            .writeReproduction(
                debugger.getRun(), debugger.resolveTask(Optional.empty()), outputDirectory)
            .formatLines());
  }

  private void searchLogs(PromptArguments arguments) {
    if (arguments.text().isEmpty()) {
      throw arguments.createUsageError();
    }
    LogMatches matches = inspector.searchLogs(arguments.text());
    debugger.printLines(LogMatchText.formatLines(matches));
    debugger.printLines(LogMatchText.formatSummary(matches));
  }

  private void runShell(PromptArguments arguments) throws IOException, InterruptedException {
    String task = debugger.resolveTask(Optional.empty());
    if (arguments.text().isEmpty()) {
      console.runForeground(createExecProcess(task));
    } else {
      debugger.printLines(inspector.runShellCommand(task, arguments.text()));
    }
  }

  private void runGdb(PromptArguments arguments) throws IOException, InterruptedException {
    ProcessBuilder process =
        LauncherScript.createProcessBuilder(
            "gdb",
            "--config=" + debugger.getConfigFile(),
            "--epoch=" + debugger.getSession().getSeenEpoch());
    List<String> words = arguments.requireWords(0, Integer.MAX_VALUE);
    int separatorIndex = words.contains("--") ? words.indexOf("--") : words.size();
    process.command().addAll(words.subList(0, separatorIndex));
    process
        .command()
        .addAll(List.of("--", debugger.getRun(), debugger.resolveTask(Optional.empty())));
    words.stream().skip(separatorIndex + 1L).forEach(process.command()::add);
    console.runForeground(process);
    debugger.getSession().markSeen(debugger.getClient().getStatus(debugger.getRun()));
  }

  /** A process of its own leaves no thread behind that would read the next command's input. */
  private ProcessBuilder createExecProcess(String task) throws IOException {
    return LauncherScript.createProcessBuilder(
        "exec", "--config=" + debugger.getConfigFile(), "--", debugger.getRun(), task);
  }
}
