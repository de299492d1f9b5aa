package dev.freezeframe.transport.netty;

import dev.freezeframe.protocol.ConnectionRequest;
import dev.freezeframe.protocol.ConnectionResponse;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.rpc.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the first frame of an accepted channel and hands the channel to the service it names. */
final class InboundHandshake extends SimpleChannelInboundHandler<byte[]> {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundHandshake.class);

  /** A service that this node offers. */
  record Registration(FrameService service, Function<NodeIdentity, FrameHandler> handlerFactory) {}

  private final Map<String, Registration> services;

  /** If present, the reason for which the channel is refused whatever it requests. */
  private final Optional<String> refusal;

  InboundHandshake(Map<String, Registration> services) {
    this(services, Optional.empty());
  }

  InboundHandshake(Map<String, Registration> services, Optional<String> refusal) {
    this.refusal = refusal;
    this.services = services;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] frame) throws IOException {
    Channel channel = context.channel();
    NodeIdentity peer = TlsContexts.getPeerIdentity(channel);
    Registration registration;
    try {
      registration = selectService(ConnectionRequest.parseFrom(frame), peer);
    } catch (ProtocolException e) {
      FrameWriter.writeMessage(
              channel,
              ConnectionResponse.newBuilder().setRefusal(String.valueOf(e.getMessage())).build())
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    FrameWriter.writeMessage(channel, ConnectionResponse.getDefaultInstance())
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    var connection =
        new NettyConnection(channel.eventLoop(), peer, registration.handlerFactory().apply(peer));
    channel.pipeline().addLast(connection).remove(this);
    connection.open();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER
        .atInfo()
        .addKeyValue("address", context.channel().remoteAddress())
        .addKeyValue("cause", cause.getMessage())
        .log("inbound handshake failed");
    var _ = context.close();
  }

  Registration selectService(ConnectionRequest request, NodeIdentity peer)
      throws ProtocolException {
    if (refusal.isPresent()) {
      LOGGER
          .atWarn()
          .addKeyValue("peer", peer.nodeId())
          .log("connection refused: {}", refusal.get());
      throw new ProtocolException(refusal.get());
    }
    if (request.getProtocolVersion() != Transport.PROTOCOL_VERSION) {
      throw new ProtocolException(
          "wire protocol version %d is not supported, expected %d"
              .formatted(request.getProtocolVersion(), Transport.PROTOCOL_VERSION));
    }
    Registration registration = services.get(request.getService());
    if (registration == null) {
      throw new ProtocolException("service '" + request.getService() + "' is not registered");
    }
    if (!registration.service().allowedRoles().contains(peer.role())) {
      throw new ProtocolException(
          "role %s may not use service '%s'".formatted(peer.role(), request.getService()));
    }
    return registration;
  }
}
