package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.command.BreakpointOptions;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The prompt's commands that manage breakpoints. */
final class BreakpointCommands {
  private static final String PARAMETERS = "GLOB [--at LOCATION] [if EXPRESSION]";

  /** Splits at the first word {@code if} that is neither quoted nor escaped. */
  private static final Pattern CONDITION_SUFFIX =
      Pattern.compile(
          "(?<target>(?>[^'\"\\\\]|\\\\.|'[^']*+'|\"(?:[^\"\\\\]|\\\\.)*+\")*?)\\s+if\\s+(?<condition>.*)");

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
            "Break at before, running, signal, after, failure, timeout or safepoint:LABEL.",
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
    Matcher parts = CONDITION_SUFFIX.matcher(arguments.text());
    boolean hasCondition = parts.matches();
    BreakpointOptions options = new BreakpointOptions();
    String glob =
        new PromptArguments(
                impliedOptions + (hasCondition ? parts.group("target") : arguments.text()),
                arguments.usage())
            .parseOptions(options)
            .orElseThrow(arguments::createUsageError);
    if (hasCondition) {
      options.setCondition(parts.group("condition"));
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
