package dev.freezeframe.bazel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.client.ClientConfig;
import io.grpc.InsecureServerCredentials;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A server of the Remote Execution API, version 2. */
public final class Gateway implements AutoCloseable {
  /** How long a call waits for a leader. It is below Bazel's default deadline of 60 s. */
  public static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(50);

  private static final int MAX_MESSAGE_BYTES = 8 << 20;
  private static final int MAX_CALLS_PER_CONNECTION = 2048;
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMinutes(1);

  /** A certificate chain and its PKCS #8 key, both in PEM. */
  public record TlsFiles(Path certificateChain, Path privateKey) {}

  private final Server server;
  private final BlobSpool spool;
  private final Runnable closeSessions;

  private Gateway(
      InetSocketAddress address,
      ServerCredentials credentials,
      GrpcServices.Authenticator authenticator,
      BlobSpool spool,
      Runnable closeSessions)
      throws IOException {
    GrpcServices services = new GrpcServices(authenticator);
    ContentService.registerMethods(services);
    ByteStreamService.registerMethods(services);
    new ExecutionService().registerMethods(services);
    this.spool = spool;
    this.closeSessions = closeSessions;
    try {
      this.server =
          NettyServerBuilder.forAddress(address, credentials)
              .directExecutor()
              .addServices(services.listServices())
              .maxInboundMessageSize(MAX_MESSAGE_BYTES)
              .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
              .keepAliveTime(KEEP_ALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
              // A suspended client answers no ping, and may be continued much later.
              .keepAliveTimeout(1, TimeUnit.HOURS)
              .permitKeepAliveTime(1, TimeUnit.SECONDS)
              .permitKeepAliveWithoutCalls(true)
              .build()
              .start();
    } catch (IOException | IllegalArgumentException e) {
      closeSessions.run();
      spool.close();
      throw new IOException(
          "cannot serve on %s: %s%s"
              .formatted(
                  address,
                  e.getMessage(),
                  e.getCause() == null ? "" : ": " + e.getCause().getMessage()),
          e);
    }
  }

  /**
   * Starts a gateway on loopback whose calls all belong to {@code invocation}.
   *
   * @param secret the only bearer token that it accepts
   * @param placementKey builds with the same key upload their sources to the same workers
   */
  public static Gateway startPrivate(Invocation invocation, String secret, String placementKey)
      throws IOException {
    BlobSpool spool = BlobSpool.createTemporary();
    Session session =
        Session.create(
            invocation.getClient(),
            spool,
            placementKey,
            _ -> new Session.Lease(invocation, () -> {}));
    return new Gateway(
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
        InsecureServerCredentials.create(),
        token -> {
          if (!MessageDigest.isEqual(secret.getBytes(UTF_8), token.getBytes(UTF_8))) {
            throw Status.UNAUTHENTICATED
                .withDescription("the token is not the one of this command")
                .asRuntimeException();
          }
          return session;
        },
        spool,
        () -> {});
  }

  /**
   * Starts a gateway that accepts the tokens of {@code cluster}, and does not use the one in it.
   *
   * @param idleTimeout an invocation without a call for this long has ended
   */
  public static Gateway startShared(
      InetSocketAddress address,
      Optional<TlsFiles> tls,
      ClientConfig cluster,
      BuildOptions options,
      Duration idleTimeout,
      Consumer<String> printProgress)
      throws IOException {
    if (tls.isEmpty() && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException("tokens would cross the network without TLS");
    }
    ServerCredentials credentials =
        tls.isEmpty()
            ? InsecureServerCredentials.create()
            : TlsServerCredentials.create(
                tls.get().certificateChain().toFile(), tls.get().privateKey().toFile());
    BlobSpool spool = BlobSpool.createTemporary();
    SharedSessions sessions =
        new SharedSessions(cluster, options, idleTimeout, spool, printProgress);
    return new Gateway(address, credentials, sessions, spool, sessions::close);
  }

  public int getPort() {
    return server.getPort();
  }

  /**
   * Writes {@code content} to a file that only the user can read, and that {@link #close} deletes.
   */
  Path writePrivateFile(String content) throws IOException {
    return Files.writeString(spool.createFile(), content);
  }

  @Override
  public void close() throws IOException {
    server.shutdownNow();
    closeSessions.run();
    spool.close();
  }
}
