package dev.freezeframe.cli.control;

import dev.freezeframe.api.breakpoint.BreakpointList;
import dev.freezeframe.api.breakpoint.BreakpointResult;
import dev.freezeframe.cli.command.BreakpointOptions;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe break}. */
@Command(description = "Set, list or delete breakpoints. A hit freezes the run.")
public final class BreakCommand extends RunScopedCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "GLOB",
      description = "Task IDs; * matches any text and ? any character.")
  @Nullable String glob;

  @Mixin BreakpointOptions options = new BreakpointOptions();

  @Option(names = "--list", description = "List the breakpoints.")
  boolean list;

  @Option(names = "--delete", paramLabel = "ID", description = "Delete a breakpoint.")
  @Nullable Integer deletedId;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    if (Collections.frequency(List.of(glob != null, list, deletedId != null), true) != 1) {
      throw CommandException.forInvalidInput(
          "exactly one of GLOB, --list and --delete is required");
    }
    if (glob == null) {
      BreakpointList breakpoints =
          deletedId == null ? client.listBreakpoints(run) : client.deleteBreakpoint(run, deletedId);
      output.printResult(breakpoints, () -> Tables.formatBreakpoints(breakpoints));
      return ExitCode.SUCCESS;
    }
    BreakpointResult result = client.setBreakpoint(run, options.toRequest(glob));
    output.printResult(result, () -> CommandText.formatBreakpointResult(result));
    return result.installed() ? ExitCode.SUCCESS : ExitCode.TIMED_OUT;
  }
}
