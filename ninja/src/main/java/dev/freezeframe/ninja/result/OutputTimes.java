package dev.freezeframe.ninja.result;

import dev.freezeframe.files.FileMetadata;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** The modification times that outputs get on this machine. */
final class OutputTimes {
  private OutputTimes() {}

  /**
   * Moves the times that a worker's clock has put in the future to the present, in the same order.
   * To {@code make}, such a file would look up to date even after an edit of its source. So would
   * one that is newer than an edit during the run, and it is moved to just before that.
   *
   * @param editTimeNanos the time of the first edit that the run has not seen
   */
  static List<LocalChange> clampTimes(List<LocalChange> changes, OptionalLong editTimeNanos) {
    long nowNanos = FileMetadata.getCurrentTimeNanos();
    long editNanos = editTimeNanos.orElse(Long.MAX_VALUE);
    long limitNanos = editNanos <= nowNanos ? editNanos - changes.size() - 1 : nowNanos;
    List<Long> futureTimes =
        changes.stream()
            .map(change -> change.entry().getModifiedTimeNs())
            .filter(
                time ->
                    time > limitNanos && time - nowNanos <= FileMetadata.MAX_CLOCK_SKEW.toNanos())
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
                      change.entry().toBuilder().setModifiedTimeNs(limitNanos + rank).build(),
                      change.stagedFile(),
                      change.task());
            })
        .toList();
  }
}
