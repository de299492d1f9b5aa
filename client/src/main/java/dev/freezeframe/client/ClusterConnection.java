package dev.freezeframe.client;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;

/**
 * Sends requests to whichever replica leads, and repeats them unchanged across a failover.
 * Thread-safe. Every method throws {@link ClientException}.
 */
public final class ClusterConnection implements AutoCloseable {
  private static final int MAX_ERROR_BYTES = 1 << 20;

  private interface RequestSender {
    ClassicHttpResponse send(HttpsConnection connection, ApiCall call, Duration readTimeout)
        throws IOException, HttpException;
  }

  private interface ReplyReader<T> {
    T read(ResponseStream reply) throws IOException;
  }

  private final ConnectionPool pool;
  private final LeaderTracker tracker;
  private final FollowerConnection followers;
  private final Duration failoverTimeout;

  ClusterConnection(ClientConfig config, Duration failoverTimeout) throws IOException {
    this.pool = new ConnectionPool(config);
    this.tracker = new LeaderTracker(config.endpoints(), pool);
    this.followers = new FollowerConnection(pool, tracker);
    this.failoverTimeout = failoverTimeout;
  }

  public FollowerConnection getFollowers() {
    return followers;
  }

  /** Sends {@code call} and parses its JSON reply. */
  public <T> T send(ApiCall call, Class<T> replyType) {
    try {
      return Json.read(send(call), replyType);
    } catch (IOException e) {
      throw new ClientException(
          ClientException.Kind.OUTCOME_UNKNOWN,
          "cannot parse the server's reply: " + e.getMessage());
    }
  }

  /** Sends {@code call} and returns the body of its reply. */
  public byte[] send(ApiCall call) {
    return executeCall(
        call, HttpsConnection::sendRequest, reply -> readAndRelease(reply, Integer.MAX_VALUE));
  }

  /** Sends {@code call} and returns once its reply begins. A failure after that is not retried. */
  public ResponseStream openStream(ApiCall call) {
    return executeCall(call, HttpsConnection::sendRequest, this::detachStream);
  }

  /** Like {@link #openStream}, but a read fails as soon as another replica leads. */
  public ResponseStream openLeaderStream(ApiCall call) {
    return executeCall(call, HttpsConnection::sendRequest, reply -> reply);
  }

  /**
   * Opens a stream in both directions. The server must begin its reply before it reads the body.
   */
  public DuplexStream openDuplex(ApiCall call) {
    return executeCall(
        call,
        HttpsConnection::startDuplexRequest,
        reply -> new DuplexStream(detachStream(reply), reply.getConnection().openRequestBody()));
  }

  /** Returns the endpoint that the next request goes to, which after a success is the leader. */
  public URI getPresumedLeader() {
    return tracker.getPresumedLeader();
  }

  private <T> T executeCall(ApiCall call, RequestSender sender, ReplyReader<T> reader) {
    RetryPolicy retryPolicy = new RetryPolicy(call, tracker, failoverTimeout);
    while (true) {
      URI endpoint = tracker.getPresumedLeader();
      // The failure of an idle connection would leave open whether the server got the request.
      HttpsConnection connection =
          call.isIdempotent() ? pool.acquireConnection(endpoint) : pool.createConnection(endpoint);
      boolean requestStarted = false;
      tracker.watchConnection(connection);
      try {
        connection.ensureConnected();
        if (!call.isIdempotent()) {
          // Aborting it would turn a slow follower's redirect into an unknown outcome.
          tracker.unwatchConnection(connection);
          connection.checkOpen();
        }
        requestStarted = true;
        ResponseStream reply =
            new ResponseStream(
                sender.send(connection, call, call.getServerWait().plus(failoverTimeout)),
                connection,
                this::releaseConnection);
        if (reply.isSuccessful()) {
          return reader.read(reply);
        }
        ApiError error = parseError(reply.getHttpStatus(), readAndRelease(reply, MAX_ERROR_BYTES));
        retryPolicy.onErrorReply(
            endpoint, reply.getHttpStatus(), error, reply.findHeader("Location"));
      } catch (IOException | HttpException e) {
        releaseConnection(connection, false);
        pool.evictConnections(endpoint);
        retryPolicy.onConnectionFailure(endpoint, e, requestStarted);
      } catch (UncheckedIOException e) {
        releaseConnection(connection, false);
        throw e;
      }
    }
  }

  private static byte[] readAndRelease(ResponseStream reply, int maxBytes) throws IOException {
    try (reply) {
      return reply.readNBytes(maxBytes);
    }
  }

  /** Lets {@code reply} outlive the leadership of the replica that sends it. */
  private ResponseStream detachStream(ResponseStream reply) {
    tracker.unwatchConnection(reply.getConnection());
    return reply;
  }

  private void releaseConnection(HttpsConnection connection, boolean reusable) {
    tracker.unwatchConnection(connection);
    pool.releaseConnection(connection, reusable);
  }

  private static ApiError parseError(int httpStatus, byte[] body) {
    try {
      return Json.read(body, ApiError.class);
    } catch (IOException e) {
      return ApiError.of(
          ErrorCode.INTERNAL_ERROR, "HTTP status " + httpStatus + " without an error document");
    }
  }

  @Override
  public void close() {
    tracker.close();
    pool.close();
  }
}
