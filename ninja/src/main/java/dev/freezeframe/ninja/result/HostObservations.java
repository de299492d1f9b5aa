package dev.freezeframe.ninja.result;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;

/**
 * Translates what workers have observed outside the source and build directories into what the next
 * build can check on this machine. Thread-safe.
 *
 * <p>If this machine has another version of a system file, that version stands for the worker's, or
 * the edge would execute in every build. That is not so for a file that has changed since the
 * submission, because the worker may have read this very file.
 */
final class HostObservations {
  private final BuildView view;
  private final Instant submissionTime;

  HostObservations(BuildView view, Instant submissionTime) {
    this.view = view;
    this.submissionTime = submissionTime;
  }

  /** Returns nothing for a path that this machine cannot read. */
  Optional<Observation> translateObservation(Observation observation) throws IOException {
    if (observation.getType() == Observation.Type.UNKNOWN) {
      return Optional.of(observation);
    }
    Optional<Observation> local = view.repeatObservation(observation);
    return local.isPresent()
            && !local.get().equals(observation)
            && hasChanged(local.get().getPath())
        ? Optional.of(observation)
        : local;
  }

  /** Examines the nearest path that exists, and whether a directory above it has been moved. */
  private boolean hasChanged(String path) throws IOException {
    boolean isNearest = true;
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      Optional<FileStatus> status = view.host().findStatus(path.substring(0, end));
      if (status.isPresent()) {
        boolean hasMoved = status.get().changeTimeNanos() != status.get().modifiedTimeNanos();
        if (!status.get().isStableSince(submissionTime) && (isNearest || hasMoved)) {
          return true;
        }
        isNearest = false;
      }
    }
    return false;
  }
}
