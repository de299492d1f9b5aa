package dev.freezeframe.cli.control;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.StatusText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code freezeframe step}. */
@Command(description = "Run one task of a frozen run to its next stop.")
public final class StepCommand extends TaskScopedCommand {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the run to freeze again. Default: 60s.")
  @Nullable Duration timeout;

  @Mixin EpochOption epoch = new EpochOption();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    RunStatus status =
        client.stepTask(run, epoch.newRequest().setTask(task).setTimeout(timeout).build());
    output.printResult(status, () -> formatResult(client, status));
    return ExitCode.forState(status.state(), RunState.FROZEN);
  }

  private List<String> formatResult(FreezeframeClient client, RunStatus status) {
    List<String> lines = new ArrayList<>(StatusText.formatStatus(status));
    lines.addAll(InspectionText.formatStop(new TaskInspector(client, run).inspectTask(task)));
    return lines;
  }
}
