package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.command.BreakpointOptions;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import java.util.List;

/** The prompt's commands that manage breakpoints. */
final class BreakpointCommands {
  private static final String PARAMETERS = "GLOB [--at LOCATION] [if EXPRESSION]";

  private final Debugger debugger;
  private final FreezeframeClient client;
  private final String run;

  BreakpointCommands(Debugger debugger) {
    this.debugger = debugger;
    this.client = debugger.getClient();
    this.run = debugger.getRun();
  }

  List<PromptCommand> listCommands() {
    return List.of(
        PromptCommand.of(
            "break, b",
            PARAMETERS,
            "Break at before, after, failure, timeout or safepoint:LABEL.",
            arguments -> setBreakpoint(arguments, "")),
        PromptCommand.of(
            "tbreak", PARAMETERS, "Break once.", arguments -> setBreakpoint(arguments, "--once ")),
        PromptCommand.of("delete, d", "ID...", "Delete breakpoints.", this::deleteBreakpoints),
        PromptCommand.of(
            "info breakpoints",
            "",
            "List the breakpoints.",
            _ -> debugger.printLines(Tables.formatBreakpoints(client.listBreakpoints(run)))));
  }

  private void setBreakpoint(PromptArguments arguments, String impliedOptions) {
    // The condition is taken verbatim, so that its quotes reach CEL.
    String[] parts = arguments.text().split("\\s+if\\s+", 2);
    BreakpointOptions options = new BreakpointOptions();
    String glob =
        new PromptArguments(impliedOptions + parts[0], arguments.usage())
            .parseOptions(options)
            .orElseThrow(arguments::createUsageError);
    if (parts.length > 1) {
      options.setCondition(parts[1]);
    }
    debugger.printLines(
        CommandText.formatBreakpointResult(client.setBreakpoint(run, options.toRequest(glob))));
  }

  private void deleteBreakpoints(PromptArguments arguments) {
    for (String id : arguments.requireWords(1, Integer.MAX_VALUE)) {
      client.deleteBreakpoint(run, arguments.parseNumber(id));
      debugger.printLine("Deleted breakpoint " + id);
    }
  }
}
