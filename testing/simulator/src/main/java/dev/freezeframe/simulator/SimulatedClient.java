package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.inspection.LeaderCopies;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointDeleted;
import dev.freezeframe.protocol.BreakpointSet;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to any replica that believes that it leads, repeats them until one answers, and
 * checks the replies.
 */
final class SimulatedClient {
  static final Duration COMMAND_TIMEOUT = Duration.ofMillis(500);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** Changes the options of each submission. */
  Consumer<RunCreated.Builder> optionsEditor = _ -> {};

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Simulation simulation;
  private final Map<String, EpochCommand> commands = new HashMap<>();
  private final Map<String, Epoch> commandEpochs = new HashMap<>();
  private int requestCount;

  SimulatedClient(Simulation simulation) {
    this.simulation = simulation;
  }

  String createRequestId() {
    return "request-" + ++requestCount;
  }

  PendingReply<String> submitRun(Workload workload) {
    return submitRun(workload, workload.createPlan());
  }

  PendingReply<String> submitRun(Workload workload, WorkflowPlan plan) {
    String key = createRequestId();
    simulation.state.addWorkload(key, workload);
    RunCreated.Builder edited = workload.options().toBuilder().setIdempotencyKey(key);
    optionsEditor.accept(edited);
    RunCreated options = edited.build();
    return new Call<>(service -> service.submitRun(plan, options), _ -> {}).start();
  }

  PendingReply<String> revisePlan(String run, WorkflowPlan plan, PlanRevised options) {
    return new Call<>(service -> service.revisePlan(run, plan, options), _ -> {}).start();
  }

  PendingReply<Long> appendTask(String run, TaskAppended appended) {
    // Like the HTTP route, it does not believe a deposed leader that does not know the run.
    return new Call<Long>(
            service ->
                service.confirmLeadership().thenCompose(_ -> service.appendTask(run, appended)),
            _ -> {})
        .start();
  }

  PendingReply<Long> commitRecord(LogRecord.Builder record) {
    return new Call<>(service -> service.commitRecord(record.build()), _ -> {}).start();
  }

  PendingReply<Long> setBreakpoint(String run, Breakpoint.Builder breakpoint) {
    return commitRecord(
        LogRecord.newBuilder()
            .setRun(run)
            .setBreakpointSet(
                BreakpointSet.newBuilder()
                    .setCommandId(createRequestId())
                    .setBreakpoint(breakpoint)));
  }

  PendingReply<Long> deleteBreakpoint(String run, int id) {
    return commitRecord(
        LogRecord.newBuilder()
            .setRun(run)
            .setBreakpointDeleted(
                BreakpointDeleted.newBuilder().setCommandId(createRequestId()).setId(id)));
  }

  /** Executes a command, after giving the builder a command ID if it has none. */
  PendingReply<CommandResult> executeCommand(String run, EpochCommand.Builder builder) {
    if (builder.getCommandId().isEmpty()) {
      builder.setCommandId(createRequestId());
    }
    EpochCommand command = builder.build();
    commands.put(command.getCommandId(), command);
    Epoch minEpoch = new Epoch(simulation.state.getRun(run).getHeader().getEpoch());
    boolean isForAddedTask =
        findLastTask(command) >= simulation.state.getWorkload(run).tasks().size();
    return new Call<>(
            service ->
                isForAddedTask
                    ? resolveAndExecute(service, run, command)
                    : service.executeCommand(run, command, COMMAND_TIMEOUT),
            result -> checkResult(command, minEpoch, result))
        .start();
  }

  PendingReply<RunReport> getStatus(String run) {
    Epoch minEpoch = new Epoch(simulation.state.getRun(run).getHeader().getEpoch());
    return new Call<RunReport>(
            service -> service.confirmLeadership().thenCompose(_ -> service.getReport(run)),
            report -> checkReport(report, minEpoch))
        .start();
  }

  PendingReply<ClusterView> getCluster() {
    return new Call<>(CoordinatorService::getCluster, _ -> {}).start();
  }

  PendingReply<Optional<WorkerAddress>> planWorker(String run, int task) {
    return new Call<>(service -> service.planWorker(run, task), _ -> {}).start();
  }

  /** Returns the epoch that the sender of a committed command expected. */
  Optional<Epoch> getExpectedEpoch(EpochCommand committed) {
    EpochCommand sent = commands.getOrDefault(committed.getCommandId(), committed);
    return sent.hasExpectedEpoch()
        ? Optional.of(new Epoch(sent.getExpectedEpoch()))
        : Optional.empty();
  }

  /** Returns whether the sender of a committed command asked for {@code --rerun-consumers}. */
  boolean rerunsConsumers(EpochCommand committed) {
    return commands
        .getOrDefault(committed.getCommandId(), committed)
        .getRestart()
        .getRerunConsumers();
  }

  private void checkResult(EpochCommand command, Epoch minEpoch, CommandResult result) {
    checkReport(result.report(), minEpoch);
    Epoch firstEpoch =
        commandEpochs.computeIfAbsent(command.getCommandId(), _ -> result.commandEpoch());
    Property.P3_MONOTONIC_EPOCHS.check(
        firstEpoch.equals(result.commandEpoch()),
        () -> command.getCommandId() + " was given two epochs");
    Epoch reportedEpoch = result.report().run().getEpoch();
    Property.P1_TRUTHFUL_FREEZE.check(
        !command.hasPause() || reportedEpoch.equals(firstEpoch),
        () -> "the pause of epoch " + firstEpoch + " reported epoch " + reportedEpoch);
  }

  private void checkReport(RunReport report, Epoch minEpoch) {
    RunHeader header = report.run().header();
    Property.P3_MONOTONIC_EPOCHS.check(
        !new Epoch(header.getEpoch()).isBefore(minEpoch),
        () ->
            "epoch "
                + header.getEpoch()
                + " was reported after epoch "
                + minEpoch
                + " had committed");
    if (RunStates.isPaused(header)) {
      Set<Integer> missingTasks =
          report.missingTasks().stream()
              .map(missing -> missing.attempt().getTask())
              .collect(Collectors.toSet());
      simulation.checker.checkAcknowledgements(
          header,
          report.run().tasks(),
          task -> missingTasks.contains(task) || report.lostTasks().contains(task));
      simulation.checker.checkDuplicateCuts(header, report.run().tasks(), missingTasks::contains);
      checkLostTasksAndCopies(report, missingTasks);
    }
  }

  private void checkLostTasksAndCopies(RunReport report, Set<Integer> missingTasks) {
    for (int task : report.lostTasks()) {
      AttemptId attempt = report.run().getCurrentAttempt(task);
      Property.P1_TRUTHFUL_FREEZE.check(
          !missingTasks.contains(task)
              && simulation.checker.isDead(attempt, getOwner(report, task)),
          () -> Identifiers.toBundleId(attempt) + " is reported as lost, but is missing or alive");
    }
    // The tasks may have executed again since an older report.
    if (report.run().header().getEpoch()
        != simulation.state.getRun(report.run().header().getId()).getHeader().getEpoch()) {
      return;
    }
    LeaderCopies copies = new LeaderCopies(report.run(), report.freeze().acknowledgements());
    for (int task = 0; task < report.run().tasks().size(); task++) {
      AttemptId attempt = report.run().getCurrentAttempt(task);
      copies.findCopy(task).ifPresent(copy -> simulation.messageChecker.checkCopy(attempt, copy));
    }
  }

  private static Incarnation getOwner(RunReport report, int task) {
    return report.run().tasks().get(task).getCurrent().getWorker();
  }

  /** Like the HTTP routes, refuses a task that the replica's graph does not have yet. */
  private static CompletableFuture<CommandResult> resolveAndExecute(
      CoordinatorService service, String run, EpochCommand command) {
    return service
        .getReport(run)
        .thenCompose(
            report ->
                findLastTask(command) < report.run().tasks().size()
                    ? service.executeCommand(run, command, COMMAND_TIMEOUT)
                    : CompletableFuture.failedFuture(
                        new RefusalException(
                            RefusalException.Code.NOT_FOUND,
                            "no task has index " + findLastTask(command))));
  }

  private static int findLastTask(EpochCommand command) {
    return command.getRestart().getSources().getReadersList().stream()
        .reduce(Math.max(command.getRestart().getTask(), command.getStep().getTask()), Math::max);
  }

  private final class Call<T> {
    private final Function<CoordinatorService, CompletableFuture<T>> request;
    private final Consumer<T> resultCheck;
    private final PendingReply<T> reply = new PendingReply<>();
    private int sendCount;

    Call(Function<CoordinatorService, CompletableFuture<T>> request, Consumer<T> resultCheck) {
      this.request = request;
      this.resultCheck = resultCheck;
    }

    PendingReply<T> start() {
      sendRequest();
      return reply;
    }

    private void sendRequest() {
      sendCount++;
      List<SimulatedCoordinator> leaders =
          simulation.getCoordinators().stream().filter(SimulatedCoordinator::isLeading).toList();
      scheduleRetry(leaders.isEmpty() ? RETRY_DELAY : REQUEST_TIMEOUT);
      if (!leaders.isEmpty()) {
        // The reply is handled as an event, since a future would swallow a failed check.
        var _ =
            request
                .apply(simulation.events.drawElement(leaders).getCoordinator().getService())
                .whenComplete(
                    (result, error) ->
                        simulation.events.schedule(
                            Duration.ZERO, () -> handleReply(result, error)));
      }
    }

    private void handleReply(T result, @Nullable Throwable error) {
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      switch (cause) {
        case null -> {
          resultCheck.accept(result);
          reply.sendValue(result);
        }
        case RefusalException refusal when refusal.getCode() == RefusalException.Code.NOT_LEADER ->
            scheduleRetry(RETRY_DELAY);
        case RefusalException refusal -> {
          simulation.countEvent("requests refused as " + refusal.getCode());
          reply.sendRefusal(refusal);
        }
        default -> throw new IllegalStateException("a request failed: " + cause, cause);
      }
    }

    private void scheduleRetry(Duration delay) {
      int expectedSendCount = sendCount;
      simulation.events.schedule(
          delay,
          () -> {
            if (!reply.isDone() && sendCount == expectedSendCount) {
              sendRequest();
            }
          });
    }
  }
}
