package dev.freezeframe.coordinator.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Routes SOFAJRaft's requests through a {@link ReplicaRpcClient}. Loaded as a service provider. */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {
    // RaftMethod lists the only message types that are parsed.
  }

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new ClientAdapter();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("ReplicaRpcServer serves the requests for " + endpoint);
  }

  private static final class ClientAdapter implements RpcClient {
    private @Nullable RaftNodeOptions options;

    @Override
    public boolean init(RpcOptions rpcOptions) {
      options = (RaftNodeOptions) rpcOptions;
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      // Connections reopen by themselves. Meanwhile requests fail at once and are retried.
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return checkConnection(endpoint);
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMs) {
      throw new UnsupportedOperationException("only used to ping after checkConnection fails");
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMs)
        throws RemotingException {
      RaftNodeOptions nodeOptions = requireNonNull(options);
      if (request instanceof RequestVoteRequest vote
          && !nodeOptions.getVoteFilter().allowsCandidate(vote)) {
        throw new RemotingException("this replica has not caught up since it started");
      }
      // The operation may hold the node's lock, so the leader can neither serve nor step down.
      if (request instanceof AppendEntriesRequest && nodeOptions.getStorage().isStalled()) {
        throw new RemotingException("a log read or vote write of this replica is stalled");
      }
      var _ =
          nodeOptions
              .getClient()
              .sendRequest(
                  PeerIds.decodeEndpoint(endpoint.toString()), (Message) request, timeoutMs)
              .whenCompleteAsync(callback::complete, callback.executor());
    }
  }
}
