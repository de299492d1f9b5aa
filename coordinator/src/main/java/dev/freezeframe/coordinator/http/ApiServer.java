package dev.freezeframe.coordinator.http;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.transport.DescriptorBudget;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** A replica's HTTPS listener. */
public final class ApiServer implements Closeable {
  /** Long enough that a debugger's first pause after a break finds its connection open. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);

  private static final Duration IDLE_TIMEOUT_AT_CONNECTION_LIMIT = Duration.ofSeconds(10);

  /** A query may hold two task IDs of 4 KiB each, percent-encoded. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private static final int ACCEPT_QUEUE_LENGTH = 1024;
  private static final int SELECTOR_COUNT = 2;

  private final Server server;
  private final ServerConnector connector;

  private ApiServer(Server server, ServerConnector connector) {
    this.server = server;
    this.connector = connector;
  }

  public static ApiServer start(
      InetSocketAddress bindAddress,
      NodeCredentials credentials,
      ApiServices services,
      List<RouteGroup> routeGroups,
      RequestListener listener)
      throws IOException {
    Router router = new Router();
    routeGroups.forEach(group -> group.registerRoutes(router));

    Server server = new Server(createThreadPool());
    ServerConnector connector =
        new ServerConnector(
            server,
            1,
            SELECTOR_COUNT,
            new SslConnectionFactory(createTlsFactory(credentials), "HTTP/1.1"),
            new HttpConnectionFactory(createHttpConfiguration()));
    connector.setHost(bindAddress.getHostString());
    connector.setPort(bindAddress.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_LENGTH);
    server.addConnector(connector);
    NetworkConnectionLimit connectionLimit =
        new NetworkConnectionLimit(
            DescriptorBudget.forCurrentProcess().getMaxHttpConnectionCount(), server);
    connectionLimit.setEndPointIdleTimeout(IDLE_TIMEOUT_AT_CONNECTION_LIMIT.toMillis());
    server.addBean(connectionLimit);
    server.setHandler(new RequestDispatcher(router, services, listener));
    server.setErrorHandler(ErrorReplies::handleServerError);
    try {
      server.start();
    } catch (Exception e) {
      throw new IOException(
          "cannot serve HTTPS on "
              + bindAddress
              + ": "
              + requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
    return new ApiServer(server, connector);
  }

  /** Creates the few platform threads that accept and select. Handlers run on virtual threads. */
  private static QueuedThreadPool createThreadPool() {
    QueuedThreadPool pool = new QueuedThreadPool(32, SELECTOR_COUNT + 2);
    pool.setName("https");
    pool.setReservedThreads(0);
    pool.setVirtualThreadsExecutor(
        Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("https-request").factory()));
    return pool;
  }

  private static SslContextFactory.Server createTlsFactory(NodeCredentials credentials)
      throws IOException {
    // The key store exists in memory only, but its format demands a password.
    String password = UUID.randomUUID().toString();
    SslContextFactory.Server factory = new SslContextFactory.Server();
    factory.setKeyStore(credentials.toKeyStore(password.toCharArray()));
    factory.setKeyStorePassword(password);
    factory.setIncludeProtocols("TLSv1.3", "TLSv1.2");
    return factory;
  }

  private static HttpConfiguration createHttpConfiguration() {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    configuration.setMaxResponseHeaderSize(2 * MAX_HEADER_BYTES);
    // Tokens are case-sensitive, and Jetty caches the Authorization header per connection.
    configuration.setHeaderCacheCaseSensitive(true);
    // There are no virtual hosts, so the host name is for the client to verify.
    configuration.addCustomizer(new SecureRequestCustomizer(false));
    return configuration;
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IOException("cannot stop the HTTPS server", e);
    }
  }
}
