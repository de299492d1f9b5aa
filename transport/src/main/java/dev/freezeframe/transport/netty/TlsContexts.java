package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.TrafficClass;
import dev.freezeframe.transport.tls.CertificateSubjects;
import dev.freezeframe.transport.tls.NodeCredentials;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.ImmediateExecutor;
import java.security.Security;
import java.security.cert.X509Certificate;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/** Mutual TLS 1.3 in which both ends trust only the cluster's authority. */
final class TlsContexts {
  /** Long, because thousands of workers on saturated machines connect at the same time. */
  static final int HANDSHAKE_TIMEOUT_SECONDS = 60;

  private final SslContext clientContext;
  private final SslContext serverContext;

  /** Verifying a certificate takes milliseconds, too long for a control event loop. */
  private static final Executor VERIFICATION_EXECUTOR = createVerificationExecutor();

  /** After a restart of the replicas, the other one has a task for each of thousands of workers. */
  private static final Executor CONSENSUS_EXECUTOR = createVerificationExecutor();

  static {
    // The launcher sets the property when it disables the optimizing compiler.
    String library = System.getProperty("freezeframe.libcrypto");
    if (library != null) {
      Security.insertProviderAt(LibcryptoEcdsaVerifier.loadProvider(library), 1);
    }
  }

  TlsContexts(NodeCredentials credentials) throws SSLException {
    // OutboundHandshake compares node identities, so host names are not verified.
    clientContext =
        buildContext(
            SslContextBuilder.forClient()
                .keyManager(credentials.privateKey(), credentials.certificate())
                .endpointIdentificationAlgorithm(null),
            credentials);
    serverContext =
        buildContext(
            SslContextBuilder.forServer(credentials.privateKey(), credentials.certificate())
                .clientAuth(ClientAuth.REQUIRE),
            credentials);
  }

  SslHandler createClientHandler(Channel channel, TrafficClass trafficClass) {
    // A worker has few outbound control connections, and a freeze may be waiting for one. On the
    // executor it would queue behind data connections, at a lower scheduling priority.
    return createHandler(
        clientContext,
        channel,
        trafficClass == TrafficClass.CONTROL
            ? ImmediateExecutor.INSTANCE
            : getVerificationExecutor(trafficClass));
  }

  SslHandler createServerHandler(Channel channel, TrafficClass trafficClass) {
    return createHandler(serverContext, channel, getVerificationExecutor(trafficClass));
  }

  static Executor getVerificationExecutor(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.CONSENSUS ? CONSENSUS_EXECUTOR : VERIFICATION_EXECUTOR;
  }

  static NodeIdentity getPeerIdentity(Channel channel) throws SSLException {
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    return CertificateSubjects.parseIdentity((X509Certificate) session.getPeerCertificates()[0]);
  }

  private SslHandler createHandler(
      SslContext context, Channel channel, Executor verificationExecutor) {
    SslHandler handler = context.newHandler(channel.alloc(), verificationExecutor);
    handler.setHandshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    // FrameWriter already batches. One buffer per 16 KiB record would reach the socket in writes of
    // about 48 KiB, each of which ends in a short packet.
    handler.setWrapDataSize(0);
    // Closing must not wait for a peer that has stopped reading. Zero would disable the timeout.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  private static SslContext buildContext(SslContextBuilder builder, NodeCredentials credentials)
      throws SSLException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .trustManager(credentials.authorityCertificate())
        .build();
  }

  /** The queue holds at most one task per connection, and idle threads exit. */
  private static Executor createVerificationExecutor() {
    int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("tls-verification").daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
