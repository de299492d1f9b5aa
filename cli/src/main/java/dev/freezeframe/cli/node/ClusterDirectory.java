package dev.freezeframe.cli.node;

import dev.freezeframe.api.cluster.Tokens;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.coordinator.node.CoordinatorNode;
import dev.freezeframe.files.ConfigFiles;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorConfig;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.join.JoinToken;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.PemFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** The files that create a cluster: a directory per replica, the join token and client.json. */
record ClusterDirectory(Path root) {
  private static final Set<Integer> REPLICA_COUNTS = Set.of(1, 3, 5);

  ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  Path getClientConfigFile() {
    return root.resolve("client.json");
  }

  Path getJoinTokenFile() {
    return root.resolve("join-token");
  }

  NodeDirectory getNodeDirectory(String nodeId) {
    return new NodeDirectory(root.resolve(nodeId));
  }

  /** Tests for the file that is written last, so that an interrupted initialization is repeated. */
  boolean isInitialized() {
    return Files.exists(getClientConfigFile());
  }

  /**
   * Creates a cluster whose replicas serve HTTPS on the port after their node port.
   *
   * @param overrides further entries for each replica's {@code node.properties}
   */
  ClusterConfig initializeCluster(
      List<InetSocketAddress> nodeAddresses, Map<String, String> overrides) throws IOException {
    ClusterConfig cluster =
        new ClusterConfig(
            UUID.randomUUID().toString(), createEndpoints(nodeAddresses), ClusterTimeouts.DEFAULT);
    if (isInitialized()
        || cluster.coordinators().stream()
            .anyMatch(replica -> NodeLock.hasLockFile(getNodeDirectory(replica.id())))) {
      throw CommandException.forInvalidInput(root + " already holds a cluster");
    }
    CertificateAuthority authority = CertificateAuthority.create(cluster.clusterId());
    JoinToken joinToken = JoinToken.issueToken(authority);
    String adminToken = Tokens.generateToken();
    NodeProperties properties =
        NodeProperties.ofCluster(cluster)
            .withEntries(Map.of(NodeProperties.ADMIN_TOKEN_SHA256, Tokens.hashToken(adminToken)))
            .withEntries(Map.of(NodeProperties.JOIN_TOKEN_ID, joinToken.getId()))
            .withEntries(overrides);
    for (CoordinatorEndpoint endpoint : cluster.coordinators()) {
      initializeReplica(
          endpoint, properties.withEntries(Map.of(NodeProperties.ID, endpoint.id())), authority);
    }
    joinToken.save(getJoinTokenFile());
    Path certificateFile = root.resolve("ca.pem");
    PemFiles.writeCertificate(certificateFile, authority.getCertificate());
    var urls = cluster.coordinators().stream().map(CoordinatorEndpoint::getHttpsUri).toList();
    ConfigFiles.writePrivateFile(
        getClientConfigFile(), new ClientConfig(urls, adminToken, certificateFile).toJson());
    return cluster;
  }

  private void initializeReplica(
      CoordinatorEndpoint endpoint, NodeProperties properties, CertificateAuthority authority)
      throws IOException {
    NodeDirectory directory = getNodeDirectory(endpoint.id());
    CoordinatorNode.initializeStorage(
        directory, writeReplicaFiles(directory, properties, authority));
  }

  /** Writes a replica's keys and configuration, and no data. */
  static CoordinatorConfig writeReplicaFiles(
      NodeDirectory directory, NodeProperties properties, CertificateAuthority authority)
      throws IOException {
    CoordinatorConfig config = NodeCommand.parseInput(properties::toCoordinatorConfig);
    CoordinatorEndpoint endpoint = config.getEndpoint();
    List<String> hosts = Stream.of(endpoint.host(), "localhost", "127.0.0.1").distinct().toList();
    authority.save(directory);
    authority.issueCredentials(NodeIdentity.ofCoordinator(endpoint.id()), hosts).save(directory);
    properties.save(directory);
    return config;
  }

  private static List<CoordinatorEndpoint> createEndpoints(List<InetSocketAddress> addresses) {
    if (!REPLICA_COUNTS.contains(addresses.size())) {
      throw CommandException.forInvalidInput(
          "a cluster has 1, 3 or 5 coordinators, not " + addresses.size());
    }
    List<CoordinatorEndpoint> endpoints = new ArrayList<>();
    for (InetSocketAddress address : addresses) {
      String host = address.getHostString();
      int port = address.getPort();
      if (host.contains("_")) {
        throw CommandException.forInvalidInput(
            "host '" + host + "' has an underscore, which an HTTPS URL does not allow");
      }
      if (endpoints.stream()
          .anyMatch(other -> other.host().equals(host) && Math.abs(other.nodePort() - port) < 2)) {
        throw CommandException.forInvalidInput(
            "ports %d and %d of %s overlap those of another coordinator"
                .formatted(port, port + 1, host));
      }
      endpoints.add(
          new CoordinatorEndpoint("coordinator-" + (endpoints.size() + 1), host, port, port + 1));
    }
    return endpoints;
  }
}
