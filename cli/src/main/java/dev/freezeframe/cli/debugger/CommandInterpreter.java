package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.Failure;
import dev.freezeframe.client.ClientException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads and executes commands until {@code quit} or the end of input. */
final class CommandInterpreter implements DebuggerConsole.InputHandler {
  private static final String PROMPT = "(freezeframe) ";

  private final Debugger debugger;
  private final DebuggerConsole console;
  private final CommandTable commands;
  private final CommandCompleter completer;
  private volatile Optional<Thread> commandThread = Optional.empty();
  private volatile ExitCode firstFailure = ExitCode.SUCCESS;
  private volatile boolean quitRequested;

  CommandInterpreter(Debugger debugger, DebuggerConsole console) {
    this.debugger = debugger;
    this.console = console;
    List<PromptCommand> all = new ArrayList<>(new ExecutionCommands(debugger).listCommands());
    all.addAll(new BreakpointCommands(debugger).listCommands());
    all.addAll(new RunInspectionCommands(debugger).listCommands());
    all.addAll(new TaskInspectionCommands(debugger, console).listCommands());
    all.add(PromptCommand.of("help, h", "[COMMAND]", "List the commands.", this::printHelp));
    all.add(
        PromptCommand.of(
            "quit, q, exit, detach",
            "",
            "Leave the run as it is, and exit.",
            _ -> quitRequested = true));
    commands = new CommandTable(all);
    completer = new CommandCompleter(commands, this::listTasksWithPrefix);
  }

  /** Returns the exit code of the first command that failed, or else of the last wait. */
  ExitCode interpretCommands() throws IOException, InterruptedException {
    debugger.getSession().startListening();
    debugger.printLine(
        "Type 'help' for the commands. 'run' or 'continue' resumes, and Ctrl-C pauses.");
    while (!quitRequested) {
      // What another window does while this prompt is open makes the typed command stale.
      debugger.getSession().markReportedAsSeen();
      String line = console.readCommand(PROMPT, this).orElse("quit").strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        // Only a virtual thread can be interrupted while it reads from a socket.
        Thread thread = Thread.ofVirtual().unstarted(() -> executeLine(line));
        commandThread = Optional.of(thread);
        thread.start();
        thread.join();
      }
    }
    return firstFailure.equals(ExitCode.SUCCESS) ? debugger.getOutcome() : firstFailure;
  }

  @Override
  public List<String> completeWord(List<String> words) {
    try {
      return completer.completeWord(words);
    } catch (CommandException | ClientException _) {
      return List.of();
    }
  }

  @Override
  public void handleInterrupt() {
    // A resume holds this monitor, so it has either ended or will find its thread interrupted.
    synchronized (debugger.getSession()) {
      if (!debugger.getSession().isRunning()) {
        commandThread.ifPresent(Thread::interrupt);
        return;
      }
      debugger.getSession().markReportedAsSeen();
    }
    executeLine("pause");
  }

  private void executeLine(String line) {
    try {
      CommandTable.Invocation invocation = commands.parseLine(line);
      invocation.command().executeCommand(invocation.argumentText());
    } catch (IOException | InterruptedException | RuntimeException e) {
      Failure failure =
          Failure.fromException(Thread.interrupted() ? new InterruptedException() : e);
      debugger.printLines(("error: " + failure.message()).lines().toList());
      if (failure.exitCode().equals(ExitCode.STALE_EPOCH)) {
        debugger.printLine("The run has changed. Repeat the command if it still applies.");
      }
      if (firstFailure.equals(ExitCode.SUCCESS)) {
        firstFailure = failure.exitCode();
      }
    }
  }

  private void printHelp(PromptArguments arguments) {
    debugger.printLines(commands.formatHelp(arguments.text()));
  }

  /**
   * Returns the first and last matches by name. They have the same common prefix as all matches, so
   * completion never inserts text that only a part of them shares.
   */
  private List<String> listTasksWithPrefix(String prefix) {
    TaskQuery query = TaskQuery.ALL.withGlob(prefix + "*").withSort(TaskQuery.Sort.NAME);
    TaskList firstPage =
        debugger
            .getClient()
            .listTasks(debugger.getRun(), query.withPage(0, CommandCompleter.MAX_TASKS));
    List<TaskInfo> tasks = new ArrayList<>(firstPage.tasks());
    if (firstPage.total() > tasks.size()) {
      tasks.addAll(
          debugger
              .getClient()
              .listTasks(debugger.getRun(), query.withPage(firstPage.total() - 1, 1))
              .tasks());
    }
    return tasks.stream().map(TaskInfo::task).toList();
  }
}
