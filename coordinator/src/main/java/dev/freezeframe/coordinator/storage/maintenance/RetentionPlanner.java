package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.transport.config.RetentionConfig;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which finished runs to delete. Free of I/O. */
final class RetentionPlanner {
  private static final int CONFIRMATION_DIVISOR = 24;

  private final RetentionConfig config;

  /**
   * A run must look too old for a while, so that a brief jump of the wall clock deletes nothing.
   */
  private final GraceTimers<String> tooOldTimers;

  RetentionPlanner(RetentionConfig config) {
    this.config = config;
    this.tooOldTimers = new GraceTimers<>(config.maxAge().dividedBy(CONFIRMATION_DIVISOR));
  }

  Set<String> selectExpiredRuns(List<RunHeader> runs, long wallTimeMs, long nowNanos) {
    List<RunHeader> newestFirst =
        runs.stream()
            .filter(RunStates::isFinished)
            .sorted(Comparator.comparingLong(RunHeader::getTransitionTimeMs))
            .toList()
            .reversed();
    Set<String> tooOld =
        newestFirst.stream()
            .filter(run -> wallTimeMs - run.getTransitionTimeMs() > config.maxAge().toMillis())
            .map(RunHeader::getId)
            .collect(Collectors.toSet());
    Set<String> expired = new HashSet<>(tooOldTimers.selectExpired(tooOld, nowNanos));
    newestFirst.stream().skip(config.maxRunCount()).forEach(run -> expired.add(run.getId()));
    return expired;
  }
}
