package dev.freezeframe.client;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.hc.core5.http.HttpException;

/**
 * Sends bulk transfers to the followers in rotation, so that they do not load the leader. A request
 * that fails goes to the next follower, and finally the caller turns to the leader. Thread-safe.
 */
public final class FollowerConnection {
  /** Reads a successful reply, from its beginning each time that it is called. */
  public interface ReplyReader<T> {
    T readReply(InputStream reply) throws IOException;
  }

  private final ConnectionPool pool;
  private final LeaderTracker tracker;
  private final AtomicInteger callCount = new AtomicInteger((int) System.nanoTime());

  FollowerConnection(ConnectionPool pool, LeaderTracker tracker) {
    this.pool = pool;
    this.tracker = tracker;
  }

  public boolean hasFollowers() {
    return tracker.getConfiguredEndpoints().size() > 1;
  }

  /** Returns nothing if no follower completes {@code call}. */
  public <T> Optional<T> tryCall(ApiCall call, ReplyReader<T> reader) {
    return tryFollowers(_ -> call, reader);
  }

  /** Returns whether a follower has accepted {@code call} with a protobuf body. */
  public boolean tryUpload(ApiCall call, ApiCall.BodyWriter writer) {
    return tryFollowers(
            monitor ->
                call.withBody(
                    MediaTypes.PROTOBUF, output -> writer.writeTo(monitor.observeWrites(output))),
            InputStream::readAllBytes)
        .isPresent();
  }

  private <T> Optional<T> tryFollowers(
      Function<StallMonitor, ApiCall> callFactory, ReplyReader<T> reader) {
    List<URI> followers = new ArrayList<>(tracker.getConfiguredEndpoints());
    followers.remove(tracker.getPresumedLeader());
    Collections.rotate(followers, callCount.incrementAndGet());
    for (URI follower : followers) {
      HttpsConnection connection = pool.acquireConnection(follower);
      try {
        Optional<T> result = executeCall(connection, callFactory, reader);
        if (result.isPresent()) {
          return result;
        }
      } catch (IOException | HttpException _) {
        connection.close();
        pool.evictConnections(follower);
      } catch (ClientException e) {
        // A superseded attempt fails the download on every replica.
        if (e.getError().hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  private <T> Optional<T> executeCall(
      HttpsConnection connection,
      Function<StallMonitor, ApiCall> callFactory,
      ReplyReader<T> reader)
      throws IOException, HttpException {
    connection.ensureConnected(StallMonitor.HEALTH_TIMEOUT);
    try (var monitor = new StallMonitor(connection, pool);
        var reply =
            new ResponseStream(
                connection.sendRequest(callFactory.apply(monitor), StallMonitor.STALL_TIMEOUT),
                connection,
                (released, reusable) -> {
                  monitor.close();
                  pool.releaseConnection(released, reusable);
                })) {
      return reply.isSuccessful()
          ? Optional.of(reader.readReply(monitor.observeReads(reply)))
          : Optional.empty();
    }
  }
}
