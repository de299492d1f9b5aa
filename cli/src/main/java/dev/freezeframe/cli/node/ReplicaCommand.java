package dev.freezeframe.cli.node;

import dev.freezeframe.api.cluster.ForcedStart;
import dev.freezeframe.api.cluster.ReplicaAddress;
import dev.freezeframe.api.cluster.ReplicaEndpoints;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ReplicaClient;
import dev.freezeframe.files.ConfigFiles;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code replica} commands. */
@Command(
    description = "Replace a coordinator replica, or end its start-up wait.",
    mixinStandardHelpOptions = true,
    subcommands = {
      ReplicaCommand.Prepare.class,
      ReplicaCommand.Replace.class,
      ReplicaCommand.ForceStart.class
    })
public final class ReplicaCommand {
  static final class NewReplicaOptions {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "The new replica's node ID, which no replica has had before.")
    String id = "";

    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST[:PORT]",
        converter = CoordinatorAddressConverter.class,
        description = "Its address. Nodes use PORT (default: 7400), HTTPS the next port.")
    InetSocketAddress address = new InetSocketAddress(0);

    CoordinatorEndpoint getEndpoint() {
      return new CoordinatorEndpoint(
          id, address.getHostString(), address.getPort(), address.getPort() + 1);
    }
  }

  @Command(
      name = "prepare",
      description = "Create the keys and configuration of a replacement replica.")
  static final class Prepare extends CliCommand {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory of any existing replica.")
    Path sourceRoot = Path.of("");

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory to create.")
    Path root = Path.of("");

    @Mixin NewReplicaOptions replacement = new NewReplicaOptions();

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "An entry of its node.properties. Other entries are copied, except bind-*.")
    Map<String, String> overrides = new HashMap<>();

    @Override
    protected ExitCode executeCommand(CommandContext context) throws IOException {
      var source = new NodeDirectory(sourceRoot);
      var target = new NodeDirectory(root);
      if (Files.exists(target.getConfigFile())) {
        throw CommandException.forInvalidInput(target.root() + " already holds a node");
      }
      NodeProperties properties = createProperties(NodeProperties.load(source));
      ClusterDirectory.writeReplicaFiles(target, properties, CertificateAuthority.load(source));
      context
          .output()
          .printResult(
              Map.of("directory", target.root().toString()),
              () ->
                  List.of(
                      "Move %s to %s and run 'freezeframe coordinator' on it."
                          .formatted(target.root(), replacement.getEndpoint().host()),
                      "Then run 'freezeframe replica replace' with the same --id and --address."));
      return ExitCode.SUCCESS;
    }

    private NodeProperties createProperties(NodeProperties source) {
      List<CoordinatorEndpoint> endpoints =
          new ArrayList<>(
              NodeCommand.parseInput(source::toCoordinatorConfig).cluster().coordinators());
      CoordinatorEndpoint endpoint = replacement.getEndpoint();
      if (endpoints.stream().anyMatch(other -> other.id().equals(endpoint.id()))) {
        throw CommandException.forInvalidInput("--id " + endpoint.id() + " is already in use");
      }
      endpoints.add(endpoint);
      NodeIdentity identity =
          NodeCommand.parseInput(() -> NodeIdentity.ofCoordinator(endpoint.id()));
      return source
          .withoutPrefix("bind-")
          .withCoordinators(endpoints)
          .withEntries(Map.of(NodeProperties.ID, identity.nodeId()))
          .withEntries(overrides);
    }
  }

  @Command(
      name = "replace",
      description =
          "Swap a running replacement for a replica, and update the client configuration's endpoints.")
  static final class Replace extends CliCommand {
    @Parameters(paramLabel = "REPLICA", description = "The node ID of the replica to remove.")
    String removedId = "";

    @Mixin NewReplicaOptions replacement = new NewReplicaOptions();

    @Override
    protected ExitCode executeCommand(CommandContext context) throws IOException {
      ClientConfig config = context.loadClientConfig();
      CoordinatorEndpoint endpoint = replacement.getEndpoint();
      var address =
          new ReplicaAddress(
              endpoint.id(), endpoint.host(), endpoint.nodePort(), endpoint.httpsPort());
      ReplicaEndpoints result = new ReplicaClient(config).replaceReplica(removedId, address);
      context.output().printProgress(endpoint.id() + " has replaced " + removedId + ".");
      ConfigFiles.writePrivateFile(
          context.configFile().orElseThrow(),
          config.withEndpoints(result.endpoints().stream().map(URI::create).toList()).toJson());
      context
          .output()
          .printResult(
              result,
              () -> List.of("The endpoints are now " + String.join(", ", result.endpoints())));
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "force-start",
      description = {
        "Let a starting replica vote although too few others have answered it.",
        "Acknowledged commands and results can be lost if its disk is empty or restored."
      })
  static final class ForceStart extends CliCommand {
    @Parameters(paramLabel = "REPLICA", description = "The node ID of the waiting replica.")
    String id = "";

    @Override
    protected ExitCode executeCommand(CommandContext context) throws IOException {
      ForcedStart result = new ReplicaClient(context.loadClientConfig()).forceStart(id);
      context
          .output()
          .printResult(
              result,
              () ->
                  List.of(
                      result.wasWaiting()
                          ? "Overrode the start-up wait of " + id + "."
                          : id + " was not waiting."));
      return ExitCode.SUCCESS;
    }
  }
}
