package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code init} command. */
@Command(description = "Create the keys and configuration of a new cluster.")
public final class InitCommand extends CliCommand {
  record Replica(String id, String host, String directory) {}

  record Result(List<Replica> coordinators, String joinTokenFile, String clientConfig) {}

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to write the files.")
  Path root = Path.of("");

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST[:PORT]",
      split = ",",
      converter = CoordinatorAddressConverter.class,
      description =
          "The address of each replica. Nodes use PORT (default: 7400), HTTPS the next port.")
  List<InetSocketAddress> addresses = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "An entry of each replica's node.properties. Repeatable.")
  Map<String, String> overrides = new HashMap<>();

  @Override
  protected ExitCode executeCommand(CommandContext context) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    List<Replica> replicas =
        directory.initializeCluster(addresses, overrides).coordinators().stream()
            .map(
                replica ->
                    new Replica(
                        replica.id(),
                        replica.host(),
                        directory.getNodeDirectory(replica.id()).root().toString()))
            .toList();
    Result result =
        new Result(
            replicas,
            directory.getJoinTokenFile().toString(),
            directory.getClientConfigFile().toString());
    context.output().printResult(result, () -> formatResult(result));
    return ExitCode.SUCCESS;
  }

  private static List<String> formatResult(Result result) {
    List<String> lines = new ArrayList<>();
    for (Replica replica : result.coordinators()) {
      lines.add(
          "Move %s to %s and run 'freezeframe coordinator' on it."
              .formatted(replica.directory(), replica.host()));
    }
    lines.add("Workers join with the token in " + result.joinTokenFile() + ".");
    lines.add("The client configuration of the user admin is " + result.clientConfig() + ".");
    return lines;
  }
}
