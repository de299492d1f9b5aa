package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.text.InspectionText;
import picocli.CommandLine.Command;

/** {@code freezeframe inspect}. */
@Command(description = "Show a task's command, files, processes and variables.")
public final class InspectCommand extends TaskScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    TaskInspection inspection = new InspectionClient(client.getConnection()).inspectTask(run, task);
    output.printResult(inspection, () -> InspectionText.formatTask(inspection));
    return ExitCode.SUCCESS;
  }
}
