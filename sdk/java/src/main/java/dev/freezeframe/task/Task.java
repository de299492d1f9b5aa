package dev.freezeframe.task;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The channels, variables and safepoints of the task that runs this process. Thread-safe.
 *
 * <p>Nothing is buffered: each call takes effect at the worker before it returns. Every method
 * throws {@link TaskException} if the worker refuses the call or cannot be reached.
 */
public final class Task implements AutoCloseable {
  private static final String SOCKET_VARIABLE = "FREEZEFRAME_SOCKET";

  private final ConnectionPool pool;

  /** Carries {@code receive} and {@code safepoint}. It is {@link #pool} in a preemptive task. */
  private final ConnectionPool safepointPool;

  private Task(Path socketPath, Safepoints safepoints) {
    pool = new ConnectionPool(socketPath, Safepoints.PREEMPTIVE);
    safepointPool =
        safepoints == Safepoints.COOPERATIVE ? new ConnectionPool(socketPath, safepoints) : pool;
  }

  /** Connects to the worker with {@link Safepoints#PREEMPTIVE}. */
  public static Task connect() {
    return connect(Safepoints.PREEMPTIVE);
  }

  /** Connects to the worker whose socket is named in the environment. */
  public static Task connect(Safepoints safepoints) {
    String socketPath = System.getenv(SOCKET_VARIABLE);
    if (socketPath == null) {
      throw new TaskException(
          SOCKET_VARIABLE + " is not set: this process is not part of a Freezeframe task");
    }
    return connect(safepoints, Path.of(socketPath));
  }

  /** Connects to the worker at {@code socketPath}. */
  public static Task connect(Safepoints safepoints, Path socketPath) {
    return new Task(socketPath, safepoints);
  }

  /** Sends a message to a task in {@code sends_to}. It never waits for the receiver. */
  public void send(String receiver, byte[] payload) {
    sendBatch(receiver, List.of(payload));
  }

  /** Sends several messages, which take effect together. */
  public void sendBatch(String receiver, List<byte[]> payloads) {
    pool.call(Frames.encodeSend(receiver, payloads));
  }

  /** Waits for a message. Empty once every sender has succeeded or closed and nothing is left. */
  public Optional<Message> receive() {
    return receiveBatch(1).stream().findFirst();
  }

  /**
   * Waits for a message for up to {@code timeout}, frozen time excluded.
   *
   * @throws TimeoutException if none has arrived; no message is lost
   */
  public Optional<Message> receive(Duration timeout) throws TimeoutException {
    return receiveBatch(1, timeout).stream().findFirst();
  }

  /** Waits for a message and returns up to {@code maxCount}. Empty at the end of the stream. */
  public List<Message> receiveBatch(int maxCount) {
    return Frames.decodeMessages(callReceive(maxCount, Frames.NO_TIMEOUT));
  }

  /** Combines {@link #receiveBatch(int)} with the timeout of {@link #receive(Duration)}. */
  public List<Message> receiveBatch(int maxCount, Duration timeout) throws TimeoutException {
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("timeout must not be negative, but is " + timeout);
    }
    ByteBuffer reply = callReceive(maxCount, TimeUnit.MICROSECONDS.convert(timeout));
    if (reply.get(0) == Frames.TIMEOUT) {
      throw new TimeoutException("no message arrived within " + timeout);
    }
    return Frames.decodeMessages(reply);
  }

  /** Ends the channel to {@code receiver} after the messages already sent. */
  public void closeChannel(String receiver) {
    pool.call(Frames.encodeCloseChannel(receiver));
  }

  /**
   * Publishes a variable for the debugger.
   *
   * @param value null, a Boolean, a finite Number, a String, an enum, or a Collection or Map of
   *     those
   */
  public void setState(String name, @Nullable Object value) {
    pool.call(Frames.encodeSetState(name, JsonEncoder.encodeValue(value)));
  }

  /** Marks a location at which a breakpoint, a step or a cooperative pause can stop the task. */
  public void safepoint(String label) {
    safepointPool.call(Frames.encodeSafepoint(label));
  }

  /** Disconnects. The channels stay open until they are closed or the task succeeds. */
  @Override
  public void close() {
    pool.close();
    safepointPool.close();
  }

  private ByteBuffer callReceive(int maxCount, long timeoutMicros) {
    if (maxCount < 1) {
      throw new IllegalArgumentException("maxCount must be at least 1, but is " + maxCount);
    }
    return safepointPool.call(Frames.encodeReceive(maxCount, timeoutMicros));
  }
}
