package dev.freezeframe.worker.cache;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Purity;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.observation.AccessRecorder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** Decides whether other runs may reuse the result of a cacheable task. */
public final class ResultPurity {
  private ResultPurity() {}

  /** Adds the finding to {@code result} if its task is cacheable and all its reads are known. */
  public static AttemptResult addPurity(
      AttemptResult result,
      AttemptSpecification specification,
      Optional<AccessRecorder> recorder,
      BlobStore store) {
    if (!specification.getObservesHostFiles() || !result.hasObservations() || recorder.isEmpty()) {
      return result;
    }
    // The author of a workflow vouches for a task with "cache: true".
    Optional<String> objection =
        specification.hasOverlay()
            ? recorder.get().findImpurity().or(() -> inspectOutputs(result, store))
            : Optional.empty();
    Purity.Builder purity =
        Purity.newBuilder().setHadWatchedMounts(true).setSearchPathHash(HostFiles.SEARCH_PATH_HASH);
    objection.or(() -> inspectTermination(result.getTermination())).ifPresent(purity::setObjection);
    return result.toBuilder().setPurity(purity).build();
  }

  /** Returns an objection if a stop may have changed a result that its own run keeps. */
  public static Optional<String> inspectTermination(Termination termination) {
    return termination.getStoppedClockReader()
        ? Optional.of("it may have noticed a stop or a stall of its worker")
        : Optional.empty();
  }

  private static Optional<String> inspectOutputs(AttemptResult result, BlobStore store) {
    for (FileEntry output : result.getSaved().getBundle().getEntriesList()) {
      if (output.hasFile()) {
        try (InputStream content =
            output.hasInlineContent()
                ? output.getInlineContent().newInput()
                : store.openBlob(output.getFile())) {
          if (OutputTimestamps.hasTimestamp(content)) {
            return Optional.of(output.getPath() + " contains a timestamp");
          }
        } catch (IOException e) {
          return Optional.of(output.getPath() + " could not be read: " + e.getMessage());
        }
      }
    }
    return Optional.empty();
  }
}
