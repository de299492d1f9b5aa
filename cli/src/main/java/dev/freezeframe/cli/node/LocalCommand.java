package dev.freezeframe.cli.node;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.protocol.ShellQuoting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code local} commands. */
@Command(
    description = "Start or stop a cluster on this machine.",
    mixinStandardHelpOptions = true,
    subcommands = {LocalCommand.Start.class, LocalCommand.Stop.class})
public final class LocalCommand {
  @Command(
      name = "start",
      description = {
        "Start each node as its own process on loopback, and wait until all are ready.",
        "Run again, it starts the nodes that are down. Options apply to the nodes that it creates."
      })
  static final class Start extends CliCommand {
    record Result(String clientConfig, boolean simulatedMachines, List<NodeInfo> nodes) {}

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Holds every node's files.")
    Path directory = Path.of("");

    @Option(names = "--coordinators", paramLabel = "N", description = "1, 3 (default) or 5.")
    int coordinatorCount = LocalClusterOptions.DEFAULT.coordinatorCount();

    @Option(
        names = "--workers",
        paramLabel = "N",
        description = "The number of workers (default: 4).")
    Optional<Integer> workerCount = Optional.empty();

    @Option(
        names = "--machines",
        paramLabel = "N",
        description = "The number of simulated machine IDs (default: one per worker).")
    Optional<Integer> machineCount = Optional.empty();

    @Option(
        names = "--cgroup-directory",
        paramLabel = "DIRECTORY",
        description = "A delegated cgroup v2 directory, in which each worker gets a child.")
    Optional<Path> cgroupDirectory = Optional.empty();

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "An entry of each replica's node.properties. Repeatable.")
    Map<String, String> coordinatorEntries = new HashMap<>();

    @Mixin WorkerOptions workerOptions = new WorkerOptions();

    @Override
    protected ExitCode executeCommand(CommandContext context)
        throws IOException, InterruptedException {
      LocalCluster cluster = new LocalCluster(directory);
      List<NodeInfo> nodes =
          cluster.start(
              new LocalClusterOptions(
                  coordinatorCount,
                  workerCount,
                  machineCount,
                  cgroupDirectory,
                  coordinatorEntries,
                  workerOptions.getEntries()));
      Result result = new Result(cluster.getClientConfigFile().toString(), true, nodes);
      context.output().printResult(result, () -> formatResult(result));
      if (countWorkerMachines(nodes) < 2) {
        context
            .output()
            .printProgress(
                "warning: saving sources and outputs needs workers with two machine IDs."
                    + " Run this command again with more --workers and at least 2 --machines.");
      }
      return ExitCode.SUCCESS;
    }

    private static long countWorkerMachines(List<NodeInfo> nodes) {
      return nodes.stream()
          .filter(node -> node.role() == NodeInfo.Role.WORKER)
          .map(NodeInfo::machine)
          .distinct()
          .count();
    }

    private static List<String> formatResult(Result result) {
      long workers =
          result.nodes().stream().filter(node -> node.role() == NodeInfo.Role.WORKER).count();
      return List.of(
          "The cluster is ready. Coordinators: %d, workers: %d."
              .formatted(result.nodes().size() - workers, workers),
          "Machine IDs are simulated: every replica of an artifact is on this machine's disk.",
          "export FREEZEFRAME_CONFIG=" + ShellQuoting.quoteWord(result.clientConfig()));
    }
  }

  @Command(name = "stop", description = "Stop every node and task. The data is kept.")
  static final class Stop extends CliCommand {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory of 'local start'.")
    Path directory = Path.of("");

    @Override
    protected ExitCode executeCommand(CommandContext context)
        throws IOException, InterruptedException {
      LocalCluster cluster = new LocalCluster(directory);
      if (!Files.exists(cluster.getClientConfigFile())) {
        throw CommandException.forInvalidInput(directory + " holds no cluster");
      }
      List<String> stoppedIds = cluster.stopCluster();
      context
          .output()
          .printResult(
              Map.of("stopped", stoppedIds),
              () -> List.of("Stopped " + stoppedIds.size() + " nodes."));
      return ExitCode.SUCCESS;
    }
  }
}
