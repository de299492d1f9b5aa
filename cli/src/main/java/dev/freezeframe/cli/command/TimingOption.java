package dev.freezeframe.cli.command;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.text.StatusText;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --timing} option of the commands that can report a freeze. */
public final class TimingOption {
  @Option(
      names = "--timing",
      description = "Show where the time of the freeze went, and the slowest tasks.")
  boolean enabled;

  public void printStatus(Output output, RunStatus status) {
    output.printResult(status, () -> formatStatus(status));
  }

  private List<String> formatStatus(RunStatus status) {
    List<String> lines = new ArrayList<>(StatusText.formatStatus(status));
    if (enabled) {
      lines.addAll(
          status.freezeTiming() == null
              ? List.of("Freeze time: the current leader has completed no freeze in this epoch")
              : Tables.formatFreezeTiming(status.freezeTiming()));
    }
    return lines;
  }
}
