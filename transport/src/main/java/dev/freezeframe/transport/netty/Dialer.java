package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.EOFException;
import java.net.InetAddress;
import java.net.UnknownHostException;

/** Opens connections to one service of one node, all on the same event loop. */
record Dialer(EventLoop eventLoop, TlsContexts tls, NodeAddress address, FrameService service) {
  private static final int CONNECT_TIMEOUT_MS = 5_000;

  /** Makes one attempt to connect. */
  NettyConnection connect(FrameHandler handler) {
    NettyConnection connection = createConnection(handler);
    Future<Channel> socket = openSocket(CONNECT_TIMEOUT_MS);
    socket.addListener(
        _ -> {
          if (socket.isSuccess()) {
            startHandshake(socket.getNow(), connection);
          } else {
            connection.closeWithFailure(socket.cause());
          }
        });
    return connection;
  }

  NettyConnection createConnection(FrameHandler handler) {
    return new NettyConnection(eventLoop, address.identity(), handler);
  }

  /** Establishes a TCP connection. Listeners of the result run on the event loop. */
  Future<Channel> openSocket(int timeoutMs) {
    Promise<Channel> socket = eventLoop.newPromise();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      connectSocket(literal, timeoutMs, socket);
    } else {
      // Name resolution blocks.
      Thread.startVirtualThread(
          () -> {
            try {
              connectSocket(InetAddress.getAllByName(address.host())[0], timeoutMs, socket);
            } catch (UnknownHostException e) {
              socket.tryFailure(e);
            }
          });
    }
    return socket;
  }

  void startHandshake(Channel channel, NettyConnection connection) {
    if (!channel.isActive()) {
      connection.closeWithFailure(new EOFException("connection closed before its handshake"));
      return;
    }
    try {
      channel.pipeline().addLast("connection", connection);
      SocketOptions.configureOutbound(channel, service.trafficClass());
      channel
          .writeAndFlush(TrafficClassPreamble.encodePreamble(service.trafficClass()))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      channel
          .pipeline()
          .addBefore("connection", "tls", tls.createClientHandler(channel, service.trafficClass()))
          .addBefore("connection", "decoder", new FrameDecoder())
          .addBefore("connection", "handshake", new OutboundHandshake(service, connection));
    } catch (RuntimeException e) {
      connection.closeWithFailure(e);
    }
  }

  private void connectSocket(InetAddress host, int timeoutMs, Promise<Channel> socket) {
    ChannelFuture attempt =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(EpollSocketChannel::new)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(host, address.port());
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            socket.trySuccess(attempt.channel());
          } else {
            socket.tryFailure(attempt.cause());
          }
        });
  }
}
