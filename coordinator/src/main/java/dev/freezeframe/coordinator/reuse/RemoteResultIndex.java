package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the results of the retained remote builds by cache key, and by the digests of their blobs.
 * A client cannot recompute a blob that is reported as missing, so unlike {@link CacheIndexer} a
 * search waits for a new leader's first scan. Thread-safe.
 */
public final class RemoteResultIndex {
  /** An entry takes under 256 bytes, so the index takes under 1/16 of the heap. */
  private static final long HEAP_BYTES_PER_ENTRY = 4096;

  /** Only a result that no client has fetched from this leader depends on a scan. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** A task with a committed result. */
  public record FinishedTask(RunView run, int task) {
    public TaskPlan getPlan() {
      return run.graph().getTask(task);
    }

    public AttemptResult getResult() {
      return run.tasks().get(task).getCurrent().getResult();
    }
  }

  private final CachePorts ports;
  private final BundleReader bundles;
  private final CacheIndex index =
      new CacheIndex(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY);

  /** Results are final, so each is indexed once. A value is guarded by its own monitor. */
  private final Map<String, BitSet> indexedTasksByRun = new ConcurrentHashMap<>();

  private final Set<String> completeRuns = new HashSet<>();
  private long nextScanNanos = System.nanoTime();

  public RemoteResultIndex(CachePorts ports, BundleReader bundles) {
    this.ports = ports;
    this.bundles = bundles;
  }

  public static boolean hasResult(TaskState state) {
    return state.getPhase() == TaskState.Phase.SUCCEEDED
        || state.getPhase() == TaskState.Phase.FAILED;
  }

  /** Returns the successes that may be reused for {@code cacheKeys}. */
  public List<FinishedTask> findReusableTasks(List<ByteString> cacheKeys)
      throws InterruptedException {
    scanRuns();
    Map<String, Optional<RunView>> runs = new HashMap<>();
    List<FinishedTask> tasks = new ArrayList<>();
    for (ByteString key : cacheKeys) {
      findTasks(key, runs).stream()
          // A client may send the key of a blob.
          .filter(found -> found.getPlan().getRemoteAction().getCacheKeysList().contains(key))
          .filter(RemoteResultIndex::isReusable)
          .forEach(tasks::add);
    }
    return tasks;
  }

  /** Returns the bundles that have each of {@code digests}, and omits the blobs that none has. */
  public Map<Digest, List<SavedBundle>> findBundles(Collection<Digest> digests)
      throws InterruptedException {
    scanRuns();
    Map<String, Optional<RunView>> runs = new HashMap<>();
    Map<Digest, List<SavedBundle>> bundlesByBlob = new LinkedHashMap<>();
    for (Digest digest : digests) {
      for (FinishedTask found : findTasks(digest.toByteString(), runs)) {
        bundlesByBlob
            .computeIfAbsent(digest, _ -> new ArrayList<>())
            .add(found.getResult().getSaved());
      }
    }
    return bundlesByBlob;
  }

  private List<FinishedTask> findTasks(ByteString key, Map<String, Optional<RunView>> runs)
      throws InterruptedException {
    List<FinishedTask> tasks = new ArrayList<>();
    for (CacheIndex.Entry entry : index.listEntries(key)) {
      Optional<RunView> run = runs.get(entry.run());
      // The entry can be newer than a view that this search has read.
      if (run == null || run.filter(view -> !hasResult(view, entry.task())).isPresent()) {
        run = ports.findRun(entry.run());
        runs.put(entry.run(), run);
      }
      run.filter(view -> hasResult(view, entry.task()))
          .ifPresent(view -> tasks.add(new FinishedTask(view, entry.task())));
    }
    return tasks;
  }

  private static boolean hasResult(RunView run, int task) {
    return task < run.tasks().size() && hasResult(run.tasks().get(task));
  }

  /** Returns whether the task has succeeded with nothing but what its client has sent. */
  private static boolean isReusable(FinishedTask finished) {
    TaskState state = finished.run().tasks().get(finished.task());
    TaskPlan plan = finished.getPlan();
    return state.getPhase() == TaskState.Phase.SUCCEEDED
        && !state.hasOverride()
        && plan.getSourceBundleIdsMap().values().stream().allMatch(plan.getUploadId()::equals)
        && !finished.getResult().getTouchedByExec()
        && !finished.getResult().getTermination().getStoppedClockReader();
  }

  /** Indexes a result, which must precede its delivery to a client. */
  public void addResult(FinishedTask finished) {
    RunHeader header = finished.run().header();
    var entry = new CacheIndex.Entry(header.getId(), header.getNumber(), finished.task(), 0);
    if (isReusable(finished)) {
      finished
          .getPlan()
          .getRemoteAction()
          .getCacheKeysList()
          .forEach(key -> index.addEntry(key, entry));
    }
    SavedBundle saved = finished.getResult().getSaved();
    try {
      FileTrees.listBlobs(saved.getBundle(), bundles.openBundle(saved))
          .forEach(blob -> index.addEntry(blob.toByteString(), entry));
    } catch (IOException _) {
      // No holder has served the listing of an output directory, so the next scan tries again.
      return;
    }
    BitSet indexedTasks = indexedTasksByRun.computeIfAbsent(header.getId(), _ -> new BitSet());
    synchronized (indexedTasks) {
      indexedTasks.set(finished.task());
    }
  }

  private synchronized void scanRuns() throws InterruptedException {
    if (System.nanoTime() - nextScanNanos < 0) {
      return;
    }
    Optional<List<RunHeader>> headers = ports.listRuns();
    if (headers.isEmpty()) {
      return;
    }
    Set<String> retainedRuns = new HashSet<>();
    for (RunHeader header : headers.get()) {
      retainedRuns.add(header.getId());
      if (header.getIdleTimeoutMs() > 0 && !completeRuns.contains(header.getId())) {
        ports.findRun(header.getId()).ifPresent(this::scanRun);
      }
    }
    completeRuns.retainAll(retainedRuns);
    indexedTasksByRun.keySet().retainAll(retainedRuns);
    nextScanNanos = System.nanoTime() + SCAN_INTERVAL.toNanos();
  }

  private void scanRun(RunView run) {
    if (!run.graph().isRemoteBuild()) {
      completeRuns.add(run.header().getId());
      return;
    }
    BitSet indexedTasks =
        indexedTasksByRun.computeIfAbsent(run.header().getId(), _ -> new BitSet());
    BitSet skippedTasks;
    synchronized (indexedTasks) {
      skippedTasks = (BitSet) indexedTasks.clone();
    }
    boolean isComplete = RunStates.isFinished(run.header());
    for (int task = skippedTasks.nextClearBit(0);
        task < run.tasks().size();
        task = skippedTasks.nextClearBit(task + 1)) {
      if (hasResult(run, task)) {
        addResult(new FinishedTask(run, task));
        isComplete = false;
      }
    }
    if (isComplete) {
      completeRuns.add(run.header().getId());
    }
  }
}
