package dev.freezeframe.client;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.hc.core5.http.HttpException;

/**
 * Sends bulk transfers to the followers in rotation, so that they do not load the leader. A request
 * that fails goes to the next follower, and finally the caller turns to the leader. Thread-safe.
 */
public final class FollowerConnection {
  /** Longer than a follower takes to replace a worker that does not answer. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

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
    return tracker.getEndpoints().size() > 1;
  }

  /** Returns nothing if no follower completes {@code call}. */
  public <T> Optional<T> tryCall(ApiCall call, ReplyReader<T> reader) {
    return tryFollowers(_ -> call, reader);
  }

  /** Returns whether a follower has accepted {@code call} with a protobuf body. */
  public boolean tryUpload(ApiCall call, ApiCall.BodyWriter writer) {
    return tryFollowers(
            connection ->
                call.withBody(
                    MediaTypes.PROTOBUF,
                    output -> writer.writeTo(limitWriteTime(output, connection))),
            InputStream::readAllBytes)
        .isPresent();
  }

  private <T> Optional<T> tryFollowers(
      Function<HttpsConnection, ApiCall> callFactory, ReplyReader<T> reader) {
    List<URI> followers = new ArrayList<>(tracker.getEndpoints());
    followers.remove(tracker.getPresumedLeader());
    Collections.rotate(followers, callCount.incrementAndGet());
    for (URI follower : followers) {
      HttpsConnection connection = pool.acquireConnection(follower);
      try {
        connection.ensureConnected();
        try (var reply =
            new ResponseStream(
                connection.sendRequest(callFactory.apply(connection), STALL_TIMEOUT),
                connection,
                pool::releaseConnection)) {
          if (reply.isSuccessful()) {
            return Optional.of(reader.readReply(reply));
          }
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

  /** A socket has no write timeout, and the kernel of a stalled follower keeps it open. */
  private static OutputStream limitWriteTime(OutputStream output, HttpsConnection connection) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        var written = new CompletableFuture<Boolean>();
        var _ =
            written
                .completeOnTimeout(false, STALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .thenAccept(
                    inTime -> {
                      if (!inTime) {
                        connection.close();
                      }
                    });
        try {
          out.write(buffer, offset, length);
          out.flush();
        } finally {
          written.complete(true);
        }
      }
    };
  }
}
