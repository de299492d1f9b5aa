package dev.freezeframe.transport.config;

import java.net.InetSocketAddress;
import java.util.OptionalInt;

/**
 * The configuration of one coordinator replica. Its advertised addresses are in {@code cluster}.
 *
 * @param adminTokenSha256 the SHA-256, in lowercase hex, of the token of the user {@code admin}
 * @param joinTokenId the ID of the join token that this replica accepts
 * @param relayGroupSize overrides how many workers share one relay
 * @param minRelayedWorkerCount overrides the number of workers from which a run uses relays
 */
public record CoordinatorConfig(
    ClusterConfig cluster,
    String id,
    String bindHost,
    int bindNodePort,
    int bindHttpsPort,
    String adminTokenSha256,
    String joinTokenId,
    OptionalInt relayGroupSize,
    OptionalInt minRelayedWorkerCount,
    RetentionConfig retention) {
  public CoordinatorEndpoint getEndpoint() {
    return cluster.getCoordinator(id);
  }

  public InetSocketAddress getBindAddress() {
    return new InetSocketAddress(bindHost, bindNodePort);
  }
}
