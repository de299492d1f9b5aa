package dev.freezeframe.bazel;

import dev.freezeframe.api.cluster.TokenInfo;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.client.text.StatusText;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The sessions of a gateway that many clients share. Each acts with its client's own token. A
 * client does not announce the end of an invocation, so that is when it has made no call for a
 * while.
 */
final class SharedSessions implements GrpcServices.Authenticator, AutoCloseable {
  /** How long a revoked token can still read and write the spool. */
  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(1);

  /** How many unknown tokens are verified at once, each on a connection of its own. */
  private static final int MAX_NEW_TOKEN_COUNT = 8;

  private record VerifiedSession(FreezeframeClient client, Session session, long verifiedNanos) {}

  private record InvocationKey(String token, String invocationId) {}

  /** Guarded by its own monitor. */
  private static final class SharedInvocation {
    Optional<Invocation> invocation = Optional.empty();
    int callCount;
    long lastCallNanos = System.nanoTime();
    boolean isExpired;
  }

  private final ClientConfig cluster;
  private final BuildOptions options;
  private final Duration idleTimeout;
  private final BlobSpool spool;
  private final Consumer<String> printProgress;
  private final Map<String, VerifiedSession> sessionsByToken = new ConcurrentHashMap<>();
  private final Map<InvocationKey, SharedInvocation> invocations = new ConcurrentHashMap<>();
  private final Semaphore verificationPermits = new Semaphore(MAX_NEW_TOKEN_COUNT);
  private final CountDownLatch closed = new CountDownLatch(1);

  SharedSessions(
      ClientConfig cluster,
      BuildOptions options,
      Duration idleTimeout,
      BlobSpool spool,
      Consumer<String> printProgress) {
    this.cluster = cluster;
    this.options = options;
    this.idleTimeout = idleTimeout;
    this.spool = spool;
    this.printProgress = printProgress;
    Thread.startVirtualThread(this::expireInvocations);
  }

  @Override
  public Session authenticateToken(String token) throws IOException {
    long nowNanos = System.nanoTime();
    VerifiedSession known = sessionsByToken.get(token);
    if (known == null) {
      verificationPermits.acquireUninterruptibly();
      try {
        return openSession(token, nowNanos);
      } finally {
        verificationPermits.release();
      }
    }
    if (nowNanos - known.verifiedNanos() >= VERIFICATION_INTERVAL.toNanos()) {
      verifyToken(known.client());
      sessionsByToken.put(token, new VerifiedSession(known.client(), known.session(), nowNanos));
    }
    return known.session();
  }

  private Session openSession(String token, long nowNanos) throws IOException {
    ClientConfig config;
    try {
      config = new ClientConfig(cluster.endpoints(), token, cluster.caCertificate());
    } catch (IllegalArgumentException e) {
      throw Status.UNAUTHENTICATED.withDescription(e.getMessage()).asRuntimeException();
    }
    FreezeframeClient client = FreezeframeClient.connect(config, Gateway.FAILOVER_TIMEOUT);
    VerifiedSession existing;
    Session session;
    try {
      session =
          Session.create(
              client,
              spool,
              "bazel." + verifyToken(client),
              invocationId -> leaseInvocation(client, new InvocationKey(token, invocationId)));
      existing = sessionsByToken.putIfAbsent(token, new VerifiedSession(client, session, nowNanos));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
    if (existing == null) {
      return session;
    }
    client.close();
    return existing.session();
  }

  /** Returns the user's name. */
  private static String verifyToken(FreezeframeClient client) {
    TokenInfo user = new TokenClient(client.getConnection()).getOwnToken();
    if (user.role() == UserRole.VIEWER) {
      throw Status.PERMISSION_DENIED
          .withDescription(
              "the gateway requires the role engineer, but user %s has the role viewer"
                  .formatted(user.name()))
          .asRuntimeException();
    }
    return user.name();
  }

  private Session.Lease leaseInvocation(FreezeframeClient client, InvocationKey key) {
    while (true) {
      SharedInvocation shared = invocations.computeIfAbsent(key, _ -> new SharedInvocation());
      synchronized (shared) {
        if (shared.isExpired) {
          continue;
        }
        if (shared.invocation.isEmpty()) {
          shared.invocation = Optional.of(openInvocation(client, key.invocationId()));
        }
        shared.callCount++;
        return new Session.Lease(
            shared.invocation.get(),
            () -> {
              synchronized (shared) {
                shared.callCount--;
                shared.lastCallNanos = System.nanoTime();
              }
            });
      }
    }
  }

  private Invocation openInvocation(FreezeframeClient client, String invocationId) {
    String name = (options.name() + " " + invocationId).strip();
    Invocation invocation =
        Invocation.open(
            client,
            new BuildOptions(name, options.submitOptions(), options.breakpoints()),
            printProgress);
    printProgress.accept("Run %s is %s".formatted(invocation.getRun(), name));
    return invocation;
  }

  private void expireInvocations() {
    try {
      while (!closed.await(idleTimeout.toMillis() / 4 + 1, TimeUnit.MILLISECONDS)) {
        invocations.forEach((key, shared) -> removeIfIdle(key, shared).ifPresent(this::finishRun));
      }
    } catch (InterruptedException _) {
      // Nothing interrupts this thread.
    }
  }

  /** An engineer may still be debugging a paused run whose client has gone. */
  private Optional<Invocation> removeIfIdle(InvocationKey key, SharedInvocation shared) {
    synchronized (shared) {
      if (shared.callCount > 0 || shared.invocation.filter(Invocation::isPaused).isPresent()) {
        shared.lastCallNanos = System.nanoTime();
      }
      if (System.nanoTime() - shared.lastCallNanos < idleTimeout.toNanos()) {
        return Optional.empty();
      }
      shared.isExpired = true;
      invocations.remove(key);
      return shared.invocation;
    }
  }

  private void finishRun(Invocation invocation) {
    try {
      printProgress.accept(
          StatusText.formatHeadline(invocation.finishRun(/* hasClientFailed= */ false)));
    } catch (ClientException e) {
      printProgress.accept("Cannot end run %s: %s".formatted(invocation.getRun(), e.getMessage()));
    }
  }

  @Override
  public void close() {
    closed.countDown();
    for (SharedInvocation shared : invocations.values()) {
      synchronized (shared) {
        shared.invocation.ifPresent(this::finishRun);
      }
    }
    sessionsByToken.values().forEach(verified -> verified.client().close());
  }
}
