package dev.freezeframe.transport.rpc;

import com.google.protobuf.MessageLite;
import dev.freezeframe.transport.NodeAddress;
import java.time.Duration;

/** Calls other nodes. Methods block, so they must not run on an event loop. Nothing is retried. */
public interface RpcClient {
  /** Calls {@code method}. {@code timeout} includes connecting. */
  <Q extends MessageLite, R extends MessageLite> R call(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException;

  /**
   * Opens a stream without waiting for the handler, whose refusal fails a later read or write.
   *
   * @param idleTimeout limits connecting, and each wait of a read or write at either end
   */
  <Q extends MessageLite> RpcStream openStream(
      NodeAddress address, StreamMethod<Q> method, Q request, Duration idleTimeout)
      throws RpcException;

  /**
   * Returns a client whose connections are separate for each {@code connectionIndex}, since
   * networks often limit the rate of one connection. Index 0 is this client.
   */
  default RpcClient getParallelClient(int connectionIndex) {
    return this;
  }
}
