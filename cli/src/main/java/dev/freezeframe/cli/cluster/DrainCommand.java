package dev.freezeframe.cli.cluster;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.cli.command.ClientCommand;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.Lines;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe drain}. */
@Command(description = "Move replicas, leadership and new tasks away from a machine.")
public final class DrainCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Parameters(paramLabel = "MACHINE", description = "A machine ID, as 'nodes' shows it.")
  String machine = "";

  @Option(names = "--undo", description = "Return the machine to service.")
  boolean undo;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the drain, which continues afterwards. Default: 10s.")
  Duration timeout = Duration.ofSeconds(10);

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output)
      throws InterruptedException {
    DrainStatus status = undo ? client.undoDrain(machine) : drainMachine(client);
    output.printResult(status, () -> formatDrain(status));
    // Somebody else may have undone the drain.
    return undo || status.state() == DrainStatus.State.DRAINED
        ? ExitCode.SUCCESS
        : ExitCode.TIMED_OUT;
  }

  private DrainStatus drainMachine(FreezeframeClient client) throws InterruptedException {
    DrainStatus status = client.startDrain(machine);
    long startNanos = System.nanoTime();
    while (status.state() == DrainStatus.State.DRAINING
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      status = client.getDrainStatus(machine);
    }
    return status;
  }

  private static List<String> formatDrain(DrainStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add("Machine " + status.machine() + ": " + StatusText.formatWords(status.state()));
    if (status.state() != DrainStatus.State.DRAINING) {
      return lines;
    }
    if (status.leader()) {
      lines.add("Waiting for leadership to move");
    }
    if (status.bundleCount() > 0) {
      lines.add(
          "Waiting for "
              + Units.formatCount(status.bundleCount(), "bundle")
              + " of artifacts to be copied");
    }
    lines.addAll(Lines.formatSection("Runs of those bundles", status.bundleRuns(), run -> run));
    lines.addAll(
        Lines.formatSection(
            "Waiting for tasks and held sandboxes",
            status.tasks(),
            task ->
                task.run()
                    + " "
                    + StatusText.formatAttempt(task.task(), task.attempt())
                    + " on "
                    + task.worker()));
    return lines;
  }
}
