package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.Failure;
import dev.freezeframe.client.core.CoreDump;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads and executes commands for a core file, until {@code quit} or the end of input. */
final class CoreInterpreter implements DebuggerConsole.InputHandler {
  private static final String PROMPT = "(freezeframe core) ";

  private final DebuggerConsole console;
  private final CoreCommands core;
  private final CommandTable commands;
  private final CommandCompleter completer;
  private boolean quitRequested;

  CoreInterpreter(CoreDump dump, DebuggerConsole console) {
    this.console = console;
    this.core = new CoreCommands(dump, console);
    List<PromptCommand> all = new ArrayList<>(core.listCommands());
    all.add(PromptCommand.of("help, h", "[COMMAND]", "List the commands.", this::printHelp));
    all.add(PromptCommand.of("quit, q, exit", "", "Exit.", _ -> quitRequested = true));
    this.commands = new CommandTable(all);
    this.completer = new CommandCompleter(commands, core::listTasksWithPrefix);
  }

  /** Returns the exit code of the first command that failed. */
  ExitCode interpretCommands() throws IOException, InterruptedException {
    console.printLines(core.formatIntroduction());
    Optional<ExitCode> firstFailure = Optional.empty();
    while (!quitRequested) {
      String line = console.readCommand(PROMPT, this).orElse("quit").strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      try {
        CommandTable.Invocation invocation = commands.parseLine(line);
        invocation.command().executeCommand(invocation.argumentText());
      } catch (RuntimeException e) {
        Failure failure = Failure.fromException(e);
        console.printLines(("error: " + failure.message()).lines().toList());
        firstFailure = Optional.of(firstFailure.orElse(failure.exitCode()));
      }
    }
    return firstFailure.orElse(ExitCode.SUCCESS);
  }

  @Override
  public List<String> completeWord(List<String> words) {
    try {
      return completer.completeWord(words);
    } catch (CommandException _) {
      return List.of();
    }
  }

  @Override
  public void handleInterrupt() {
    // No command waits, and there is no run to pause.
  }

  private void printHelp(PromptArguments arguments) {
    console.printLines(commands.formatHelp(arguments.text()));
  }
}
