package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Encodes a replica's addresses in its peer ID, as {@code ID@HOST@HTTPS_PORT:NODE_PORT}, so the
 * Raft configuration tells every replica where a replacement listens.
 */
final class PeerIds {
  private PeerIds() {}

  static PeerId encodeEndpoint(CoordinatorEndpoint endpoint) {
    // SOFAJRaft splits peer IDs and snapshot URIs at every colon, including those of IPv6.
    String host = endpoint.host().replace(':', '~');
    return new PeerId(endpoint.id() + "@" + host + "@" + endpoint.httpsPort(), endpoint.nodePort());
  }

  static CoordinatorEndpoint decodeEndpoint(String peerId) {
    String[] fields = peerId.split("[@:]", -1);
    return new CoordinatorEndpoint(
        fields[0],
        fields[1].replace('~', ':'),
        Integer.parseInt(fields[3]),
        Integer.parseInt(fields[2]));
  }

  static List<String> decodeNodeIds(List<String> peerIds) {
    return peerIds.stream().map(peerId -> decodeEndpoint(peerId).id()).toList();
  }

  static Optional<CoordinatorEndpoint> findEndpoint(
      List<CoordinatorEndpoint> endpoints, String id) {
    return endpoints.stream().filter(endpoint -> endpoint.id().equals(id)).findFirst();
  }

  /** Returns the members of the newer configuration in {@code status}. */
  static List<CoordinatorEndpoint> decodeMembers(ReplicaStatus status) {
    return status.getMembersList().stream().map(PeerIds::decodeEndpoint).toList();
  }

  /** Returns the members of both configurations in {@code status}. */
  static List<CoordinatorEndpoint> decodeAllMembers(ReplicaStatus status) {
    return Stream.concat(status.getMembersList().stream(), status.getOldMembersList().stream())
        .distinct()
        .map(PeerIds::decodeEndpoint)
        .toList();
  }
}
