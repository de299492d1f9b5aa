package dev.freezeframe.coordinator.http.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunEvent;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.RunDocuments;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.User;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Streams a run's epochs and status as server-sent events. Event IDs are epochs, which come from
 * the replicated history, so any later leader can continue a stream.
 */
record EventRoute(ApiServices services) implements RouteGroup {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs/{run}/events", User.Role.VIEWER, this::streamEvents);
  }

  /**
   * Ends when the token is revoked, or fails when the client, the run or the leadership is gone.
   */
  private void streamEvents(ApiExchange exchange) throws IOException, InterruptedException {
    RunReport report =
        RunReports.readReport(services.coordinator(), exchange.getPathParameter("run"));
    long sentEpoch =
        exchange
            .findHeader("Last-Event-ID")
            .or(() -> exchange.findQueryParameter("after_epoch"))
            .map(text -> RequestValues.parseLong("after_epoch", text, 0, Long.MAX_VALUE))
            .orElse(report.run().header().getEpoch());
    OutputStream output = new BufferedOutputStream(exchange.startResponse("text/event-stream"));
    Optional<RunStatus> sentStatus = Optional.empty();
    while (services.authenticator().isCurrent(exchange.getUser())) {
      for (HistoryEntry entry : RunDocuments.listHistory(report.run(), sentEpoch)) {
        writeEvent(output, RunEvent.EpochStarted.NAME, entry.epoch(), entry);
      }
      RunStatus status = StatusBuilder.buildStatus(report);
      if (sentStatus.equals(Optional.of(status))) {
        output.write(":\n\n".getBytes(UTF_8));
      } else {
        writeEvent(output, RunEvent.StatusChanged.NAME, status.epoch(), status);
      }
      output.flush();
      sentEpoch = status.epoch();
      sentStatus = Optional.of(status);
      report =
          RunReports.awaitFreezeCommit(
              services.coordinator(), waitForChange(report.run().header()));
    }
  }

  /**
   * Waits for the next report. The start of a freeze does not end the wait: listing every live task
   * as missing would compete with the acknowledgements, and the freeze is usually complete in time.
   */
  private RunReport waitForChange(RunHeader sent) throws InterruptedException {
    Predicate<RunHeader> hasChanged =
        header ->
            header.getState() != RunHeader.State.PARTIALLY_FROZEN
                && (header.getDirectiveVersion() != sent.getDirectiveVersion()
                    || header.getState() != sent.getState()
                    || header.getHitsCount() != sent.getHitsCount());
    return Futures.await(
        services
            .coordinator()
            .awaitRun(
                sent.getId(),
                hasChanged,
                RunStates.isFinished(sent) ? HEARTBEAT_INTERVAL : PROGRESS_INTERVAL));
  }

  private static void writeEvent(OutputStream output, String name, long epoch, Object document)
      throws IOException {
    output.write(("event: " + name + "\nid: " + epoch + "\ndata: ").getBytes(UTF_8));
    output.write(Json.toBytes(document));
    output.write("\n\n".getBytes(UTF_8));
  }
}
