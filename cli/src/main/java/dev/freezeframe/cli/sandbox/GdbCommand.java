package dev.freezeframe.cli.sandbox;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.RemoteProgram;
import dev.freezeframe.client.text.StatusText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code gdb} command, whose exit code is that of gdb. */
@Command(description = "Release one frozen task to gdb, while all others stay frozen.")
public final class GdbCommand extends RemoteProgramCommand {
  private static final Duration FREEZE_TIMEOUT = Duration.ofSeconds(10);

  @Parameters(index = "2..*", paramLabel = "ARGUMENT", description = "Options of gdb, after --.")
  List<String> arguments = new ArrayList<>();

  @Option(
      names = "--pid",
      paramLabel = "PID",
      description =
          "A process that inspect lists. Default: the one at a signal, or the only one without children.")
  @Nullable Integer pid;

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description =
          "Refuse unless this is the current epoch. Required if another user paused the run.")
  @Nullable Long expectedEpoch;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) throws IOException {
    ExitCode exitCode =
        runProgram(client, RemoteProgram.forGdb(run, task, pid, expectedEpoch, arguments), output);
    RunStatus status = client.getStatus(run);
    if (status.state() != RunState.RUNNING) {
      status = client.waitForRun(run, WaitCondition.FROZEN, FREEZE_TIMEOUT);
    }
    output.printProgress(StatusText.formatHeadline(status));
    return exitCode;
  }
}
