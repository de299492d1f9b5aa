package dev.freezeframe.transport.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.TestCluster;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinTest {
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          "test",
          List.of(new CoordinatorEndpoint("coordinator-1", "localhost", 1, 2)),
          ClusterTimeouts.DEFAULT);

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final JoinToken token = JoinToken.issueToken(cluster.getAuthority());
  private InetSocketAddress coordinatorAddress;

  @BeforeEach
  void startCoordinator() throws IOException {
    Transport coordinator = cluster.createTransport(NodeIdentity.ofCoordinator("coordinator-1"));
    new JoinService(cluster.getAuthority(), CONFIG, token.getId(), "worker-1"::equals)
        .registerMethods(coordinator.getRpcServer());
    NodeAddress address = TestCluster.listenOnPort(coordinator, 0);
    coordinatorAddress = InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  @Test
  void issuesWorkerCredentialsForASavedToken(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("join-token");
    token.save(file);

    JoinClient.Membership membership = joinCluster(JoinToken.load(file), "worker-9");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(membership.credentials().getIdentity()).isEqualTo(NodeIdentity.ofWorker("worker-9"));
    assertThat(membership.clusterProperties()).isEqualTo(NodeProperties.ofCluster(CONFIG));
    membership
        .credentials()
        .certificate()
        .verify(cluster.getAuthority().getCertificate().getPublicKey());
  }

  @Test
  void certifiesNoHostNameForAWorker() throws Exception {
    assertThat(
            joinCluster(token, "localhost")
                .credentials()
                .certificate()
                .getSubjectAlternativeNames())
        .containsExactly(List.of(2, "node.freezeframe.invalid"));
  }

  @Test
  void refusesWorkerIdThatContainsARole() {
    assertThatThrownBy(() -> joinCluster(token, "w,OU=COORDINATOR"))
        .hasMessageContaining("must be 1 to 64 letters");
  }

  @Test
  void refusesIdOfALiveWorker() {
    assertThatThrownBy(() -> joinCluster(token, "worker-1"))
        .hasMessageContaining("belongs to a live worker");
  }

  @Test
  void refusesReplacedToken() {
    assertThatThrownBy(() -> joinCluster(JoinToken.issueToken(cluster.getAuthority()), "worker-9"))
        .hasMessageContaining("is revoked");
  }

  @Test
  void refusesTokenOfAnotherCluster() {
    assertThatThrownBy(
            () ->
                joinCluster(JoinToken.issueToken(CertificateAuthority.create("other")), "worker-9"))
        .hasMessageContaining("the join token is not for the cluster");
  }

  private JoinClient.Membership joinCluster(JoinToken joinToken, String workerId) throws Exception {
    return JoinClient.joinCluster(
        joinToken, List.of(coordinatorAddress), workerId, Duration.ofSeconds(30));
  }
}
