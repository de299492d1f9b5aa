package dev.freezeframe.cli.cluster;

import dev.freezeframe.api.cluster.NodeList;
import dev.freezeframe.cli.command.ClientCommand;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;

/** {@code freezeframe nodes}. */
@Command(description = "List the coordinators and workers.")
public final class NodesCommand extends ClientCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    NodeList nodes = client.listNodes();
    output.printResult(nodes, () -> Tables.formatNodes(nodes));
    return ExitCode.SUCCESS;
  }
}
