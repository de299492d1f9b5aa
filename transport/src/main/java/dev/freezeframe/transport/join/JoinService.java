package dev.freezeframe.transport.join;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.WorkerJoinRequest;
import dev.freezeframe.protocol.WorkerJoinResponse;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.KeyPairs;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs the keys of joining workers. Any replica answers, while the cluster has a leader. */
public final class JoinService {
  static final RpcMethod<WorkerJoinRequest, WorkerJoinResponse> METHOD =
      RpcMethod.of(
          "join", WorkerJoinRequest.parser(), WorkerJoinResponse.parser(), NodeRole.JOIN_TOKEN);

  private static final Logger LOGGER = LoggerFactory.getLogger(JoinService.class);

  /** Knows which workers are registered and not fenced. */
  @FunctionalInterface
  public interface WorkerRegistry {
    /** Throws {@link RpcErrorCode#UNAVAILABLE} if that cannot be determined now. */
    boolean isLive(String workerId) throws RpcException, InterruptedException;
  }

  private final CertificateAuthority authority;
  private final ClusterConfig cluster;
  private final String acceptedTokenId;
  private final WorkerRegistry workers;

  public JoinService(
      CertificateAuthority authority,
      ClusterConfig cluster,
      String acceptedTokenId,
      WorkerRegistry workers) {
    this.authority = authority;
    this.cluster = cluster;
    this.acceptedTokenId = acceptedTokenId;
    this.workers = workers;
  }

  public void registerMethods(RpcServer server) {
    server.registerMethod(METHOD, this::admitWorker);
  }

  private WorkerJoinResponse admitWorker(NodeIdentity token, WorkerJoinRequest request)
      throws RpcException, InterruptedException {
    if (!token.nodeId().equals(acceptedTokenId)) {
      throw new RpcException(
          RpcErrorCode.PERMISSION_DENIED, "join token " + token.nodeId() + " is revoked");
    }
    if (workers.isLive(request.getWorker())) {
      throw new RpcException(
          RpcErrorCode.FAILED_PRECONDITION,
          "the ID '"
              + request.getWorker()
              + "' belongs to a live worker: choose another --id, or stop that worker and wait until it is fenced");
    }
    try {
      X509Certificate certificate =
          authority.issueCertificate(
              NodeIdentity.ofWorker(request.getWorker()),
              KeyPairs.parsePublicKey(request.getPublicKey().toByteArray()),
              List.of());
      LOGGER.atInfo().addKeyValue("worker", request.getWorker()).log("issued worker certificate");
      return WorkerJoinResponse.newBuilder()
          .setCertificate(ByteString.copyFrom(certificate.getEncoded()))
          .putAllClusterProperties(NodeProperties.ofCluster(cluster).entries())
          .build();
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new RpcException(RpcErrorCode.INVALID_ARGUMENT, "cannot join: " + e.getMessage(), e);
    }
  }
}
