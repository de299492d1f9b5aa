package dev.freezeframe.client;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.breakpoint.BreakpointList;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.breakpoint.BreakpointResult;
import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.api.cluster.NodeList;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.ArtifactList;
import dev.freezeframe.api.run.RunHistory;
import dev.freezeframe.api.run.RunList;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskNeighbors;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Submits, observes and debugs runs. Thread-safe.
 *
 * <p>Methods block, continue across a coordinator failover, and throw {@link ClientException}. A
 * timeout that passes on the server is no failure: the status then says how far the run has come.
 */
public final class FreezeframeClient implements AutoCloseable {
  public static final Duration DEFAULT_FAILOVER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration MAX_POLL_DURATION = Duration.ofSeconds(30);
  private static final int COMPRESSION_BUFFER_BYTES = 1 << 16;
  private static final Duration SUBMIT_WAIT = Duration.ofMinutes(2);

  private final ClusterConnection connection;

  private FreezeframeClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /** Creates a client. Connections are opened on demand. */
  public static FreezeframeClient connect(ClientConfig config) throws IOException {
    return connect(config, DEFAULT_FAILOVER_TIMEOUT);
  }

  /**
   * Creates a client whose requests fail once no leader has answered for {@code failoverTimeout}.
   */
  public static FreezeframeClient connect(ClientConfig config, Duration failoverTimeout)
      throws IOException {
    return new FreezeframeClient(new ClusterConnection(config, failoverTimeout));
  }

  /** Returns the connection on which the clients of the other route groups are built. */
  public ClusterConnection getConnection() {
    return connection;
  }

  /**
   * Starts a run. Without an idempotency key a random one is used, so a failover never starts two.
   *
   * @param sources the ID of the upload that holds the plan's sources, if it has any
   */
  public RunStatus submitPlan(WorkflowPlan plan, @Nullable String sources, SubmitOptions options) {
    return submitCompressedPlan(compressPlan(plan), sources, options);
  }

  /** Like {@link #submitPlan}, with the result of {@link #compressPlan}. */
  public RunStatus submitCompressedPlan(
      byte[] plan, @Nullable String sources, SubmitOptions options) {
    ApiCall call = ApiCall.post("/v1/runs");
    options.coOwners().forEach(name -> call.withQuery("co_owner", name));
    return requestStatus(
        call.withQuery("paused", options.paused())
            .withQuery("no_cache", options.noCache())
            .withQuery("on_failure", options.onFailure())
            .withQuery("priority", options.priority())
            .withQuery(
                "idempotency_key",
                Optional.ofNullable(options.idempotencyKey())
                    .filter(key -> !key.isEmpty())
                    .orElseGet(() -> UUID.randomUUID().toString()))
            .withQuery("sources", sources)
            .withBody(MediaTypes.GZIP, plan)
            .withServerWait(SUBMIT_WAIT));
  }

  /**
   * Gives a Ninja build a compressed {@code plan}, whose files were scanned in or after {@code
   * scanEpoch}.
   */
  public RunStatus revisePlan(
      String run, long scanEpoch, byte[] plan, String sources, boolean noCache) {
    return requestStatus(
        ApiCall.post("/v1/runs/{run}/plan", run)
            .withQuery("scan_epoch", scanEpoch)
            .withQuery("no_cache", noCache)
            .withQuery("sources", sources)
            .withBody(MediaTypes.GZIP, plan)
            .withServerWait(SUBMIT_WAIT));
  }

  /** Compression is native code, whereas a new JVM needs 50 ms per megabyte for TLS. */
  public static byte[] compressPlan(WorkflowPlan plan) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output =
        new GZIPOutputStream(compressed, COMPRESSION_BUFFER_BYTES) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        }) {
      output.write(plan.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /** Connects to the leader in the background, so that a later request finds an open connection. */
  public void startConnecting() {
    Thread.ofPlatform()
        .name("client-connector")
        .daemon()
        .start(
            () -> {
              try {
                new TokenClient(connection).getOwnToken();
              } catch (ClientException _) {
                // The next request meets the same failure and reports it.
              }
            });
  }

  public RunList listRuns() {
    return connection.send(ApiCall.get("/v1/runs"), RunList.class);
  }

  /** Returns the ID of the run that this user has submitted with {@code idempotencyKey}. */
  public Optional<String> findSubmittedRun(String idempotencyKey) {
    ApiCall call = ApiCall.get("/v1/runs").withQuery("idempotency_key", idempotencyKey);
    return connection.send(call, RunList.class).runs().stream().map(RunSummary::run).findFirst();
  }

  public RunStatus getStatus(String run) {
    return requestStatus(ApiCall.get("/v1/runs/{run}", run));
  }

  /**
   * Returns the status once {@code condition} holds, the run has finished or {@code timeout} has
   * passed.
   */
  public RunStatus waitForRun(String run, WaitCondition condition, Duration timeout) {
    long startNanos = System.nanoTime();
    Duration remaining = timeout;
    while (true) {
      Duration pollDuration = Collections.min(List.of(remaining, MAX_POLL_DURATION));
      RunStatus status =
          requestStatus(
              ApiCall.get("/v1/runs/{run}/wait", run)
                  .withQuery("for", condition)
                  .withQuery("timeout_ms", pollDuration.toMillis())
                  .withServerWait(pollDuration));
      remaining = timeout.minusNanos(System.nanoTime() - startNanos);
      if (condition.endsWait(status.state()) || !remaining.isPositive()) {
        return status;
      }
    }
  }

  public RunEventStream openEvents(String run) {
    return new RunEventStream(connection, run);
  }

  public RunHistory getHistory(String run) {
    return connection.send(ApiCall.get("/v1/runs/{run}/history", run), RunHistory.class);
  }

  public TaskList listTasks(String run, TaskQuery query) {
    return connection.send(
        ApiCall.get("/v1/runs/{run}/tasks", run)
            .withQuery("state", query.state())
            .withQuery("glob", query.glob())
            .withQuery("waiting_on", query.waitingOn())
            .withQuery("sort", query.sort())
            .withQuery("offset", query.offset())
            .withQuery("limit", query.limit()),
        TaskList.class);
  }

  public TaskNeighbors getNeighbors(String run, String task) {
    return connection.send(
        ApiCall.get("/v1/runs/{run}/neighbors", run).withQuery("task", task), TaskNeighbors.class);
  }

  public TaskExplanation explainTask(String run, String task) {
    return connection.send(
        ApiCall.get("/v1/runs/{run}/explain", run).withQuery("task", task), TaskExplanation.class);
  }

  public ArtifactList listArtifacts(String run) {
    return connection.send(ApiCall.get("/v1/runs/{run}/artifacts", run), ArtifactList.class);
  }

  public RunStatus pauseRun(String run, CommandRequest request) {
    return sendCommand(run, "pause", request, CommandRequest.DEFAULT_PAUSE_TIMEOUT);
  }

  public RunStatus resumeRun(String run, CommandRequest request) {
    return sendCommand(run, "resume", request, CommandRequest.DEFAULT_PAUSE_TIMEOUT);
  }

  public RunStatus restartTask(String run, CommandRequest request) {
    return sendCommand(run, "restart", request, CommandRequest.DEFAULT_RESTART_TIMEOUT);
  }

  public RunStatus stepTask(String run, CommandRequest request) {
    return sendCommand(run, "step", request, CommandRequest.DEFAULT_RESTART_TIMEOUT);
  }

  public RunStatus cancelRun(String run) {
    return requestStatus(ApiCall.post("/v1/runs/{run}/cancel", run));
  }

  /** Deletes a finished run and returns its last status. */
  public RunStatus deleteRun(String run) {
    RunStatus lastStatus = getStatus(run);
    try {
      connection.send(ApiCall.delete("/v1/runs/{run}", run));
    } catch (ClientException e) {
      // The run existed a moment ago, so an attempt whose reply was lost has deleted it.
      if (!e.getError().hasCode(ErrorCode.NOT_FOUND)) {
        throw e;
      }
    }
    return lastStatus;
  }

  public BreakpointResult setBreakpoint(String run, BreakpointRequest request) {
    ApiCall call = ApiCall.post("/v1/runs/{run}/breakpoints", run).withJson(request);
    return connection.send(
        configureCommand(
            call, request.commandId(), request.timeoutMs(), BreakpointRequest.DEFAULT_TIMEOUT),
        BreakpointResult.class);
  }

  public BreakpointList listBreakpoints(String run) {
    return connection.send(ApiCall.get("/v1/runs/{run}/breakpoints", run), BreakpointList.class);
  }

  /** Deletes a breakpoint and returns the remaining ones. */
  public BreakpointList deleteBreakpoint(String run, int id) {
    return connection.send(
        ApiCall.delete("/v1/runs/{run}/breakpoints/{id}", run, Integer.toString(id))
            .withQuery("command_id", UUID.randomUUID()),
        BreakpointList.class);
  }

  public NodeList listNodes() {
    return connection.send(ApiCall.get("/v1/nodes"), NodeList.class);
  }

  /** Starts draining {@code machine}, without waiting for the drain to complete. */
  public DrainStatus startDrain(String machine) {
    return connection.send(
        ApiCall.put("/v1/machines/{machine}/drain", machine).withCommandId(), DrainStatus.class);
  }

  public DrainStatus getDrainStatus(String machine) {
    return connection.send(ApiCall.get("/v1/machines/{machine}/drain", machine), DrainStatus.class);
  }

  public DrainStatus undoDrain(String machine) {
    return connection.send(
        ApiCall.delete("/v1/machines/{machine}/drain", machine).withCommandId(), DrainStatus.class);
  }

  private RunStatus sendCommand(
      String run, String command, CommandRequest request, Duration defaultTimeout) {
    ApiCall call = ApiCall.post("/v1/runs/{run}/{command}", run, command).withJson(request);
    return requestStatus(
        configureCommand(call, request.commandId(), request.timeoutMs(), defaultTimeout));
  }

  private static ApiCall configureCommand(
      ApiCall call, @Nullable String commandId, @Nullable Long timeoutMs, Duration defaultTimeout) {
    call.withServerWait(
        timeoutMs == null ? defaultTimeout : Duration.ofMillis(Math.max(0, timeoutMs)));
    return commandId == null || commandId.isEmpty() ? call.withoutRetry() : call;
  }

  private RunStatus requestStatus(ApiCall call) {
    return connection.send(call, RunStatus.class);
  }

  @Override
  public void close() {
    connection.close();
  }
}
