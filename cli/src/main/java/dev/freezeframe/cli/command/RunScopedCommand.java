package dev.freezeframe.cli.command;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.text.StatusText;
import picocli.CommandLine.Parameters;

/** A client command whose first parameter is a run. */
public abstract class RunScopedCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "RUN", description = "A run ID, such as r-17.")
  protected String run = "";

  protected static void printStatus(Output output, RunStatus status) {
    output.printResult(status, () -> StatusText.formatStatus(status));
  }
}
