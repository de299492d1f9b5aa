package dev.freezeframe.transport.join;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.WorkerJoinRequest;
import dev.freezeframe.protocol.WorkerJoinResponse;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.KeyPairs;
import dev.freezeframe.transport.tls.NodeCredentials;
import dev.freezeframe.transport.tls.PemFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Generates a worker's key and has a coordinator sign it. */
public final class JoinClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinClient.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** What a worker needs in order to be a member of the cluster. */
  public record Membership(NodeCredentials credentials, NodeProperties clusterProperties) {}

  private JoinClient() {}

  /** Tries {@code coordinators} in turn while they are unreachable, for up to {@code timeout}. */
  public static Membership joinCluster(
      JoinToken token, List<InetSocketAddress> coordinators, String workerId, Duration timeout)
      throws IOException, InterruptedException {
    KeyPair keyPair = KeyPairs.generateKeyPair();
    WorkerJoinRequest request =
        WorkerJoinRequest.newBuilder()
            .setWorker(workerId)
            .setPublicKey(ByteString.copyFrom(keyPair.getPublic().getEncoded()))
            .build();
    try (Transport transport = NettyTransport.create(token.credentials())) {
      WorkerJoinResponse response =
          callAnyCoordinator(transport.getRpcClient(), coordinators, request, timeout);
      return new Membership(
          new NodeCredentials(
              keyPair.getPrivate(),
              PemFiles.parseCertificate(response.getCertificate().toByteArray()),
              token.credentials().authorityCertificate()),
          new NodeProperties(response.getClusterPropertiesMap()));
    } catch (CertificateException e) {
      throw new IOException("the coordinator returned an invalid certificate", e);
    }
  }

  private static WorkerJoinResponse callAnyCoordinator(
      RpcClient client,
      List<InetSocketAddress> coordinators,
      WorkerJoinRequest request,
      Duration timeout)
      throws RpcException, InterruptedException {
    long startNanos = System.nanoTime();
    for (int attempt = 0; ; attempt++) {
      InetSocketAddress coordinator = coordinators.get(attempt % coordinators.size());
      var address =
          new NodeAddress(
              NodeIdentity.ANY_COORDINATOR, coordinator.getHostString(), coordinator.getPort());
      try {
        return client.call(address, JoinService.METHOD, request, timeout);
      } catch (RpcException e) {
        if (isCausedByCertificate(e)) {
          throw new RpcException(
              RpcErrorCode.PERMISSION_DENIED,
              "the join token is not for the cluster at " + address.host() + ":" + address.port(),
              e);
        }
        // A starting replica listens before it has registered its methods.
        boolean retryable =
            e.getCode() == RpcErrorCode.UNAVAILABLE || e.getCode() == RpcErrorCode.UNKNOWN_METHOD;
        if (!retryable || System.nanoTime() - startNanos > timeout.toNanos()) {
          throw e;
        }
        LOGGER.atInfo().addKeyValue("cause", e.getMessage()).log("cannot join yet, retrying");
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private static boolean isCausedByCertificate(Throwable failure) {
    return failure instanceof CertificateException
        || (failure.getCause() != null && isCausedByCertificate(failure.getCause()));
  }
}
