package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.config.RetentionConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which finished runs to delete and which fenced workers to remove. Free of I/O. */
final class RetentionPlanner {
  private static final int CONFIRMATION_DIVISOR = 24;

  /**
   * 10 minutes by default, in which a client can download the results of a run that exceeds the
   * memory limit.
   */
  private static final int DOWNLOAD_TIME_DIVISOR = 576;

  /** A restart makes a run finish again, in a later epoch. */
  private record FinishedRun(String id, long epoch) {
    FinishedRun(RunHeader run) {
      this(run.getId(), run.getEpoch());
    }
  }

  private final RetentionConfig config;

  /**
   * A run must look too old for a while, so that a brief jump of the wall clock deletes nothing.
   */
  private final GraceTimers<String> tooOldTimers;

  /** Each starts when this leader first sees the run finished, whatever the wall clock says. */
  private final GraceTimers<FinishedRun> downloadTimers;

  private final GraceTimers<Incarnation> fencedTimers;

  RetentionPlanner(RetentionConfig config) {
    this.config = config;
    this.tooOldTimers = new GraceTimers<>(config.maxAge().dividedBy(CONFIRMATION_DIVISOR));
    this.downloadTimers = new GraceTimers<>(config.maxAge().dividedBy(DOWNLOAD_TIME_DIVISOR));
    this.fencedTimers = new GraceTimers<>(config.maxFencedWorkerAge());
  }

  Set<String> selectExpiredRuns(
      List<RunHeader> runs, Map<String, Long> heapBytesByRun, long wallTimeMs, long nowNanos) {
    List<RunHeader> finishedRuns = runs.stream().filter(RunStates::isFinished).toList();
    Set<FinishedRun> pastDownloadTime =
        Set.copyOf(
            downloadTimers.selectExpired(
                finishedRuns.stream().map(FinishedRun::new).collect(Collectors.toSet()), nowNanos));
    // After a backward step of the wall clock, the newest run would otherwise look like the oldest.
    List<RunHeader> newestFirst =
        finishedRuns.stream()
            .sorted(
                Comparator.comparingLong(
                        (RunHeader run) -> downloadTimers.getStartNanos(new FinishedRun(run)))
                    .thenComparingLong(RunHeader::getTransitionTimeMs))
            .toList()
            .reversed();
    Set<String> tooOld =
        newestFirst.stream()
            .filter(run -> wallTimeMs - run.getTransitionTimeMs() > config.maxAge().toMillis())
            .map(RunHeader::getId)
            .collect(Collectors.toSet());
    Set<String> expired = new HashSet<>(tooOldTimers.selectExpired(tooOld, nowNanos));
    newestFirst.stream().skip(config.maxRunCount()).forEach(run -> expired.add(run.getId()));
    long retainedBytes = 0;
    for (RunHeader run : newestFirst) {
      long heapBytes = heapBytesByRun.getOrDefault(run.getId(), 0L);
      // The newest run is kept whatever its size.
      if (retainedBytes > 0
          && retainedBytes + heapBytes > config.maxMemoryBytes()
          && pastDownloadTime.contains(new FinishedRun(run))) {
        expired.add(run.getId());
      }
      retainedBytes += heapBytes;
    }
    return expired;
  }

  /** A worker that cannot be removed yet is selected again after another retention period. */
  List<Incarnation> selectExpiredWorkers(Collection<WorkerState> workers, long nowNanos) {
    List<Incarnation> expired =
        fencedTimers.selectExpired(
            workers.stream()
                .filter(WorkerState::getFenced)
                .map(worker -> worker.getRegistration().getIncarnation())
                .collect(Collectors.toSet()),
            nowNanos);
    expired.forEach(fencedTimers::restartTimer);
    return expired;
  }
}
