package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.protocol.User;
import java.io.BufferedOutputStream;
import java.io.IOException;

/** The HTTP routes of {@code inspect}, {@code channels}, {@code messages} and {@code snapshot}. */
public final class InspectionRoutes implements RouteGroup {
  private static final int SNAPSHOT_BUFFER_BYTES = 64 << 10;

  private final Inspector inspector;

  public InspectionRoutes(Inspector inspector) {
    this.inspector = inspector;
  }

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs/{run}/inspect", User.Role.VIEWER, this::inspectTask);
    router.get("/v1/runs/{run}/channels", User.Role.VIEWER, this::listChannels);
    router.get("/v1/runs/{run}/messages", User.Role.VIEWER, this::listMessages);
    router.get("/v1/runs/{run}/snapshot", User.Role.VIEWER, this::writeSnapshot);
  }

  private void inspectTask(ApiExchange exchange) throws IOException, InterruptedException {
    exchange.sendJson(
        inspector.inspectTask(
            exchange.getPathParameter("run"), exchange.getQueryParameter("task")));
  }

  private void listChannels(ApiExchange exchange) throws IOException, InterruptedException {
    exchange.sendJson(
        inspector.listChannels(
            exchange.getPathParameter("run"), exchange.findQueryParameter("task")));
  }

  private void listMessages(ApiExchange exchange) throws IOException, InterruptedException {
    var query =
        new Inspector.MessageQuery(
            exchange.getQueryParameter("sender"),
            exchange.getQueryParameter("receiver"),
            exchange.findLongParameter("after", 0, Long.MAX_VALUE).orElse(0),
            (int)
                exchange
                    .findLongParameter("limit", 1, MessagePage.MAX_LIMIT)
                    .orElse(MessagePage.DEFAULT_LIMIT),
            exchange.findLongParameter("epoch", 0, Long.MAX_VALUE));
    exchange.sendJson(inspector.listMessages(exchange.getPathParameter("run"), query));
  }

  private void writeSnapshot(ApiExchange exchange) throws IOException, InterruptedException {
    Inspector.Snapshot snapshot = inspector.readSnapshot(exchange.getPathParameter("run"));
    var output =
        new BufferedOutputStream(exchange.startResponse(MediaTypes.JSON), SNAPSHOT_BUFFER_BYTES);
    snapshot.writeJson(output);
    output.flush();
  }
}
