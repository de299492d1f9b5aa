package dev.freezeframe.transport.config;

import dev.freezeframe.protocol.CoordinatorAddress;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import java.net.URI;

/** The advertised addresses of one coordinator replica. */
public record CoordinatorEndpoint(String id, String host, int nodePort, int httpsPort) {
  public static CoordinatorEndpoint of(CoordinatorAddress address) {
    return new CoordinatorEndpoint(
        address.getId(), address.getHost(), address.getNodePort(), address.getHttpsPort());
  }

  public CoordinatorAddress toMessage() {
    return CoordinatorAddress.newBuilder()
        .setId(id)
        .setHost(host)
        .setNodePort(nodePort)
        .setHttpsPort(httpsPort)
        .build();
  }

  public NodeAddress getNodeAddress() {
    return new NodeAddress(NodeIdentity.ofCoordinator(id), host, nodePort);
  }

  /** Returns the base URL of the HTTP API, without a trailing slash. */
  public URI getHttpsUri() {
    return URI.create(
        "https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpsPort);
  }
}
