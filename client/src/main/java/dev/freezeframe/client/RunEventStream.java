package dev.freezeframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunEvent;
import dev.freezeframe.api.run.RunStatus;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The server-sent events of one run, for one reading thread. After a failover it continues behind
 * the last epoch that it delivered. The stream does not end with the run, which may be restarted.
 */
public final class RunEventStream implements AutoCloseable {
  private final ClusterConnection connection;
  private final String run;
  private volatile Subscription subscription;
  private volatile boolean closed;
  private @Nullable String lastEventId;

  private record Subscription(ResponseStream stream, BufferedReader reader) {}

  RunEventStream(ClusterConnection connection, String run) {
    this.connection = connection;
    this.run = run;
    this.subscription = openSubscription();
  }

  /**
   * Blocks until the next event. The first one is the current status.
   *
   * @return empty once the stream has been closed
   * @throws ClientException if the run has been deleted or no leader answers; a later call tries
   *     again
   */
  public Optional<RunEvent> readEvent() {
    while (!closed) {
      try {
        Optional<RunEvent> event = parseEvent(subscription.reader());
        if (event.isPresent()) {
          return event;
        }
      } catch (JsonProcessingException e) {
        throw new ClientException(
            ClientException.Kind.UNREACHABLE,
            "cannot parse the server's event: " + e.getOriginalMessage());
      } catch (IOException e) {
        subscription.stream().close();
        if (!closed) {
          subscription = openSubscription();
        }
      }
    }
    subscription.stream().close();
    return Optional.empty();
  }

  private Subscription openSubscription() {
    ResponseStream stream =
        connection.openLeaderStream(
            ApiCall.get("/v1/runs/{run}/events", run).withQuery("after_epoch", lastEventId));
    return new Subscription(stream, new BufferedReader(new InputStreamReader(stream, UTF_8)));
  }

  /** Reads one block of lines, and returns empty for a heartbeat or an unknown kind of event. */
  private Optional<RunEvent> parseEvent(BufferedReader reader) throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = reader.readLine(); !"".equals(line); line = reader.readLine()) {
      if (line == null) {
        throw new EOFException("the event stream has ended");
      }
      String[] field = line.split(": ", 2);
      fields.put(field[0], field[field.length - 1]);
    }
    lastEventId = fields.getOrDefault("id", lastEventId);
    byte[] data = fields.getOrDefault("data", "").getBytes(UTF_8);
    return switch (fields.getOrDefault("event", "")) {
      case RunEvent.EpochStarted.NAME ->
          Optional.of(new RunEvent.EpochStarted(Json.read(data, HistoryEntry.class)));
      case RunEvent.StatusChanged.NAME ->
          Optional.of(new RunEvent.StatusChanged(Json.read(data, RunStatus.class)));
      default -> Optional.empty();
    };
  }

  /** Ends the stream, from any thread. */
  @Override
  public void close() {
    closed = true;
    subscription.stream().close();
  }
}
