package dev.freezeframe.ninja.result;

import dev.freezeframe.files.FileMetadata;
import java.util.Collections;
import java.util.List;

/** The modification times that outputs get on this machine. */
final class OutputTimes {
  private OutputTimes() {}

  /**
   * Moves the times that a worker's clock has put in the future to the present, in the same order.
   * To {@code make}, such a file would look up to date even after an edit of its source.
   */
  static List<LocalChange> clampTimes(List<LocalChange> changes) {
    long nowNanos = FileMetadata.getCurrentTimeNanos();
    List<Long> futureTimes =
        changes.stream()
            .map(change -> change.entry().getModifiedTimeNs())
            .filter(
                time -> time > nowNanos && time - nowNanos <= FileMetadata.MAX_CLOCK_SKEW.toNanos())
            .sorted()
            .distinct()
            .toList();
    return changes.stream()
        .map(
            change -> {
              int rank = Collections.binarySearch(futureTimes, change.entry().getModifiedTimeNs());
              return rank < 0
                  ? change
                  : new LocalChange(
                      change.entry().toBuilder().setModifiedTimeNs(nowNanos + rank).build(),
                      change.stagedFile(),
                      change.task());
            })
        .toList();
  }
}
