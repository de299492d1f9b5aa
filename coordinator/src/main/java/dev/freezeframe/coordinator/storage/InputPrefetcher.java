package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the planned worker of a task with a high fan-in cache its inputs while other producers are
 * still running. It polls views of the run, so the control thread does nothing per input. Nothing
 * depends on its success. Thread-safe.
 */
final class InputPrefetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(InputPrefetcher.class);
  private static final Duration PASS_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_TASKS_PER_RUN = 8;

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final RecentRunViews recentViews;
  private final Set<String> watchedRuns = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  InputPrefetcher(
      CoordinatorService coordinator, StorageClient client, RecentRunViews recentViews) {
    this.coordinator = coordinator;
    this.client = client;
    this.recentViews = recentViews;
  }

  /**
   * Prefetches in the background for as long as this replica leads and {@code run} has a pending
   * task with a high fan-in.
   */
  void watchRun(RunView run) {
    String runId = run.header().getId();
    if (!watchedRuns.contains(runId)
        && listPendingTasks(run).findAny().isPresent()
        && watchedRuns.add(runId)) {
      executor.execute(() -> prefetchRun(runId));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void prefetchRun(String runId) {
    Map<Integer, TaskPrefetch> prefetches = new HashMap<>();
    try {
      do {
        Thread.sleep(PASS_INTERVAL);
      } while (runPass(recentViews.getViews(runId, _ -> true), prefetches));
    } catch (RefusalException | InterruptedException _) {
      // The run is deleted, or this replica no longer leads.
    } catch (RuntimeException e) {
      // No task depends on a prefetch, and a halt would repeat on each new leader.
      LOGGER.atError().addKeyValue("run", runId).setCause(e).log("prefetching failed");
    } finally {
      watchedRuns.remove(runId);
    }
  }

  /** Returns whether a task with a high fan-in is still pending. */
  private boolean runPass(RecentRunViews.Views views, Map<Integer, TaskPrefetch> prefetches)
      throws InterruptedException {
    RunView run = views.run();
    List<Integer> tasks =
        listPendingTasks(run)
            .boxed()
            .sorted(Comparator.comparingLong(task -> -run.graph().getPriority(task)))
            .limit(MAX_TASKS_PER_RUN)
            .toList();
    prefetches.keySet().retainAll(tasks);
    for (int task : tasks) {
      if (RunStates.isRunning(run.header()) && TaskPrefetch.hasSavedInput(run, task)) {
        Futures.await(coordinator.planWorker(run.header().getId(), task))
            .map(
                worker ->
                    prefetches.compute(
                        task,
                        (_, previous) ->
                            previous != null && previous.getWorker().equals(worker)
                                ? previous
                                : new TaskPrefetch(task, worker)))
            .ifPresent(prefetch -> startBatch(prefetch, views));
      }
    }
    return !tasks.isEmpty();
  }

  private static IntStream listPendingTasks(RunView run) {
    return RunStates.isFinished(run.header())
        ? IntStream.empty()
        : run.graph()
            .getHighFanInTasks()
            .filter(task -> run.tasks().get(task).getPhase() == TaskState.Phase.PENDING);
  }

  private void startBatch(TaskPrefetch prefetch, RecentRunViews.Views views) {
    prefetch
        .beginBatch(views.run(), views.workers())
        .ifPresent(batch -> executor.execute(() -> sendBatch(prefetch, batch)));
  }

  private void sendBatch(TaskPrefetch prefetch, TaskPrefetch.Batch batch) {
    boolean succeeded = false;
    try {
      client.prefetchInputs(prefetch.getWorker(), batch.request());
      succeeded = true;
    } catch (IOException e) {
      LOGGER
          .atInfo()
          .addKeyValue("worker", prefetch.getWorker().getWorker())
          .log("cannot prefetch {} inputs: {}", batch.indexes().size(), e.getMessage());
    } finally {
      prefetch.endBatch(batch, succeeded);
    }
  }
}
