package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.protocol.LogRecord;

/**
 * A request that changes a token or a drain. It takes effect once if it has a {@code command_id},
 * so that a copy which arrives late does not undo a later request. The caller holds a lock from
 * {@link #isRepeated} until {@link #commitRecord} returns.
 */
record ClusterCommand(CoordinatorService coordinator, String commandId) {
  /** {@code kind} names the change and its subject. */
  static ClusterCommand parse(CoordinatorService coordinator, ApiExchange exchange, String kind) {
    return new ClusterCommand(
        coordinator,
        ParsedCommand.qualifyCommandId(
            exchange.getUser().getName(),
            kind,
            exchange.findQueryParameter("command_id").orElse("")));
  }

  boolean isRepeated() throws InterruptedException {
    return Futures.await(coordinator.hasCommandId(commandId));
  }

  void commitRecord(LogRecord.Builder record) throws InterruptedException {
    Futures.await(coordinator.commitRecord(record.setClusterCommandId(commandId).build()));
  }
}
