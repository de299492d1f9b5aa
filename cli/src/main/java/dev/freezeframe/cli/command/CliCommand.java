package dev.freezeframe.cli.command;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The base class of every command. It supplies {@code --json}, {@code --config} and {@code --help}.
 *
 * <p>A command prints its result once, with {@code Output.printResult}, and reports a failure by
 * throwing {@link CommandException} or another exception that {@link Failure} knows.
 */
@Command(sortOptions = false, sortSynopsis = false)
public abstract class CliCommand {
  @Mixin CommonOptions commonOptions = new CommonOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  protected abstract ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException;
}
