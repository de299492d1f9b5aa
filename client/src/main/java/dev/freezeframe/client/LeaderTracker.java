package dev.freezeframe.client;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.LeadershipStatus;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.hc.core5.http.HttpException;

/**
 * Knows which endpoint to try next, and notices when another replica takes over. Thread-safe.
 *
 * <p>A stalled or cut-off leader closes no connection, and a timeout cannot tell it from a healthy
 * one that is waiting for a freeze. So while a request is slow, every other replica is asked to
 * answer as soon as it leads. The first that does aborts the requests that wait elsewhere.
 */
final class LeaderTracker implements AutoCloseable {
  /** Shorter than an election, and longer than almost every request to a healthy leader. */
  private static final Duration SLOW_REQUEST_THRESHOLD = Duration.ofMillis(200);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROBE_WAIT = Duration.ofSeconds(10);
  private static final Duration PROBE_BACKOFF = Duration.ofMillis(250);

  private final List<URI> configuredEndpoints;

  /** The configured endpoints, followed by those that a replica has named as the leader. */
  private final CopyOnWriteArrayList<URI> endpoints;

  private final ConnectionPool pool;
  private final AtomicReference<URI> presumedLeader;
  private final Map<HttpsConnection, Long> startNanosByConnection = new HashMap<>();
  private final Map<URI, HttpsConnection> probes = new HashMap<>();
  private boolean monitorRunning;

  LeaderTracker(List<URI> endpoints, ConnectionPool pool) {
    this.configuredEndpoints = endpoints;
    this.endpoints = new CopyOnWriteArrayList<>(endpoints);
    this.pool = pool;
    this.presumedLeader = new AtomicReference<>(endpoints.getFirst());
  }

  List<URI> getEndpoints() {
    return endpoints;
  }

  List<URI> getConfiguredEndpoints() {
    return configuredEndpoints;
  }

  void addEndpoint(URI endpoint) {
    endpoints.addIfAbsent(endpoint);
  }

  URI getPresumedLeader() {
    return requireNonNull(presumedLeader.get());
  }

  /** Selects {@code next}, unless another request has already replaced {@code failed}. */
  void replaceEndpoint(URI failed, URI next) {
    presumedLeader.updateAndGet(current -> current.equals(failed) ? next : current);
  }

  void skipEndpoint(URI failed) {
    replaceEndpoint(failed, endpoints.get((endpoints.indexOf(failed) + 1) % endpoints.size()));
  }

  /** Until {@link #unwatchConnection}, closes {@code connection} if another replica leads. */
  synchronized void watchConnection(HttpsConnection connection) {
    startNanosByConnection.put(connection, System.nanoTime());
    if (!monitorRunning && endpoints.size() > 1) {
      monitorRunning = true;
      Thread.ofPlatform().name("leader-monitor").daemon().start(this::runMonitor);
    }
  }

  synchronized void unwatchConnection(HttpsConnection connection) {
    startNanosByConnection.remove(connection);
  }

  private void runMonitor() {
    do {
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
    } while (checkConnections());
  }

  /** Starts the probes that slow requests need. Returns whether any request is left to watch. */
  private synchronized boolean checkConnections() {
    startNanosByConnection.forEach(
        (connection, startNanos) -> {
          if (System.nanoTime() - startNanos >= SLOW_REQUEST_THRESHOLD.toNanos()) {
            endpoints.stream()
                .filter(endpoint -> !endpoint.equals(connection.getEndpoint()))
                .forEach(this::startProbe);
          }
        });
    monitorRunning = !startNanosByConnection.isEmpty();
    return monitorRunning;
  }

  private void startProbe(URI endpoint) {
    if (!probes.containsKey(endpoint)) {
      HttpsConnection connection = pool.acquireConnection(endpoint);
      probes.put(endpoint, connection);
      // The JDK's poller for virtual threads stays in native code, which delays the exit by 300 ms.
      Thread.ofPlatform().daemon().name("leader-probe").start(() -> runProbe(connection));
    }
  }

  private void runProbe(HttpsConnection connection) {
    if (waitForLeadership(connection)) {
      adoptLeader(connection.getEndpoint());
    }
    removeProbe(connection.getEndpoint());
  }

  /** Leaves the connection in the pool, where the request that is retried next finds it. */
  private boolean waitForLeadership(HttpsConnection connection) {
    ApiCall call = ApiCall.get("/v1/leadership").withQuery("timeout_ms", PROBE_WAIT.toMillis());
    try {
      connection.ensureConnected();
      try (ResponseStream reply =
          new ResponseStream(
              connection.sendRequest(call, PROBE_WAIT.plusSeconds(1)),
              connection,
              pool::releaseConnection)) {
        byte[] body = reply.readAllBytes();
        if (reply.isSuccessful()) {
          return Json.read(body, LeadershipStatus.class).leader();
        }
      }
    } catch (IOException | HttpException e) {
      connection.close();
    }
    LockSupport.parkNanos(PROBE_BACKOFF.toNanos());
    return false;
  }

  private synchronized void adoptLeader(URI leader) {
    presumedLeader.set(leader);
    startNanosByConnection.keySet().stream()
        .filter(connection -> !connection.getEndpoint().equals(leader))
        .forEach(HttpsConnection::close);
  }

  private synchronized void removeProbe(URI endpoint) {
    probes.remove(endpoint);
  }

  @Override
  public synchronized void close() {
    startNanosByConnection.clear();
    probes.values().forEach(HttpsConnection::close);
  }
}
