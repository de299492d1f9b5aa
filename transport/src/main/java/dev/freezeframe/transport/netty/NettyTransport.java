package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.DescriptorBudget;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TrafficClass;
import dev.freezeframe.transport.rpc.PooledRpcClient;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcDispatcher;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.rpc.TunneledCalls;
import dev.freezeframe.transport.tls.NodeCredentials;
import dev.freezeframe.transport.tunnel.CarrierHandler;
import dev.freezeframe.transport.tunnel.TunnelScheduler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The {@link Transport} of a node process. */
public final class NettyTransport implements Transport {
  private static final int MAX_THREADS_PER_TRAFFIC_CLASS = 4;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final NodeIdentity identity;
  private final TlsContexts tls;
  private final EventLoopGroup controlGroup;
  private final EventLoopGroup dataGroup;
  private final EventLoopGroup consensusGroup;
  private final EventLoop controlExecutor;
  private final Map<String, InboundHandshake.Registration> services = new ConcurrentHashMap<>();
  private final Map<EventLoop, TunnelScheduler> tunnelSchedulers = new ConcurrentHashMap<>();
  private final ConnectionAdmission admission;
  private final PooledRpcClient rpcClient;
  private final RpcDispatcher rpcDispatcher = new RpcDispatcher();

  private NettyTransport(
      NodeIdentity identity,
      TlsContexts tls,
      EventLoopGroup controlGroup,
      EventLoopGroup dataGroup,
      ConnectionAdmission admission) {
    this.admission = admission;
    this.identity = identity;
    this.tls = tls;
    this.controlGroup = controlGroup;
    this.dataGroup = dataGroup;
    consensusGroup =
        identity.role() == NodeRole.COORDINATOR ? createGroup("consensus-io", 1) : dataGroup;
    controlExecutor = controlGroup.next();
    if (identity.role() == NodeRole.COORDINATOR) {
      // A leader calls every worker again and again, so it uses what the workers leave unused.
      int maxCount = DescriptorBudget.forCurrentProcess().getMaxNodeConnectionCount();
      rpcClient = new PooledRpcClient(this, () -> maxCount - admission.getConnectionCount());
    } else {
      rpcClient = new PooledRpcClient(this);
    }
    registerService(RpcDispatcher.SERVICE, rpcDispatcher::createSession);
  }

  /** Creates a transport with one thread per traffic class, or several on a coordinator. */
  public static NettyTransport create(NodeCredentials credentials) throws IOException {
    return create(
        credentials,
        credentials.getIdentity().role() == NodeRole.COORDINATOR
            ? DescriptorBudget.forCurrentProcess().getMaxWorkerCount()
            : Integer.MAX_VALUE);
  }

  static NettyTransport create(NodeCredentials credentials, int maxWorkerCount) throws IOException {
    NodeIdentity identity = credentials.getIdentity();
    int threadCount =
        identity.role() == NodeRole.COORDINATOR
            ? Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREADS_PER_TRAFFIC_CLASS)
            : 1;
    return new NettyTransport(
        identity,
        new TlsContexts(credentials),
        createGroup("control-io", threadCount),
        createGroup("data-io", threadCount),
        new ConnectionAdmission(maxWorkerCount));
  }

  /** Creates another node's transport in this process. Closing either one closes both. */
  public NettyTransport createOnSameThreads(NodeCredentials credentials) throws IOException {
    return new NettyTransport(
        credentials.getIdentity(),
        new TlsContexts(credentials),
        controlGroup,
        dataGroup,
        admission);
  }

  @Override
  public NodeIdentity getIdentity() {
    return identity;
  }

  @Override
  public void registerService(FrameService service, Supplier<FrameHandler> handlerFactory) {
    var registration =
        new InboundHandshake.Registration(
            service,
            service.carriesCalls()
                ? peer -> acceptCarrier(peer, handlerFactory.get())
                : _ -> handlerFactory.get());
    if (services.putIfAbsent(service.name(), registration) != null) {
      throw new IllegalStateException("service '" + service.name() + "' is already registered");
    }
  }

  @Override
  public int listen(InetSocketAddress bindAddress) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(controlGroup)
            .channelFactory(EpollServerSocketChannel::new)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new TrafficClassPreamble(
                                NettyTransport.this::getGroup, NettyTransport.this::acceptChannel));
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(
                  bindAddress.getHostString(), bindAddress.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  @Override
  public FrameConnection connect(NodeAddress address, FrameService service, FrameHandler handler) {
    return createDialer(address, service).connect(handler);
  }

  @Override
  public FrameConnection connectPersistently(
      NodeAddress address, FrameService service, FrameHandler handler) {
    Dialer dialer = createDialer(address, service);
    if (!service.carriesCalls()) {
      return PersistentConnection.start(dialer, handler, () -> {});
    }
    TunneledCalls calls = rpcClient.addTunnel(address);
    return PersistentConnection.start(dialer, addTunnel(handler, calls::getHandler), calls::close);
  }

  @Override
  public RpcClient getRpcClient() {
    return rpcClient;
  }

  @Override
  public RpcServer getRpcServer() {
    return rpcDispatcher;
  }

  @Override
  public ScheduledExecutorService getControlExecutor() {
    return controlExecutor;
  }

  @Override
  public void close() {
    for (EventLoopGroup group : List.of(controlGroup, dataGroup, consensusGroup)) {
      group
          .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void acceptChannel(Channel channel, TrafficClass trafficClass) {
    ConnectionAdmission.Decision decision = admission.admitChannel(channel, trafficClass);
    if (decision == ConnectionAdmission.Decision.CLOSE) {
      var _ = channel.close();
      return;
    }
    Optional<String> refusal =
        decision == ConnectionAdmission.Decision.REFUSE
            ? Optional.of(admission.describeRefusal())
            : Optional.empty();
    rpcClient.closeExcessConnections();
    SocketOptions.configureInbound(channel, trafficClass);
    channel
        .pipeline()
        .addLast(
            tls.createServerHandler(channel, trafficClass),
            new FrameDecoder(),
            new InboundHandshake(services, refusal));
  }

  /**
   * A peer opens its persistent connection after a partition or a restart. Either can have broken
   * the pooled connection to it, which only the next call would find out.
   */
  private FrameHandler acceptCarrier(NodeIdentity peer, FrameHandler handler) {
    rpcClient.retireConnections(peer);
    return addTunnel(handler, rpcDispatcher::createSession);
  }

  private FrameHandler addTunnel(FrameHandler handler, Supplier<FrameHandler> tunnelHandlers) {
    TunnelScheduler scheduler =
        tunnelSchedulers.computeIfAbsent(
            dataGroup.next(), eventLoop -> new TunnelScheduler(eventLoop, System::nanoTime));
    return new CarrierHandler(handler, tunnelHandlers, scheduler);
  }

  private Dialer createDialer(NodeAddress address, FrameService service) {
    return new Dialer(getGroup(service.trafficClass()).next(), tls, address, service);
  }

  private EventLoopGroup getGroup(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case CONSENSUS -> consensusGroup;
      case CONTROL -> controlGroup;
      case DATA -> dataGroup;
    };
  }

  private static EventLoopGroup createGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
  }
}
