package dev.freezeframe.transport.netty;

import dev.freezeframe.protocol.ConnectionRequest;
import dev.freezeframe.protocol.ConnectionResponse;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.rpc.Transport;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ProtocolException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Requests a service, and opens the connection if the expected node accepts the request. */
final class OutboundHandshake extends SimpleChannelInboundHandler<byte[]> {
  private final FrameService service;
  private final NettyConnection connection;

  OutboundHandshake(FrameService service, NettyConnection connection) {
    this.service = service;
    this.connection = connection;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ConnectionRequest request =
        ConnectionRequest.newBuilder()
            .setProtocolVersion(Transport.PROTOCOL_VERSION)
            .setService(service.name())
            .build();
    FrameWriter.writeMessage(context.channel(), request)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.closeWithFailure(result.cause());
              }
            });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] frame) throws IOException {
    NodeIdentity expected = connection.getPeer();
    NodeIdentity actual = TlsContexts.getPeerIdentity(context.channel());
    if (!actual.matches(expected)) {
      throw new SSLPeerUnverifiedException(
          "expected %s %s but reached %s %s"
              .formatted(expected.role(), expected.nodeId(), actual.role(), actual.nodeId()));
    }
    ConnectionResponse response = ConnectionResponse.parseFrom(frame);
    if (response.hasRefusal()) {
      throw new ProtocolException(
          actual.nodeId() + " refused the connection: " + response.getRefusal());
    }
    context.pipeline().remove(this);
    connection.open();
  }
}
