package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.EpochCommand;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The validated body of a pause, resume, restart or step. */
record ParsedCommand(String run, String user, EpochCommand.KindCase kind, CommandRequest request) {
  private static final int MAX_COMMAND_ID_LENGTH = 256;
  private static final int MAX_REASON_LENGTH = 1024;

  static ParsedCommand readCommand(ApiExchange exchange, EpochCommand.KindCase kind)
      throws IOException {
    ParsedCommand command =
        new ParsedCommand(
            exchange.getPathParameter("run"),
            exchange.getUser().getName(),
            kind,
            exchange.readJson(CommandRequest.class));
    command.checkFieldsApply();
    return command;
  }

  /**
   * Scopes a command ID to a user and a kind of request, so no other request is taken for its
   * retry.
   */
  static String qualifyCommandId(String user, String requestKind, @Nullable String commandId) {
    String checkedId = RequestValues.checkLength("command_id", commandId, MAX_COMMAND_ID_LENGTH);
    return checkedId.isEmpty() ? "" : user + "/" + requestKind + "/" + checkedId;
  }

  /** Returns a command with the fields that all kinds have. */
  EpochCommand.Builder createCommand() {
    EpochCommand.Builder command =
        EpochCommand.newBuilder()
            .setUser(user)
            .setCommandId(qualifyCommandId(user, Json.formatEnum(kind), request.commandId()))
            .setReason(RequestValues.checkLength("reason", request.reason(), MAX_REASON_LENGTH));
    if (request.expectedEpoch() != null) {
      command.setExpectedEpoch(
          RequestValues.checkRange("expected_epoch", request.expectedEpoch(), 0, Long.MAX_VALUE));
    }
    if (request.shownHitCount() != null) {
      command.setShownHitCount(
          (int)
              RequestValues.checkRange(
                  "shown_hit_count", request.shownHitCount(), 0, Integer.MAX_VALUE));
    }
    return command;
  }

  Duration getTimeout(Duration defaultTimeout) {
    return RequestValues.toTimeout(request.timeoutMs(), defaultTimeout);
  }

  int getTaskIndex(RunView view) {
    if (request.task() == null) {
      throw ApiException.createInvalidRequest("field \"task\" is missing or null");
    }
    return view.graph().getTaskIndex(request.task());
  }

  private void checkFieldsApply() {
    boolean restart = kind == EpochCommand.KindCase.RESTART;
    checkFieldApplies("ttl_ms", request.ttlMs(), kind == EpochCommand.KindCase.PAUSE);
    checkFieldApplies(
        "shown_hit_count",
        request.shownHitCount(),
        kind == EpochCommand.KindCase.RESUME || kind == EpochCommand.KindCase.STEP);
    checkFieldApplies("task", request.task(), restart || kind == EpochCommand.KindCase.STEP);
    checkFieldApplies("glob", request.glob(), restart);
    checkFieldApplies("lost", request.lost(), restart);
    checkFieldApplies("command", request.command(), restart);
    checkFieldApplies("env", request.env(), restart);
    checkFieldApplies("sources", request.sources(), restart);
    checkFieldApplies("local_copies", request.localCopies(), restart);
    checkFieldApplies("inputs", request.inputs(), restart);
    checkFieldApplies("uploaded_inputs", request.uploadedInputs(), restart);
    checkFieldApplies("rerun_consumers", request.rerunConsumers(), restart);
    checkFieldApplies("dry_run", request.dryRun(), restart);
  }

  private void checkFieldApplies(String field, @Nullable Object value, boolean applies) {
    if (value != null && !applies) {
      throw ApiException.createInvalidRequest(
          "field \"" + field + "\" does not apply to " + Json.formatEnum(kind));
    }
  }
}
