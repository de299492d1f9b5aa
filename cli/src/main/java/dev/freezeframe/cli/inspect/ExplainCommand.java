package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code freezeframe explain}. */
@Command(description = "Say why a task executed or was reused.")
public final class ExplainCommand extends TaskScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    TaskExplanation explanation = client.explainTask(run, task);
    output.printResult(explanation, () -> List.of(CommandText.formatExplanation(explanation)));
    return ExitCode.SUCCESS;
  }
}
