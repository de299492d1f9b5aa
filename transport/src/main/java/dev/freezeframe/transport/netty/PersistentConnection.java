package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeIdentity;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Reconnects until it is closed.
 *
 * <p>The kernel repeats a lost SYN only after a second. TCP attempts therefore overlap: a new one
 * starts at each retry interval and the first to succeed is used. A healed partition is noticed
 * within one interval, and a round trip longer than the interval still connects.
 */
final class PersistentConnection implements FrameConnection, FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PersistentConnection.class);

  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int RETRY_INTERVAL_MILLIS = 200;

  /** A failed handshake costs the peer CPU time, so each one doubles the interval, this often. */
  private static final int MAX_BACKOFF_EXPONENT = 3;

  private final Dialer dialer;
  private final FrameHandler handler;
  private volatile @Nullable NettyConnection current;
  private volatile boolean closed;

  // Confined to the event loop.
  private boolean open;
  private boolean retryScheduled;
  private int backoffExponent;
  private @Nullable Class<?> loggedFailureType;

  private PersistentConnection(Dialer dialer, FrameHandler handler) {
    this.dialer = dialer;
    this.handler = handler;
  }

  static FrameConnection start(Dialer dialer, FrameHandler handler) {
    PersistentConnection connection = new PersistentConnection(dialer, handler);
    EventLoops.executeUnlessShutDown(dialer.eventLoop(), connection::startAttempt);
    return connection;
  }

  @Override
  public NodeIdentity getPeer() {
    return dialer.address().identity();
  }

  @Override
  public boolean send(byte[] frame) {
    NettyConnection connection = current;
    return connection != null && connection.send(frame);
  }

  @Override
  public boolean isWritable() {
    NettyConnection connection = current;
    return connection != null && connection.isWritable();
  }

  @Override
  public void close() {
    closed = true;
    EventLoops.executeUnlessShutDown(
        dialer.eventLoop(),
        () -> {
          if (current != null) {
            current.close();
          }
        });
  }

  @Override
  public void onOpen(FrameConnection connection) {
    open = true;
    backoffExponent = 0;
    if (loggedFailureType != null) {
      loggedFailureType = null;
      createLogEvent().log("connection established");
    }
    handler.onOpen(connection);
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] frame) throws IOException {
    handler.onFrame(connection, frame);
  }

  @Override
  public void onWritable(FrameConnection connection) {
    handler.onWritable(connection);
  }

  @Override
  public void onClosed(FrameConnection connection, IOException cause) {
    current = null;
    logFailure(cause);
    scheduleRetry();
    if (open) {
      open = false;
      handler.onClosed(connection, cause);
    } else {
      backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
    }
  }

  private boolean needsConnection() {
    return current == null && !closed && !dialer.eventLoop().isShuttingDown();
  }

  private void startAttempt() {
    retryScheduled = false;
    if (needsConnection()) {
      Future<Channel> socket = dialer.openSocket(CONNECT_TIMEOUT_MILLIS);
      socket.addListener(_ -> completeAttempt(socket));
      scheduleRetry();
    }
  }

  private void completeAttempt(Future<Channel> socket) {
    if (!socket.isSuccess()) {
      logFailure(socket.cause());
    } else if (needsConnection()) {
      NettyConnection connection = dialer.createConnection(this);
      current = connection;
      dialer.startHandshake(socket.getNow(), connection);
    } else {
      var _ = socket.getNow().close();
    }
  }

  private void scheduleRetry() {
    if (!retryScheduled && needsConnection()) {
      retryScheduled = true;
      int intervalMillis = RETRY_INTERVAL_MILLIS << backoffExponent;
      int delayMillis = ThreadLocalRandom.current().nextInt(intervalMillis / 2, intervalMillis);
      var _ = dialer.eventLoop().schedule(this::startAttempt, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Logs once per kind of failure, since attempts repeat several times a second. */
  private void logFailure(Throwable cause) {
    if (needsConnection() && !cause.getClass().equals(loggedFailureType)) {
      loggedFailureType = cause.getClass();
      createLogEvent().addKeyValue("cause", cause.getMessage()).log("not connected, retrying");
    }
  }

  private LoggingEventBuilder createLogEvent() {
    return LOGGER
        .atInfo()
        .addKeyValue("peer", dialer.address())
        .addKeyValue("service", dialer.service().name());
  }
}
