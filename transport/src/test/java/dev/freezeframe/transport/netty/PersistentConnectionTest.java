package dev.freezeframe.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TestCluster;
import dev.freezeframe.transport.TrafficClass;
import dev.freezeframe.transport.rpc.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Loses packets on loopback without privileges: a socket drops those below its minimum TTL. */
@Timeout(60)
class PersistentConnectionTest {
  private static final FrameService CONTROL =
      FrameService.of("control", TrafficClass.CONTROL, NodeRole.WORKER);
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
  private static final int MAX_TTL = 255;

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final RecordingHandler serverEvents = new RecordingHandler();
  private final RecordingHandler clientEvents = new RecordingHandler();
  private final BlockingQueue<Channel> acceptedSockets = new LinkedBlockingQueue<>();
  private EventLoop eventLoop;
  private Channel listener;
  private Channel firstSocket;
  private NettyConnection connection;

  @BeforeEach
  void sendFrameThatIsLost() throws Exception {
    Transport client = cluster.createTransport(NodeIdentity.ofWorker("client"));
    eventLoop = (EventLoop) client.getControlExecutor();
    client.connectPersistently(startServer(), CONTROL, clientEvents);
    connection = (NettyConnection) clientEvents.opened.take();
    firstSocket = acceptedSockets.take();
    Thread.sleep(Duration.ofNanos(PersistentConnection.SILENCE_THRESHOLD_NANOS));

    firstSocket.config().setOption(IP_MINTTL, MAX_TTL);
    connection.send(new byte[] {1});
    await()
        .pollInterval(Duration.ofMillis(10))
        .until(() -> eventLoop.submit(connection::isRetransmitting).get());
  }

  @Test
  void keepsConnectionIfTheFirstAttemptSucceeds() throws Exception {
    connection.send(new byte[] {2});

    acceptedSockets.take().closeFuture().sync();
    firstSocket.config().setOption(IP_MINTTL, 0);

    assertThat(serverEvents.frames.take()).containsExactly(1);
    assertThat(serverEvents.frames.take()).containsExactly(2);
    assertThat(clientEvents.closed).isEmpty();
  }

  @Test
  void replacesConnectionIfALaterAttemptOvertakesTheFirst() throws Exception {
    listener.config().setOption(IP_MINTTL, MAX_TTL);
    connection.send(new byte[] {2});
    // The first attempt sends its SYN within a few tasks, and the second after at least 100 ms.
    for (int index = 0; index < 10; index++) {
      eventLoop.submit(() -> {}).sync();
    }

    listener.config().setOption(IP_MINTTL, 0);

    assertThat(clientEvents.closed.take()).hasMessage("connection replaced after packet loss");
    clientEvents.opened.take().send(new byte[] {3});
    assertThat(serverEvents.frames.take()).containsExactly(3);
  }

  /** Serves {@link #CONTROL} as a transport does, but exposes the sockets. */
  private NodeAddress startServer() throws Exception {
    NodeIdentity identity = NodeIdentity.ofCoordinator("server");
    var tls = new TlsContexts(cluster.getAuthority().issueCredentials(identity, List.of()));
    InetAddress host = InetAddress.getLoopbackAddress();
    listener =
        new ServerBootstrap()
            .group(eventLoop)
            .channelFactory(EpollServerSocketChannel::new)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    acceptedSockets.add(socket);
                    socket
                        .pipeline()
                        .addLast(
                            new TrafficClassPreamble(
                                _ -> eventLoop, (_, _) -> startHandshake(socket, tls)));
                  }
                })
            .bind(host, 0)
            .sync()
            .channel();
    return new NodeAddress(
        identity, host.getHostAddress(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  private void startHandshake(Channel socket, TlsContexts tls) {
    var registration = new InboundHandshake.Registration(CONTROL, _ -> serverEvents);
    socket
        .pipeline()
        .addLast(
            tls.createServerHandler(socket, TrafficClass.CONTROL),
            new FrameDecoder(),
            new InboundHandshake(Map.of(CONTROL.name(), registration)));
  }
}
