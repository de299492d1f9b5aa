package dev.freezeframe.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.workflow.Quantities;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses a command line, runs the selected {@link CliCommand} and reports its failure. */
public final class CommandDispatcher {
  private static final String CONFIG_VARIABLE = "FREEZEFRAME_CONFIG";
  private static final int HELP_WIDTH_COLUMNS = 100;

  private final PrintStream standardOutput;
  private final PrintStream standardError;

  public CommandDispatcher(PrintStream standardOutput, PrintStream standardError) {
    this.standardOutput = standardOutput;
    this.standardError = standardError;
  }

  /** Returns the exit code. */
  public int dispatchCommand(CommandLine commandLine, String... arguments) {
    configureCommandLine(commandLine);
    // A usage error is reported as JSON too, so the flag is read before parsing.
    boolean json =
        Arrays.stream(arguments)
            .takeWhile(argument -> !argument.equals("--"))
            .anyMatch(
                argument ->
                    argument.equals(CommonOptions.JSON)
                        || argument.equalsIgnoreCase(CommonOptions.JSON + "=true"));
    Output output = new Output(standardOutput, standardError, json);
    try {
      ParseResult parsed = commandLine.parseArgs(arguments);
      Integer helpExitCode = CommandLine.executeHelpRequest(parsed);
      int exitCode = helpExitCode != null ? helpExitCode : executeCommand(parsed, output).value();
      if (!isPipeBroken()) {
        output.checkStandardOutput();
      }
      return exitCode;
    } catch (IOException | InterruptedException | RuntimeException e) {
      return reportFailure(e, commandLine, output).value();
    } finally {
      standardOutput.flush();
      standardError.flush();
    }
  }

  private ExitCode reportFailure(Exception exception, CommandLine commandLine, Output output) {
    Failure failure = Failure.fromException(exception);
    if (!(exception instanceof IOException && isPipeBroken())) {
      output.printFailure(failure.message(), failure.document());
    }
    if (exception instanceof ParameterException usageError) {
      printUsageHint(usageError);
    } else if (failure.exitCode().equals(ExitCode.STALE_EPOCH)
        && commandLine.getCommandSpec().findOption("--epoch") != null) {
      standardError.println("If the command still applies, repeat it with the current --epoch.");
    }
    return failure.exitCode();
  }

  /** A reader such as {@code head} exits on purpose, which needs no error message. */
  private boolean isPipeBroken() {
    return standardOutput.checkError() && StandardStream.OUTPUT.isPipe();
  }

  private void configureCommandLine(CommandLine commandLine) {
    commandLine
        .setOut(new PrintWriter(standardOutput, true, UTF_8))
        .setErr(new PrintWriter(standardError, true, UTF_8))
        // A task ID or a linker argument may begin with "@".
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH_COLUMNS)
        .registerConverter(Duration.class, CommandDispatcher::convertDuration);
    allowLeadingDashInTaskIds(commandLine);
    commandLine.getSubcommands().values().forEach(CommandDispatcher::allowLeadingDashInTaskIds);
  }

  /** Applies to commands that take a task ID after the run, so that it needs no {@code --}. */
  private static void allowLeadingDashInTaskIds(CommandLine command) {
    if (command.getCommand() instanceof RunScopedCommand
        && command.getCommandSpec().positionalParameters().stream()
                .filter(parameter -> parameter.required() || parameter.paramLabel().equals("TASK"))
                .count()
            > 1) {
      command.setUnmatchedOptionsArePositionalParams(true);
    }
  }

  public static Duration convertDuration(String text) {
    try {
      return Quantities.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static ExitCode executeCommand(ParseResult parsed, Output output)
      throws IOException, InterruptedException {
    CommandLine selected = parsed.asCommandLineList().getLast();
    if (!(selected.getCommand() instanceof CliCommand command)) {
      selected.usage(selected.getErr());
      throw CommandException.forInvalidInput("a command is required");
    }
    return command.executeCommand(new CommandContext(output, findConfigFile(parsed)));
  }

  private static Optional<Path> findConfigFile(ParseResult parsed) {
    String variable = System.getenv(CONFIG_VARIABLE);
    Path file = variable == null || variable.isEmpty() ? null : Path.of(variable);
    for (ParseResult level = parsed; level != null; level = level.subcommand()) {
      file = level.matchedOptionValue(CommonOptions.CONFIG, file);
    }
    return Optional.ofNullable(file);
  }

  private void printUsageHint(ParameterException usageError) {
    UnmatchedArgumentException.printSuggestions(usageError, standardError);
    String command = usageError.getCommandLine().getCommandSpec().qualifiedName();
    standardError.println("Run '" + command + " --help' for usage.");
  }
}
