package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Adds the results of the retained runs to a {@link CacheIndex}, while there are lookups. A new
 * leader's first scan thus rebuilds the index. Thread-safe.
 */
final class CacheIndexer {
  /** How soon a run finds the results of another that is still running. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(2);

  /** Lookups continue with a partial index if a scan takes longer. */
  private static final Duration MAX_SCAN_WAIT = Duration.ofSeconds(2);

  private final CachePorts ports;
  private final CacheIndex index;

  /** The last scanned state of each run, without the tasks of a finished one. */
  private Map<String, ScannedRun> scannedRuns = Map.of();

  /** A scan that has listed a run has begun after its submission. */
  private volatile long lastListedRunNumber;

  private CompletableFuture<?> scan = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> scanOrTimeout = scan;
  private long scanStartNanos = System.nanoTime();

  private record ScannedRun(RunHeader header, List<TaskState> tasks) {}

  CacheIndexer(CachePorts ports, CacheIndex index) {
    this.ports = ports;
    this.index = index;
  }

  /** Waits briefly until the index has every result that is older than {@code run}. */
  void updateIndex(RunHeader run) throws InterruptedException {
    // The scan that is in progress may have begun too early.
    for (int round = 0; round < 2 && lastListedRunNumber < run.getNumber(); round++) {
      Futures.await(startScan(Duration.ZERO));
    }
    var _ = startScan(SCAN_INTERVAL);
  }

  private synchronized CompletableFuture<?> startScan(Duration minInterval) {
    if (scan.isDone() && System.nanoTime() - scanStartNanos >= minInterval.toNanos()) {
      scanStartNanos = System.nanoTime();
      // A platform thread, because large runs would occupy a carrier of virtual threads.
      CompletableFuture<Void> started =
          CompletableFuture.runAsync(
              this::scanRuns, Thread.ofPlatform().name("cache-indexer").daemon()::start);
      scan = started;
      scanOrTimeout =
          started.copy().completeOnTimeout(null, MAX_SCAN_WAIT.toNanos(), TimeUnit.NANOSECONDS);
    }
    return scanOrTimeout;
  }

  private void scanRuns() {
    try {
      Optional<List<RunHeader>> headers = ports.listRuns();
      if (headers.isPresent()) {
        Map<String, ScannedRun> retained = new HashMap<>();
        for (RunHeader header : headers.get()) {
          scanRun(header).ifPresent(scanned -> retained.put(header.getId(), scanned));
        }
        scannedRuns = retained;
        lastListedRunNumber =
            headers.get().stream().mapToLong(RunHeader::getNumber).max().orElse(0);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<ScannedRun> scanRun(RunHeader header) throws InterruptedException {
    ScannedRun previous = scannedRuns.get(header.getId());
    if (previous != null && RunStates.isFinished(header) && previous.header().equals(header)) {
      return Optional.of(previous);
    }
    List<TaskState> previousTasks = previous == null ? List.of() : previous.tasks();
    return ports
        .findRun(header.getId())
        .map(
            run -> {
              for (int task = 0; task < run.tasks().size(); task++) {
                if (task >= previousTasks.size()
                    || !previousTasks.get(task).equals(run.tasks().get(task))) {
                  indexTask(run, task);
                }
              }
              return new ScannedRun(
                  run.header(), RunStates.isFinished(run.header()) ? List.of() : run.tasks());
            });
  }

  void indexTask(RunView run, int task) {
    Optional<AttemptResult> result = findResult(run, task);
    if (result.isEmpty()) {
      return;
    }
    // The hits of many checkouts are one variant.
    ObservationSet observations =
        result.get().getObservations().toBuilder().clearRelocation().build();
    CacheIndex.Entry entry =
        new CacheIndex.Entry(
            run.header().getId(),
            run.header().getNumber(),
            task,
            Objects.hash(observations, result.get().getPurity()));
    index.addEntry(CacheKeys.computeKey(run.graph(), task), entry);
    if (!result.get().getPurity().getPortableDirectory().isEmpty()) {
      CacheKeys.computeSharedKey(run.graph(), task)
          .ifPresent(shared -> index.addEntry(shared.key(), entry));
    }
  }

  /** Returns the task's visible result, if a worker has judged its purity. */
  static Optional<AttemptResult> findResult(RunView run, int task) {
    TaskState state = run.tasks().get(task);
    AttemptResult result = state.getCurrent().getResult();
    return state.getPhase() == TaskState.Phase.SUCCEEDED
            && run.header().getHasReusableResults()
            && result.hasPurity()
            && !result.getTouchedByExec()
            && CacheKeys.findExclusion(run, task).isEmpty()
        ? Optional.of(result)
        : Optional.empty();
  }
}
