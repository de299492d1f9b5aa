package dev.freezeframe.transport.rpc;

import com.google.protobuf.MessageLite;
import dev.freezeframe.transport.NodeIdentity;
import java.io.IOException;

/** Serves calls and streams, each on its own virtual thread. */
public interface RpcServer {
  <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, CallHandler<Q, R> handler);

  <Q extends MessageLite> void registerStream(StreamMethod<Q> method, StreamHandler<Q> handler);

  /** Answers a call, or throws {@link RpcException} to refuse it. */
  @FunctionalInterface
  interface CallHandler<Q, R> {
    R handleCall(NodeIdentity peer, Q request) throws IOException, InterruptedException;
  }

  /**
   * Serves a stream. Returning ends the output and closes the stream. An exception reaches the
   * caller after the bytes that were written before it.
   */
  @FunctionalInterface
  interface StreamHandler<Q> {
    void handleStream(NodeIdentity peer, Q request, RpcStream stream)
        throws IOException, InterruptedException;
  }
}
