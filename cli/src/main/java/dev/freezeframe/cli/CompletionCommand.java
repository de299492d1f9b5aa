package dev.freezeframe.cli;

import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** The {@code completion} command. */
@Command(description = "Print a completion script for bash and zsh.")
final class CompletionCommand extends CliCommand {
  @Override
  protected ExitCode executeCommand(CommandContext context) {
    String script = AutoComplete.bash("freezeframe", Main.createRootCommand());
    context.output().printResult(Map.of("script", script), () -> script.lines().toList());
    return ExitCode.SUCCESS;
  }
}
