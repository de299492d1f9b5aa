package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches the verdicts of each request on threads of its own. */
public final class RevalidationService implements Revalidator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevalidationService.class);

  /** Most verdicts wait for a blob. */
  static final int MAX_CONCURRENT_TASKS = 32;

  private static final Executor EXPIRY = CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);

  /** A revision of the plan replaces the workspace. */
  private record RunKey(String id, BuildWorkspace workspace) {
    RunKey(RunView run) {
      this(run.header().getId(), run.graph().getPlan().getSettings().getWorkspace());
    }
  }

  private record RunContext(RunFiles files, VerdictFinder finder) {}

  private final Function<Map<WorkerId, WorkerState>, BundleReader> createReader;
  private final ActionCache cache;
  private final Map<RunKey, RunContext> contextsByRun = new ConcurrentHashMap<>();

  public RevalidationService(
      Function<Map<WorkerId, WorkerState>, BundleReader> createReader, ActionCache cache) {
    this.createReader = createReader;
    this.cache = cache;
  }

  @Override
  public void reachVerdicts(Request request, Consumer<List<Verdict>> onReached) {
    Thread.startVirtualThread(
        () -> {
          List<Verdict> verdicts = List.of();
          try {
            verdicts = findVerdicts(request);
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            // The run's files are the input, so a halt would repeat on each new leader.
            LOGGER.error("cannot reach verdicts in {}", request.run().header().getId(), e);
          } finally {
            onReached.accept(verdicts);
          }
        });
  }

  private List<Verdict> findVerdicts(Request request) throws InterruptedException {
    Queue<Verdict> verdicts = new ConcurrentLinkedQueue<>();
    BundleReader bundles = createReader.apply(request.workers());
    RunContext context =
        contextsByRun.computeIfAbsent(
            new RunKey(request.run()), _ -> createContext(request.run(), bundles));
    // A request of an earlier term can still be in progress.
    synchronized (context) {
      context.files().update(request.run(), bundles);
      ParallelTasks.runAll(
          request.tasks(),
          MAX_CONCURRENT_TASKS,
          task -> {
            try {
              verdicts.add(context.finder().reachVerdict(task));
            } catch (IOException e) {
              LOGGER
                  .atWarn()
                  .addKeyValue("run", request.run().header().getId())
                  .addKeyValue("task", request.run().graph().getTaskName(task))
                  .log("cannot reach a verdict yet: {}", e.getMessage());
            }
          });
      return cache.reviseVerdicts(context.files(), request.workers(), verdicts);
    }
  }

  private RunContext createContext(RunView run, BundleReader bundles) {
    RunKey key = new RunKey(run);
    EXPIRY.execute(() -> contextsByRun.remove(key));
    RunFiles files = new RunFiles(run, bundles);
    return new RunContext(files, new VerdictFinder(files));
  }
}
