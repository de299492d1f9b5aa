package dev.freezeframe.cli.sandbox;

import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.cli.command.BacktraceOptions;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.BacktraceText;
import dev.freezeframe.client.text.StackTreeText;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code backtrace} command. */
@Command(description = "Print the stack of every thread of a frozen task, or merge those of many.")
public final class BacktraceCommand extends RunScopedCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TASK",
      description = "A task ID or, with --all, a glob.")
  @Nullable String task;

  @Mixin BacktraceOptions options = new BacktraceOptions();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    if (options.mergesTasks()) {
      MergedBacktrace merged = options.mergeStacks(client, run, task);
      output.printResult(merged, () -> StackTreeText.formatTree(merged));
      return merged.stacks().isEmpty() ? ExitCode.FAILED : ExitCode.SUCCESS;
    }
    if (task == null) {
      throw CommandException.forInvalidInput("backtrace needs a TASK or --all");
    }
    Backtrace backtrace = new DebugClient(client.getConnection()).getBacktrace(run, task);
    output.printResult(backtrace, () -> BacktraceText.formatBacktrace(backtrace));
    return ExitCode.SUCCESS;
  }
}
