package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.TrafficClass;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.OptionalLong;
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
 *
 * <p>Attempts also start while an open control connection is retransmitting. If the first one
 * succeeds, the network was only slow and the connection stays. If a later one overtakes it,
 * packets were lost for so long that the peer's retransmissions have backed off, and it is
 * replaced.
 */
final class PersistentConnection implements FrameConnection, FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PersistentConnection.class);

  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final int RETRY_INTERVAL_MS = 200;

  /** Ends before the kernel repeats the SYN, whose success would hide the loss of the first. */
  private static final int PROBE_TIMEOUT_MS = 900;

  /** A failed handshake costs the peer CPU time, so each one doubles the interval, this often. */
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /**
   * Data connections also back off while the peer is unreachable. A machine has hundreds of them,
   * whose handshakes would otherwise all compete with a freeze at the end of a partition.
   */
  private static final int DATA_ATTEMPTS_PER_BACKOFF_STEP = 2;

  /** Between one and two heartbeat intervals, so that a healthy connection is never examined. */
  static final long SILENCE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private final Dialer dialer;
  private final FrameHandler handler;
  private final Runnable closeListener;
  private volatile @Nullable NettyConnection current;
  private volatile boolean closed;
  private volatile long lastReceiveNanos;

  // Confined to the event loop.
  private boolean open;
  private boolean retryScheduled;
  private boolean retransmitting;
  private long attemptCount;
  private int failedHandshakeCount;
  private @Nullable Class<?> loggedFailureType;

  private PersistentConnection(Dialer dialer, FrameHandler handler, Runnable closeListener) {
    this.dialer = dialer;
    this.handler = handler;
    this.closeListener = closeListener;
  }

  static FrameConnection start(Dialer dialer, FrameHandler handler, Runnable closeListener) {
    PersistentConnection connection = new PersistentConnection(dialer, handler, closeListener);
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
  public OptionalLong findLastReadNanos() {
    NettyConnection connection = current;
    return connection == null ? OptionalLong.empty() : connection.findLastReadNanos();
  }

  @Override
  public void close() {
    closed = true;
    closeListener.run();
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
    lastReceiveNanos = System.nanoTime();
    attemptCount = 0;
    failedHandshakeCount = 0;
    if (loggedFailureType != null) {
      loggedFailureType = null;
      createLogEvent().log("connection established");
    }
    handler.onOpen(connection);
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] frame) throws IOException {
    lastReceiveNanos = System.nanoTime();
    retransmitting = false;
    handler.onFrame(connection, frame);
  }

  @Override
  public void onWritable(FrameConnection connection) {
    handler.onWritable(connection);
  }

  @Override
  public void onClosed(FrameConnection connection, IOException cause) {
    current = null;
    retransmitting = false;
    logFailure(cause);
    scheduleRetry();
    if (open) {
      open = false;
      handler.onClosed(connection, cause);
    } else {
      failedHandshakeCount++;
      handler.onAttemptFailed();
    }
  }

  private boolean isDataConnection() {
    return dialer.service().trafficClass() == TrafficClass.DATA;
  }

  private boolean needsConnection() {
    return (current == null || retransmitting) && !closed && !dialer.eventLoop().isShuttingDown();
  }

  /** Runs at each send, on the sender's thread, so that an idle connection needs no timer. */
  private void checkSilence() {
    if (!isDataConnection() && System.nanoTime() - lastReceiveNanos > SILENCE_THRESHOLD_NANOS) {
      EventLoops.executeUnlessShutDown(dialer.eventLoop(), this::checkRetransmissions);
    }
  }

  private void checkRetransmissions() {
    NettyConnection connection = current;
    if (open && !retransmitting && connection != null && connection.isRetransmitting()) {
      retransmitting = true;
      attemptCount = 0;
      startAttempt();
    }
  }

  private void startAttempt() {
    if (needsConnection()) {
      attemptCount++;
      boolean isProbe = retransmitting && attemptCount == 1;
      Future<Channel> socket = dialer.openSocket(isProbe ? PROBE_TIMEOUT_MS : CONNECT_TIMEOUT_MS);
      socket.addListener(_ -> completeAttempt(socket, isProbe));
      scheduleRetry();
    }
  }

  private void completeAttempt(Future<Channel> socket, boolean isProbe) {
    if (!socket.isSuccess()) {
      logFailure(socket.cause());
      // Attempts overlap, so another one may have connected meanwhile.
      if (current == null) {
        handler.onAttemptFailed();
      }
    } else if (!needsConnection() || (retransmitting && isProbe)) {
      retransmitting = false;
      var _ = socket.getNow().close();
    } else {
      adoptSocket(socket.getNow());
    }
  }

  private void adoptSocket(Channel socket) {
    NettyConnection replaced = current;
    if (replaced != null) {
      replaced.closeWithFailure(new IOException("connection replaced after packet loss"));
    }
    NettyConnection connection = dialer.createConnection(this);
    connection.setSendListener(this::checkSilence);
    current = connection;
    var _ =
        dialer
            .eventLoop()
            .schedule(
                () -> dialer.startHandshake(socket, connection),
                handler.getHandshakeDelay().toNanos(),
                TimeUnit.NANOSECONDS);
  }

  private void retryAttempt() {
    retryScheduled = false;
    startAttempt();
  }

  private void scheduleRetry() {
    if (!retryScheduled && needsConnection()) {
      retryScheduled = true;
      long backoffExponent =
          Math.max(
              failedHandshakeCount,
              isDataConnection() ? attemptCount / DATA_ATTEMPTS_PER_BACKOFF_STEP : 0);
      int intervalMs = RETRY_INTERVAL_MS << Math.min(backoffExponent, MAX_BACKOFF_EXPONENT);
      int delayMs = ThreadLocalRandom.current().nextInt(intervalMs / 2, intervalMs);
      var _ = dialer.eventLoop().schedule(this::retryAttempt, delayMs, TimeUnit.MILLISECONDS);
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
