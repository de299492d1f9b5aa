package dev.freezeframe.client;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import org.apache.hc.core5.http.HttpException;

/**
 * Closes the connection of one transfer that has stalled. A socket has no write timeout, and the
 * kernel of a stopped follower keeps it open. A follower that answers a health check may be waiting
 * for a worker, and gets more time.
 */
final class StallMonitor implements AutoCloseable {
  /** Longer than a follower takes to replace a worker that does not answer. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final HttpsConnection connection;
  private final ConnectionPool pool;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("stall-monitor").unstarted(this::monitorTransfer);
  private volatile long progressNanos = System.nanoTime();
  private boolean closed;

  StallMonitor(HttpsConnection connection, ConnectionPool pool) {
    this.connection = connection;
    this.pool = pool;
    thread.start();
  }

  OutputStream observeWrites(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        out.write(buffer, offset, length);
        progressNanos = System.nanoTime();
      }
    };
  }

  InputStream observeReads(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int byteCount = in.read(buffer, offset, length);
        progressNanos = System.nanoTime();
        return byteCount;
      }
    };
  }

  /** Must precede the reuse of the connection. */
  @Override
  public synchronized void close() {
    closed = true;
    thread.interrupt();
  }

  private void monitorTransfer() {
    try {
      do {
        Thread.sleep(CHECK_INTERVAL);
      } while (!isStalled());
      abortTransfer();
    } catch (InterruptedException _) {
      // The transfer has ended.
    }
  }

  private synchronized void abortTransfer() {
    if (!closed) {
      connection.close();
    }
  }

  private boolean isStalled() {
    long previousNanos = progressNanos;
    long idleNanos = System.nanoTime() - previousNanos;
    // On a saturated link the health check can time out while the transfer advances.
    return idleNanos > STALL_TIMEOUT.toNanos()
        || (idleNanos > CHECK_INTERVAL.toNanos()
            && !checkHealth()
            && progressNanos == previousNanos);
  }

  private boolean checkHealth() {
    try (HttpsConnection probe = pool.createConnection(connection.getEndpoint())) {
      probe.ensureConnected(HEALTH_TIMEOUT);
      probe.sendRequest(ApiCall.get("/healthz"), HEALTH_TIMEOUT);
      return true;
    } catch (IOException | HttpException _) {
      return false;
    }
  }
}
