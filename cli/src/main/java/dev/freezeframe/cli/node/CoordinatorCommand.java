package dev.freezeframe.cli.node;

import dev.freezeframe.coordinator.node.CoordinatorNode;
import dev.freezeframe.transport.config.CoordinatorConfig;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The {@code coordinator} command. */
@Command(description = "Run a coordinator replica from a directory that 'init' created.")
public final class CoordinatorCommand extends NodeCommand {
  @Override
  Runnable startNode(NodeDirectory directory) throws IOException {
    CoordinatorConfig config = parseInput(NodeProperties.load(directory)::toCoordinatorConfig);
    NodeCredentials credentials =
        loadCredentials(directory, config.getEndpoint().getNodeAddress().identity());
    Transport transport = NettyTransport.create(credentials);

    transport.listen(config.getBindAddress());
    return CoordinatorNode.start(directory, config, credentials, transport)::close;
  }
}
