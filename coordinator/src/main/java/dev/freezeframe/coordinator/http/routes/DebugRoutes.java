package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.ExecFrame;
import dev.freezeframe.protocol.ExecRequest;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ProcessStacks;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.DebugMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Proxies backtraces, and sessions of exec and gdb, to the worker of a task's current attempt. */
public final class DebugRoutes implements RouteGroup {
  private static final int MAX_TERMINAL_SIZE = 0xffff;

  /** Exceeds the time for which a worker may be setting up the command's sandbox. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration SILENCE_TIMEOUT =
      DebugMethods.EXEC_KEEPALIVE_INTERVAL.multipliedBy(8);

  /** Limits the work for a client that has endless input and reads its reply slowly. */
  private static final Duration DISCARD_DELAY = Duration.ofMillis(5);

  private final CoordinatorService coordinator;
  private final RpcClient rpcClient;

  private record Target(
      String task,
      AttemptId attempt,
      WorkerId workerId,
      NodeAddress worker,
      boolean isReplaceable) {
    /** The transport's message names only an address and a system call. */
    RpcException explainFailure(RpcException failure) {
      return failure.getCode() == RpcErrorCode.UNAVAILABLE
          ? new RpcException(
              failure.getCode(),
              "worker %s of task \"%s\" is unreachable at %s"
                  .formatted(workerId.value(), task, worker),
              failure)
          : failure;
    }
  }

  public DebugRoutes(CoordinatorService coordinator, RpcClient rpcClient) {
    this.coordinator = coordinator;
    this.rpcClient = rpcClient;
  }

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs/{run}/backtrace", User.Role.ENGINEER, this::sendBacktrace);
    router.get("/v1/runs/{run}/merged-backtrace", User.Role.ENGINEER, this::sendMergedBacktrace);
    router.addConfirmedPost("/v1/runs/{run}/exec", User.Role.ENGINEER, this::serveExec);
    router.addConfirmedPost("/v1/runs/{run}/gdb", User.Role.ENGINEER, this::serveGdb);
  }

  private void sendBacktrace(ApiExchange exchange) throws IOException, InterruptedException {
    Target target = findTarget(exchange);
    try {
      AttemptStacks stacks =
          rpcClient.call(
              target.worker(),
              DebugMethods.BACKTRACE,
              target.attempt(),
              DebugMethods.BACKTRACE_TIMEOUT);
      exchange.sendJson(createBacktrace(target.task(), target.attempt(), stacks));
    } catch (RpcException e) {
      throw target.explainFailure(e);
    }
  }

  private void sendMergedBacktrace(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    String glob =
        RequestValues.checkLength(
            "glob", exchange.findQueryParameter("glob").orElse("*"), TaskRoutes.MAX_GLOB_LENGTH);
    long timeoutMs =
        exchange
            .findLongParameter("timeout_ms", 1, MergedBacktrace.MAX_TIMEOUT.toMillis())
            .orElse(MergedBacktrace.DEFAULT_TIMEOUT.toMillis());
    RunReport report = RunReports.readReport(coordinator, run);
    if (RunStates.isRunning(report.run().header())) {
      throw new ApiException(ErrorCode.INVALID_STATE, "run " + run + " is running; pause it first");
    }
    MergedBacktrace result =
        new StackSurvey(
                rpcClient,
                report,
                Duration.ofMillis(timeoutMs),
                exchange.getBooleanParameter("backtraces"),
                exchange.getBooleanParameter("gdb"))
            .collectStacks(glob, Futures.await(coordinator.getWorkers()));
    if (Futures.await(coordinator.getRun(run)).header().getEpoch() != result.epoch()) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "run " + run + " has left epoch " + result.epoch() + " while its stacks were read");
    }
    exchange.sendJson(result);
  }

  static Backtrace createBacktrace(String task, AttemptId attempt, AttemptStacks stacks) {
    return new Backtrace(
        task,
        attempt.getNumber(),
        stacks.getProcessesList().stream().map(DebugRoutes::toDocument).toList());
  }

  private static Backtrace.ProcessBacktrace toDocument(ProcessStacks process) {
    return new Backtrace.ProcessBacktrace(
        process.getPid(),
        process.getCommand(),
        process.getThreadsList().stream()
            .map(
                thread ->
                    new Backtrace.ThreadBacktrace(
                        thread.getThreadId(),
                        thread.getName(),
                        thread.getFramesList(),
                        thread.getRuntimeFramesCount() == 0 ? null : thread.getRuntimeFramesList()))
            .toList(),
        process.getError().isEmpty() ? null : process.getError());
  }

  private void serveExec(ApiExchange exchange) throws IOException, InterruptedException {
    Target target = findTarget(exchange);
    proxySession(exchange, target, createExecRequest(exchange, target.attempt()), Optional.empty());
  }

  private void serveGdb(ApiExchange exchange) throws IOException, InterruptedException {
    Target target = findTarget(exchange);
    RunReport report = RunReports.readReport(coordinator, target.attempt().getRun());
    EpochCommand step = GdbSteps.createStep(exchange, report, target.attempt());
    CaughtSignal signal =
        report.run().header().getHitsList().stream()
            .filter(hit -> hit.getAttempt().equals(target.attempt()))
            .map(BreakpointHit::getSignal)
            .findFirst()
            .orElse(CaughtSignal.getDefaultInstance());
    ExecRequest.Builder request = createExecRequest(exchange, target.attempt()).toBuilder();
    request
        .getGdbBuilder()
        .setStepEpoch(step.getExpectedEpoch() + 1)
        .setPid(
            (int) exchange.findLongParameter("pid", 1, Integer.MAX_VALUE).orElse(signal.getPid()))
        .setThreadId(signal.getThreadId());
    proxySession(exchange, target, request.build(), Optional.of(step));
  }

  /** Commits {@code step} once the worker has accepted {@code request}. */
  private void proxySession(
      ApiExchange exchange, Target target, ExecRequest request, Optional<EpochCommand> step)
      throws IOException, InterruptedException {
    if (target.isReplaceable()) {
      // A move or a duplicate would silently undo what the command changes.
      Futures.await(
          coordinator.commitRecord(
              LogRecord.newBuilder()
                  .setRun(target.attempt().getRun())
                  .setAttemptDebugged(target.attempt())
                  .build()));
    }
    try (RpcStream stream =
        rpcClient.openStream(
            target.worker(), DebugMethods.EXEC, request, DebugMethods.EXEC_TIMEOUT)) {
      // A refusal arrives in place of the first frame, while an error reply is still possible.
      ExecFrame firstFrame = readFrame(stream, START_TIMEOUT).orElseThrow();
      if (step.isPresent()) {
        Futures.await(
            coordinator.executeCommand(target.attempt().getRun(), step.get(), Duration.ZERO));
      }
      exchange.disableIdleTimeout();
      OutputStream reply = exchange.startResponse("application/octet-stream");
      firstFrame.writeTo(reply);
      InputStream requestBody = exchange.getRequestStream();
      Thread inputThread = Thread.startVirtualThread(() -> forwardInput(requestBody, stream));
      try {
        forwardOutput(stream, reply);
        exchange.endResponse();
        // Closing a connection that has unread data resets it, which discards the end of the reply.
        inputThread.join(DebugMethods.EXEC_TIMEOUT);
      } finally {
        inputThread.interrupt();
        // The request must not be read once the handler has returned.
        inputThread.join();
      }
    } catch (RpcException e) {
      throw target.explainFailure(e);
    }
  }

  private static void forwardOutput(RpcStream stream, OutputStream reply) throws IOException {
    try (stream) {
      for (Optional<ExecFrame> frame = readFrame(stream, SILENCE_TIMEOUT);
          frame.isPresent();
          frame = readFrame(stream, SILENCE_TIMEOUT)) {
        frame.get().writeTo(reply);
      }
    }
  }

  /** A worker that is stalled or cut off closes no connection. */
  private static Optional<ExecFrame> readFrame(RpcStream stream, Duration timeout)
      throws IOException {
    var arrival = new CompletableFuture<Boolean>();
    var _ =
        arrival
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                arrived -> {
                  if (!arrived) {
                    stream.close();
                  }
                });
    try {
      return ExecFrame.readFrom(stream.getInputStream());
    } finally {
      arrival.complete(true);
    }
  }

  /** Returns at the end of the request, which a client without input signals by disconnecting. */
  private static void forwardInput(InputStream requestBody, RpcStream stream) {
    try {
      try {
        requestBody.transferTo(stream.getOutputStream());
        stream.getOutputStream().close();
      } catch (RpcException e) {
        // The worker has ended the session, and its last frames must still reach the client.
        discardInput(requestBody);
      }
    } catch (IOException | InterruptedException e) {
      stream.close();
    }
  }

  private static void discardInput(InputStream requestBody)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[ExecFrame.MAX_PAYLOAD_BYTES];
    while (requestBody.readNBytes(buffer, 0, buffer.length) == buffer.length) {
      Thread.sleep(DISCARD_DELAY);
    }
  }

  private static ExecRequest createExecRequest(ApiExchange exchange, AttemptId attempt) {
    ExecRequest.Builder request =
        ExecRequest.newBuilder()
            .setAttempt(attempt)
            .addAllArguments(exchange.getQueryParameters("argument"));
    exchange
        .findQueryParameter("terminal")
        .ifPresent(
            type ->
                request
                    .getTerminalBuilder()
                    .setType(type)
                    .setRowCount(
                        (int) exchange.findLongParameter("rows", 0, MAX_TERMINAL_SIZE).orElse(0))
                    .setColumnCount(
                        (int)
                            exchange.findLongParameter("columns", 0, MAX_TERMINAL_SIZE).orElse(0)));
    return request.build();
  }

  private Target findTarget(ApiExchange exchange) throws InterruptedException {
    String task = exchange.getQueryParameter("task");
    RunView run = Futures.await(coordinator.getRun(exchange.getPathParameter("run")));
    int taskIndex = run.graph().getTaskIndex(task);
    TaskState state = run.tasks().get(taskIndex);
    if (TaskStates.isSuspended(state)) {
      throw new ApiException(
          ErrorCode.INVALID_STATE,
          "task \"" + task + "\" has superseded inputs, and awaits their revalidation");
    }
    WorkerId workerId = WorkerId.of(state.getCurrent().getWorker());
    WorkerState worker = Futures.await(coordinator.getWorkers()).get(workerId);
    if (worker == null) {
      throw new ApiException(
          ErrorCode.INVALID_STATE, "task \"" + task + "\" is not assigned to a worker");
    }
    return new Target(
        task,
        run.getCurrentAttempt(taskIndex),
        workerId,
        NodeAddress.of(worker.getRegistration().getAddress()),
        state.getPhase() == TaskState.Phase.ASSIGNED && !state.getCurrent().getIsDebugged());
  }
}
