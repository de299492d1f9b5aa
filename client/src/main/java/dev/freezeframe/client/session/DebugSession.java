package dev.freezeframe.client.session;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunEvent;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.RunEventStream;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.client.text.StatusText;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One debugger window on one run. Thread-safe.
 *
 * <p>Every command carries the epoch that the engineer last saw, and one that releases hits also
 * their number. An epoch or hit that this session has not caused is reported at once, but counts as
 * seen only after {@link #markReportedAsSeen}.
 */
public final class DebugSession implements AutoCloseable {
  /** Every freeze is partial at first, so only one that lasts is reported. */
  private static final Duration PARTIAL_FREEZE_DELAY = Duration.ofSeconds(1);

  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(10);
  private static final Set<String> AUTOMATIC_COMMANDS = Set.of("breakpoint", "step_end");

  private final FreezeframeClient client;
  private final String run;
  private final DebugSessionListener listener;

  /** Epochs that this session began and whose events have not arrived yet. */
  private final Set<Long> ownEpochs = new HashSet<>();

  private RunStatus latestStatus;
  private Optional<RunStatus> reportedStatus = Optional.empty();
  private long reportedEpoch;
  private long seenEpoch;
  private int seenHitCount;

  /** The epoch of this session's latest resume or step. */
  private long resumedEpoch;

  private boolean isRestartInFlight;

  /** An event that has overtaken the reply to a restart, and is probably that restart. */
  private Optional<HistoryEntry> heldEntry = Optional.empty();

  private Optional<RunEventStream> events = Optional.empty();
  private Optional<ClientException> connectionFailure = Optional.empty();

  public DebugSession(
      FreezeframeClient client, RunStatus initialStatus, DebugSessionListener listener) {
    this.client = client;
    this.run = initialStatus.run();
    this.listener = listener;
    this.latestStatus = initialStatus;
    this.seenEpoch = initialStatus.epoch();
    this.seenHitCount = initialStatus.breakpointHits().size();
  }

  /** Reports the current status, and later changes from a background thread. */
  public synchronized void startListening() {
    RunEventStream stream = client.openEvents(run);
    events = Optional.of(stream);
    stream.readEvent().ifPresent(this::handleEvent);
    Thread.ofPlatform().daemon().name("run-events").start(() -> readEvents(stream));
  }

  public FreezeframeClient getClient() {
    return client;
  }

  public String getRun() {
    return run;
  }

  public synchronized long getSeenEpoch() {
    return seenEpoch;
  }

  public synchronized RunStatus getLatestStatus() {
    return latestStatus;
  }

  /** Includes a resume or step of this session whose status event has not arrived yet. */
  public synchronized boolean isRunning() {
    return latestStatus.state() == RunState.RUNNING
        || latestStatus.state() == RunState.STEPPING
        || latestStatus.epoch() < resumedEpoch;
  }

  public synchronized void markReportedAsSeen() {
    reportedStatus.ifPresent(this::markSeen);
    seenEpoch = Math.max(seenEpoch, reportedEpoch);
  }

  public synchronized void markSeen(RunStatus status) {
    if (status.epoch() >= seenEpoch) {
      seenEpoch = status.epoch();
      seenHitCount = status.breakpointHits().size();
    }
  }

  /** Reports the status again once the cluster answers, because the listener could not show it. */
  public synchronized void repeatReport() {
    reportedStatus = Optional.empty();
    CompletableFuture.delayedExecutor(RECONNECT_DELAY.toMillis(), TimeUnit.MILLISECONDS)
        .execute(this::reportStatusIfConnected);
  }

  /** Otherwise the next connection begins with the status. */
  private synchronized void reportStatusIfConnected() {
    if (connectionFailure.isEmpty()) {
      handleStatus(latestStatus);
    }
  }

  public synchronized RunStatus pauseRun(@Nullable String reason) {
    RunStatus reply = client.pauseRun(run, createRequest().setReason(reason).build());
    recordReply(reply);
    return reply;
  }

  public synchronized void resumeRun() {
    recordResume(client.resumeRun(run, createRequest().setShownHitCount(seenHitCount).build()));
  }

  public synchronized void stepTask(String task) {
    recordResume(
        client.stepTask(run, createRequest().setShownHitCount(seenHitCount).setTask(task).build()));
  }

  /** The upload and the wait for the acknowledgement delay neither a pause nor other events. */
  public RunStatus restartTask(TaskRestart restart) throws IOException, InterruptedException {
    CommandRequest.Builder request;
    synchronized (this) {
      request = createRequest().setTimeout(RESTART_TIMEOUT);
      isRestartInFlight = true;
    }
    try {
      RunStatus reply = restart.send(client, run, request);
      synchronized (this) {
        if (!restart.dryRun()) {
          heldEntry =
              heldEntry.filter(entry -> entry.epoch() != requireNonNull(reply.commandEpoch()));
          recordReply(reply);
        }
        listener.onNotice(CommandText.formatRestart(reply));
      }
      return reply;
    } finally {
      endRestart();
    }
  }

  private synchronized void endRestart() {
    isRestartInFlight = false;
    heldEntry.ifPresent(this::handleEpoch);
    heldEntry = Optional.empty();
    handleStatus(latestStatus);
  }

  /**
   * Returns the first state that satisfies {@code condition} and is reported in the seen epoch or
   * later.
   */
  public synchronized RunState waitForState(Predicate<RunState> condition)
      throws InterruptedException {
    while (reportedStatus
        .filter(status -> status.epoch() >= seenEpoch && condition.test(status.state()))
        .isEmpty()) {
      if (connectionFailure.isPresent()) {
        throw connectionFailure.get();
      }
      wait();
    }
    return reportedStatus.orElseThrow().state();
  }

  @Override
  public synchronized void close() {
    events.ifPresent(RunEventStream::close);
    events = Optional.empty();
  }

  /** The effect of a command arrives as an event, so the reply need not wait for it. */
  private CommandRequest.Builder createRequest() {
    return CommandRequest.newBuilder().setExpectedEpoch(seenEpoch).setTimeout(Duration.ZERO);
  }

  private void recordResume(RunStatus reply) {
    recordReply(reply);
    resumedEpoch = requireNonNull(reply.commandEpoch());
  }

  private void recordReply(RunStatus reply) {
    long epoch = requireNonNull(reply.commandEpoch());
    if (epoch > seenEpoch) {
      ownEpochs.add(epoch);
      seenEpoch = epoch;
    }
  }

  private void readEvents(RunEventStream stream) {
    boolean open = true;
    while (open) {
      try {
        Optional<RunEvent> event = stream.readEvent();
        event.ifPresent(this::handleEvent);
        open = event.isPresent();
      } catch (ClientException e) {
        handleConnectionFailure(e);
        open =
            e.getKind() != ClientException.Kind.REFUSED
                && e.getKind() != ClientException.Kind.UNAUTHORIZED;
        LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
      }
    }
  }

  private synchronized void handleConnectionFailure(ClientException failure) {
    if (connectionFailure.isEmpty()) {
      listener.onNotice(List.of("No longer receiving events: " + failure.getMessage()));
    }
    connectionFailure = Optional.of(failure);
    notifyAll();
  }

  private synchronized void handleEvent(RunEvent event) {
    if (connectionFailure.isPresent()) {
      connectionFailure = Optional.empty();
      listener.onNotice(List.of("Receiving events again."));
    }
    switch (event) {
      case RunEvent.EpochStarted(HistoryEntry entry) -> handleEpoch(entry);
      case RunEvent.StatusChanged(RunStatus status) -> handleStatus(status);
    }
  }

  private void handleEpoch(HistoryEntry entry) {
    if (isRestartInFlight && entry.epoch() == seenEpoch + 1 && entry.command().equals("restart")) {
      heldEntry = Optional.of(entry);
      reportedEpoch = Math.max(reportedEpoch, entry.epoch());
    } else if (!ownEpochs.remove(entry.epoch()) && !AUTOMATIC_COMMANDS.contains(entry.command())) {
      listener.onNotice(List.of(StatusText.formatEvent(entry)));
      reportedEpoch = Math.max(reportedEpoch, entry.epoch());
    }
  }

  private void handleStatus(RunStatus status) {
    latestStatus = status;
    if (status.state() == RunState.PARTIALLY_FROZEN) {
      CompletableFuture.delayedExecutor(PARTIAL_FREEZE_DELAY.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> reportLatestStatus(status.epoch()));
    } else {
      reportLatestStatus(status.epoch());
    }
  }

  private void reportFreezeLimits(RunStatus status) {
    List<String> lines = StatusText.formatFreezeLimits(status);
    if (!lines.equals(StatusText.formatFreezeLimits(reportedStatus.orElseThrow()))) {
      reportedStatus = Optional.of(status);
      listener.onNotice(
          lines.isEmpty() ? List.of("Every worker answers, and no call is blocked.") : lines);
    }
  }

  private synchronized void reportLatestStatus(long epoch) {
    RunStatus status = latestStatus;
    boolean unchanged =
        reportedStatus
            .filter(last -> last.epoch() == epoch && last.state() == status.state())
            .filter(last -> last.breakpointHits().size() == status.breakpointHits().size())
            .isPresent();
    boolean isHeld = heldEntry.filter(entry -> entry.epoch() == epoch).isPresent();
    if (status.epoch() != epoch || isHeld || events.isEmpty()) {
      return;
    }
    if (unchanged) {
      reportFreezeLimits(status);
      return;
    }
    reportedStatus = Optional.of(status);
    reportedEpoch = Math.max(reportedEpoch, epoch);
    if (status.state().isPaused() || status.state().isFinished()) {
      listener.onStopped(status);
    } else {
      listener.onResumed(status);
    }
    notifyAll();
  }
}
