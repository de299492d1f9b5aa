package dev.freezeframe.client.storage;

import dev.freezeframe.api.storage.LogMatches;
import dev.freezeframe.api.storage.LogPage;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClusterConnection;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Reads the output of attempts, live or finished. */
public final class LogClient {
  private static final Duration FOLLOW_INTERVAL = Duration.ofMillis(200);
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(10);

  private final ClusterConnection connection;

  public LogClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /**
   * Reads one page.
   *
   * @param attempt by default the current one
   * @param offset counts from the end if it is negative
   */
  public LogPage readPage(String run, String task, OptionalInt attempt, long offset) {
    ApiCall call =
        ApiCall.get("/v1/runs/{run}/logs", run)
            .withQuery("task", task)
            .withQuery("offset", offset)
            .withQuery("attempt", attempt.isPresent() ? attempt.getAsInt() : null);
    return connection.send(call, LogPage.class);
  }

  /** Searches the logs of the tasks that match {@code glob}, or of all if it is null. */
  public LogMatches searchLogs(
      String run, String pattern, @Nullable String glob, @Nullable Integer maxLineCount) {
    return connection.send(
        ApiCall.get("/v1/runs/{run}/log-matches", run)
            .withQuery("pattern", pattern)
            .withQuery("glob", glob)
            .withQuery("limit", maxLineCount)
            .withServerWait(SEARCH_TIMEOUT),
        LogMatches.class);
  }

  /**
   * Copies what one attempt has printed so far or, with {@code follow}, until it ends. Returns its
   * number.
   */
  public int copyLog(
      String run, String task, OptionalInt attempt, boolean follow, OutputStream output)
      throws IOException, InterruptedException {
    LogPage page = readPage(run, task, attempt, 0);
    long initialSizeBytes = page.sizeBytes();
    while (true) {
      output.write(page.decodeData());
      output.flush();
      if (page.complete()
          || (!follow && page.nextOffset() >= Math.min(initialSizeBytes, page.sizeBytes()))) {
        return page.attempt();
      }
      if (page.nextOffset() >= page.sizeBytes()) {
        Thread.sleep(FOLLOW_INTERVAL);
      }
      page = readPage(run, task, OptionalInt.of(page.attempt()), page.nextOffset());
    }
  }
}
