package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.StepCommand;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.time.Duration;

/**
 * Pause, resume and step. A pause reads no state first and visits the control thread once, so it
 * costs the two commits of the protocol and nothing else.
 */
record CommandRoutes(CoordinatorService service) implements RouteGroup {
  private static final Duration MAX_TTL = Duration.ofDays(365);

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs/{run}/pause", User.Role.ENGINEER, this::pauseRun);
    router.post("/v1/runs/{run}/resume", User.Role.ENGINEER, this::resumeRun);
    router.post("/v1/runs/{run}/step", User.Role.ENGINEER, this::stepTask);
  }

  private void pauseRun(ApiExchange exchange) throws IOException, InterruptedException {
    ParsedCommand parsed = ParsedCommand.readCommand(exchange, EpochCommand.KindCase.PAUSE);
    PauseCommand.Builder pause = PauseCommand.newBuilder();
    Long ttlMs = parsed.request().ttlMs();
    if (ttlMs != null) {
      pause.setTtlMs(RequestValues.checkRange("ttl_ms", ttlMs, 1, MAX_TTL.toMillis()));
    }
    exchange.sendJson(
        executeCommand(
            parsed, parsed.createCommand().setPause(pause), CommandRequest.DEFAULT_PAUSE_TIMEOUT));
  }

  private void resumeRun(ApiExchange exchange) throws IOException, InterruptedException {
    ParsedCommand parsed = ParsedCommand.readCommand(exchange, EpochCommand.KindCase.RESUME);
    exchange.sendJson(
        executeCommand(
            parsed,
            parsed.createCommand().setResume(ResumeCommand.getDefaultInstance()),
            CommandRequest.DEFAULT_PAUSE_TIMEOUT));
  }

  private void stepTask(ApiExchange exchange) throws IOException, InterruptedException {
    ParsedCommand parsed = ParsedCommand.readCommand(exchange, EpochCommand.KindCase.STEP);
    int task = parsed.getTaskIndex(Futures.await(service.getRun(parsed.run())));
    exchange.sendJson(
        executeCommand(
            parsed,
            parsed.createCommand().setStep(StepCommand.newBuilder().setTask(task)),
            CommandRequest.DEFAULT_RESTART_TIMEOUT));
  }

  private RunStatus executeCommand(
      ParsedCommand parsed, EpochCommand.Builder command, Duration defaultTimeout)
      throws InterruptedException {
    command.setFingerprint(RequestFingerprints.computeCommandFingerprint(command.build()));
    CommandResult result =
        Futures.await(
            service.executeCommand(
                parsed.run(), command.build(), parsed.getTimeout(defaultTimeout)));
    RunReport report = RunReports.awaitFreezeCommit(service, result.report());
    if (command.hasPause() && !report.run().getEpoch().equals(result.commandEpoch())) {
      throw RefusalException.createStaleEpoch(
          "the pause of epoch " + result.commandEpoch() + " has been overtaken",
          report.run().history().getLast());
    }
    return StatusBuilder.buildCommandReply(new CommandResult(result.commandEpoch(), report));
  }
}
