package dev.freezeframe.transport;

import dev.freezeframe.protocol.WorkerAddress;

/** Where a node listens, and the identity that it must prove to whoever connects. */
public record NodeAddress(NodeIdentity identity, String host, int port) {
  public static NodeAddress of(WorkerAddress address) {
    return new NodeAddress(
        NodeIdentity.ofWorker(address.getWorker()), address.getHost(), address.getPort());
  }

  @Override
  public String toString() {
    return identity.nodeId() + " at " + host + ":" + port;
  }
}
