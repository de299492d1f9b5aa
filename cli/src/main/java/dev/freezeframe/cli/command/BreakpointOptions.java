package dev.freezeframe.cli.command;

import dev.freezeframe.api.breakpoint.BreakpointRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where and when a breakpoint is hit. */
public final class BreakpointOptions {
  @Option(
      names = "--at",
      paramLabel = "LOCATION",
      description =
          "before (the default), running, signal, after, failure, timeout or safepoint:LABEL.")
  String location = "before";

  @Option(
      names = "--if",
      paramLabel = "EXPRESSION",
      description = "A condition in CEL, such as 'exit_code == 2'.")
  @Nullable String condition;

  @Option(names = "--once", description = "Delete the breakpoint at its first hit.")
  boolean once;

  public void setCondition(String condition) {
    this.condition = condition;
  }

  public BreakpointRequest toRequest(String glob) {
    return BreakpointRequest.of(glob, location, condition, once);
  }
}
