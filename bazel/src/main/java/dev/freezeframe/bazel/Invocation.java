package dev.freezeframe.bazel;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.run.AppendedTask;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.OpenRunClient;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.protocol.ActionLookup;
import dev.freezeframe.protocol.ActionLookupReply;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RemoteResult;
import dev.freezeframe.protocol.ResultCursor;
import dev.freezeframe.protocol.ResultPage;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkflowSettings;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * One command of a client, which is one open run. A single thread polls for its results.
 * Thread-safe.
 */
public final class Invocation {
  /** Ends the run of a gateway that has crashed. Each poll restarts it. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Covers verifying and pinning the blobs of a result or an upload. */
  private static final Duration STORAGE_WAIT = Duration.ofMinutes(10);

  private final FreezeframeClient client;
  private final String run;
  private final Consumer<String> printProgress;

  /** The tasks that have first produced a file. They only give the run its graph. */
  private final Map<Digest, Integer> producersByFile = new ConcurrentHashMap<>();

  /**
   * Whichever comes first, the poll or the reply to the append, creates a task's queue. An empty
   * element means that its inputs have been lost, or that the invocation has ended.
   */
  private final Map<Integer, BlockingQueue<Optional<RemoteResult>>> eventsByTask = new HashMap<>();

  private Optional<StatusRuntimeException> endCause = Optional.empty();
  private long epoch;
  private volatile boolean isPaused;

  private Invocation(FreezeframeClient client, String run, Consumer<String> printProgress) {
    this.client = client;
    this.run = run;
    this.printProgress = printProgress;
  }

  /** Creates the run. {@code printProgress} gets a line whenever it is paused. */
  public static Invocation open(
      FreezeframeClient client, BuildOptions options, Consumer<String> printProgress) {
    SubmitOptions submit = options.submitOptions();
    // With the run's own policy "freeze", a failure would end the run, and a client could not go
    // on.
    RunStatus status =
        new OpenRunClient(client.getConnection())
            .openRun(
                WorkflowSettings.newBuilder()
                    .setName(options.name())
                    .setIsRemoteBuild(true)
                    .build(),
                new SubmitOptions(
                    submit.paused(),
                    submit.onFailure() == OnFailure.HOLD ? OnFailure.HOLD : OnFailure.CONTINUE,
                    null,
                    /* noCache= */ false,
                    submit.coOwners(),
                    submit.priority()),
                IDLE_TIMEOUT);
    try {
      if (submit.onFailure() == OnFailure.FREEZE) {
        client.setBreakpoint(status.run(), BreakpointRequest.of("*", "failure"));
      }
      for (BreakpointRequest request : options.breakpoints()) {
        client.setBreakpoint(status.run(), request);
      }
    } catch (ClientException e) {
      client.cancelRun(status.run());
      throw e;
    }
    Invocation invocation = new Invocation(client, status.run(), printProgress);
    Thread.ofPlatform().name("result-poller").daemon().start(invocation::pollResults);
    return invocation;
  }

  public String getRun() {
    return run;
  }

  FreezeframeClient getClient() {
    return client;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Appends a task with a cached result, if there is one and no breakpoint applies to it. */
  ActionLookupReply lookUpAction(List<ByteString> cacheKeys, String namePrefix) throws IOException {
    ActionLookup lookup =
        ActionLookup.newBuilder()
            .addAllCacheKeys(cacheKeys)
            .setNamePrefix(namePrefix)
            .setFingerprint(ThreadLocalRandom.current().nextLong())
            .build();
    return ActionLookupReply.parseFrom(
        client.getConnection().send(createCall("action-lookup", lookup, STORAGE_WAIT)));
  }

  /** Uploads the inputs, and returns once the task has a result, however long the run is paused. */
  RemoteResult executeTask(TaskPlan.Builder task, InputTree inputs, InputUploader uploader)
      throws IOException, InterruptedException {
    inputs.listBlobs().stream()
        .map(producersByFile::get)
        .filter(Objects::nonNull)
        .distinct()
        .forEach(task::addDependencies);
    task.setAppendFingerprint(ThreadLocalRandom.current().nextLong());
    while (true) {
      ApiCall append =
          createCall("actions", task.build(), STORAGE_WAIT)
              .withQuery(
                  "sources", task.getSourcesCount() == 0 ? null : uploader.uploadTree(inputs));
      int index = client.getConnection().send(append, AppendedTask.class).index();
      BlockingQueue<Optional<RemoteResult>> events = getEvents(index);
      checkNotEnded();
      Optional<RemoteResult> result = events.take();
      if (result.isPresent()) {
        synchronized (this) {
          eventsByTask.remove(index);
        }
        return result.get();
      }
      checkNotEnded();
    }
  }

  void recordOutputs(RemoteResult result, List<Digest> files) {
    if (result.getTermination().getCause() == Termination.Cause.SUCCESS) {
      files.stream()
          .filter(file -> file.getSizeBytes() > 0)
          .forEach(file -> producersByFile.putIfAbsent(file, result.getTask()));
    }
  }

  synchronized void awaitEpochAfter(long pausedEpoch) throws InterruptedException {
    while (epoch <= pausedEpoch) {
      checkNotEnded();
      wait();
    }
  }

  private synchronized BlockingQueue<Optional<RemoteResult>> getEvents(int task) {
    return eventsByTask.computeIfAbsent(task, _ -> new LinkedBlockingQueue<>());
  }

  private synchronized void checkNotEnded() {
    if (endCause.isPresent()) {
      throw endCause.get();
    }
  }

  private void pollResults() {
    ResultCursor cursor = ResultCursor.getDefaultInstance();
    try {
      while (!hasEnded()) {
        Optional<ResultPage> page = fetchPage(cursor);
        if (page.isPresent()) {
          applyPage(page.get());
          cursor = page.get().getNext();
        } else {
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      endInvocation(Statuses.translateFailure(e));
    }
  }

  /** Returns nothing during an outage, which the actions outlast. */
  private Optional<ResultPage> fetchPage(ResultCursor cursor) throws IOException {
    ApiCall call =
        createCall("action-results", cursor, POLL_TIMEOUT)
            .withQuery("timeout_ms", POLL_TIMEOUT.toMillis());
    try {
      return Optional.of(ResultPage.parseFrom(client.getConnection().send(call)));
    } catch (ClientException e) {
      Status.Code code = Statuses.translateFailure(e).getCode();
      if (code != Status.Code.UNAVAILABLE && code != Status.Code.RESOURCE_EXHAUSTED) {
        throw e;
      }
      if (!hasEnded()) {
        printProgress.accept("Run %s waits for the cluster: %s".formatted(run, e.getMessage()));
      }
      return Optional.empty();
    }
  }

  private void applyPage(ResultPage page) {
    page.getResultsList().forEach(result -> getEvents(result.getTask()).add(Optional.of(result)));
    page.getTasksWithoutInputsList().forEach(task -> getEvents(task).add(Optional.empty()));
    boolean wasPaused = isPaused;
    isPaused =
        switch (page.getState()) {
          case PARTIALLY_FROZEN, FROZEN, STEPPING -> true;
          case RUNNING -> false;
          case SUCCEEDED, FAILED, CANCELLED, UNRECOGNIZED -> {
            endInvocation(
                Status.FAILED_PRECONDITION.withDescription(
                    "run %s has ended in state %s"
                        .formatted(run, StatusText.formatWords(page.getState()))));
            yield false;
          }
        };
    synchronized (this) {
      epoch = page.getNext().getEpoch();
      notifyAll();
    }
    if (isPaused && !wasPaused) {
      reportPause();
    }
  }

  private void reportPause() {
    try {
      client
          .getStatus(run)
          .breakpointHits()
          .forEach(hit -> printProgress.accept(StatusText.formatHit(hit)));
    } catch (ClientException _) {
      // The next poll deals with the failure.
    }
    printProgress.accept(
        "Run %s is paused. To inspect it: freezeframe debug %s".formatted(run, run));
  }

  private synchronized boolean hasEnded() {
    return endCause.isPresent();
  }

  private synchronized void endInvocation(Status status) {
    if (endCause.isEmpty()) {
      endCause = Optional.of(status.asRuntimeException());
      eventsByTask.values().forEach(events -> events.add(Optional.empty()));
      notifyAll();
    }
  }

  /**
   * Ends the run once the client has gone. It is cancelled if the client has abandoned an action,
   * or has failed although no action has.
   */
  public RunStatus finishRun(boolean hasClientFailed) {
    endInvocation(Status.FAILED_PRECONDITION.withDescription("run " + run + " has been closed"));
    RunStatus status = client.getStatus(run);
    if (status.state().isFinished()) {
      return status;
    }
    int taskCount = status.taskCounts().values().stream().mapToInt(Integer::intValue).sum();
    int failedCount = status.taskCounts().getOrDefault(TaskStatus.FAILED, 0);
    int succeededCount = status.taskCounts().getOrDefault(TaskStatus.SUCCEEDED, 0);
    if (failedCount + succeededCount == taskCount && (failedCount > 0 || !hasClientFailed)) {
      try {
        return new OpenRunClient(client.getConnection()).closeRun(run, taskCount);
      } catch (ClientException e) {
        // An abandoned action has been appended meanwhile.
        if (!e.getError().hasCode(ErrorCode.INVALID_STATE)) {
          throw e;
        }
      }
    }
    return client.cancelRun(run);
  }

  private ApiCall createCall(String resource, MessageLite request, Duration serverWait) {
    return ApiCall.post("/v1/runs/{run}/" + resource, run)
        .withServerWait(serverWait)
        .withBody(MediaTypes.PROTOBUF, request.toByteArray());
  }
}
