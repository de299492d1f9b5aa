package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.RunSnapshot;
import java.util.List;
import java.util.function.Supplier;

/** All replicated state at one log index. It is immutable, so any thread can serialize it. */
public record StateSnapshot(ClusterSnapshot cluster, List<Supplier<RunSnapshot>> runs) {
  /** The version of both the snapshot and the log entry format. */
  public static final int FORMAT_VERSION = 5;

  private static final int MIN_FORMAT_VERSION = 1;

  /** Stops a node that would otherwise misread state written by a newer version. */
  public static void checkFormatVersion(int formatVersion) {
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new IllegalStateException(
          "coordinator state has format version %d, but this build reads versions %d to %d"
              .formatted(formatVersion, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
  }
}
