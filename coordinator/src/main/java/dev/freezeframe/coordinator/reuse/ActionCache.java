package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reuses the results of retained runs for tasks that would otherwise execute. A task's key selects
 * a few candidates, which {@link CandidateBatch} then tests. Thread-safe.
 */
public final class ActionCache {
  /** An entry takes under 256 bytes, so the index takes under 1/16 of the heap. */
  private static final long HEAP_BYTES_PER_ENTRY = 4096;

  private final CachePorts ports;
  private final CacheIndex index =
      new CacheIndex(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY);
  private final CacheIndexer indexer;
  private final InFlightActions inFlight;

  public ActionCache(CachePorts ports) {
    this(ports, new InFlightActions());
  }

  /** {@code inFlight} may have served an earlier cache. */
  public ActionCache(CachePorts ports, InFlightActions inFlight) {
    this.ports = ports;
    this.indexer = new CacheIndexer(ports, index);
    this.inFlight = inFlight;
  }

  /**
   * Returns {@code verdicts} after the comparison of host files, with the hits, and with the
   * reasons for the misses.
   */
  public List<Verdict> reviseVerdicts(
      RunFiles files, Map<WorkerId, WorkerState> workers, Collection<Verdict> verdicts)
      throws InterruptedException {
    RunView run = files.getRun();
    List<CacheLookup> lookups =
        new HostRevalidator(files, new HostComparer(workers, ports))
            .reviseVerdicts(verdicts).stream()
                .map(verdict -> new CacheLookup(run, verdict))
                .toList();
    List<CacheLookup> open = lookups.stream().filter(lookup -> admitLookup(run, lookup)).toList();
    if (!open.isEmpty()) {
      indexer.updateIndex(run.header());
    }
    Map<Integer, InFlightActions.Action> actionsByTask =
        inFlight.prepareLookups(run, open, ports, indexer);
    Map<String, Optional<RunView>> sourceRuns = new HashMap<>();
    for (CacheLookup lookup : open) {
      addCandidates(run, lookup, sourceRuns);
    }
    while (true) {
      List<Candidate> candidates = new ArrayList<>();
      open.forEach(lookup -> lookup.takeCandidate().ifPresent(candidates::add));
      if (candidates.isEmpty()) {
        return lookups.stream()
            .map(lookup -> inFlight.registerMiss(lookup.getVerdict(), actionsByTask))
            .toList();
      }
      new CandidateBatch(files, workers, ports, candidates).testCandidates();
    }
  }

  /** Returns whether a hit may replace the verdict, and otherwise records why not. */
  private static boolean admitLookup(RunView run, CacheLookup lookup) {
    int task = lookup.getTask();
    Verdict verdict = lookup.getVerdict();
    if (!run.graph().getTask(task).getCacheable()
        || !verdict.hasDecided()
        || verdict.getDecided().getDecision() != Explanation.Decision.EXECUTED
        || run.tasks().get(task).getRevalidation().getMustExecute()) {
      return false;
    }
    Optional<String> exclusion =
        RunStates.findDebuggerInterest(run.header(), run.graph().getTaskName(task))
            .or(() -> CacheKeys.findExclusion(run, task));
    exclusion.ifPresent(reason -> lookup.recordMiss(reason, ""));
    return exclusion.isEmpty();
  }

  /** The results from the same path come first, since they need no probe. */
  private void addCandidates(
      RunView run, CacheLookup lookup, Map<String, Optional<RunView>> sourceRuns)
      throws InterruptedException {
    ByteString key = CacheKeys.computeKey(run.graph(), lookup.getTask());
    List<CacheIndex.Entry> ownEntries = index.listEntries(key);
    for (CacheIndex.Entry entry : ownEntries) {
      findSourceRun(entry, sourceRuns)
          // A restart may have added an input since the task was indexed.
          .filter(source -> CacheKeys.computeKey(source.graph(), entry.task()).equals(key))
          .flatMap(source -> CacheIndexer.findResult(source, entry.task()))
          .ifPresent(result -> lookup.addCandidate(entry.run(), result, /* needsProbe= */ false));
    }
    Optional<CacheKeys.SharedKey> shared =
        CacheKeys.computeSharedKey(run.graph(), lookup.getTask());
    if (shared.isEmpty()) {
      return;
    }
    for (CacheIndex.Entry entry : index.listEntries(shared.get().key())) {
      Optional<RunView> source =
          findSourceRun(entry, sourceRuns)
              .filter(_ -> !ownEntries.contains(entry))
              .filter(
                  other ->
                      CacheKeys.computeSharedKey(other.graph(), entry.task())
                          .filter(otherKey -> otherKey.key().equals(shared.get().key()))
                          .isPresent());
      if (source.isPresent() && hasFailedProbe(source.get(), entry.task())) {
        lookup.forbidProbe();
      }
      source
          .flatMap(other -> CacheIndexer.findResult(other, entry.task()))
          .filter(result -> !result.getPurity().getPortableDirectory().isEmpty())
          .ifPresent(result -> lookup.addForeignCandidate(entry.run(), result, shared.get()));
    }
  }

  private static boolean hasFailedProbe(RunView run, int task) {
    return run.tasks().get(task).getEarlierList().stream()
        .map(attempt -> attempt.getResult().getTermination())
        .anyMatch(termination -> termination.hasProbePassed() && !termination.getProbePassed());
  }

  private Optional<RunView> findSourceRun(
      CacheIndex.Entry entry, Map<String, Optional<RunView>> sourceRuns)
      throws InterruptedException {
    Optional<RunView> source = sourceRuns.get(entry.run());
    if (source == null) {
      source = ports.findRun(entry.run());
      sourceRuns.put(entry.run(), source);
    }
    return source;
  }
}
