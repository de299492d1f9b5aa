package dev.freezeframe.ninja.state;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.UnknownAnswerException;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.HashedFile;
import dev.freezeframe.protocol.SummaryPart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Checks the summary of the last build. It treats the whole build as one action, so that finding
 * nothing to do takes neither the manifest nor the records of the edges.
 */
public final class BuildSummaries {
  /** What a summary says about a command. */
  public enum Verdict {
    UP_TO_DATE,
    /** There is no summary for the command, or a file must be hashed again in every check. */
    UNKNOWN,
    /** An observation differs, which nearly always means that there is work. */
    CHANGED
  }

  static final int FORMAT_VERSION = 2;
  static final int OBSERVATIONS_PER_PART = 256;

  /** Hashing this much takes less time than replacing the summary. */
  private static final long MAX_HASHED_BYTES = 1 << 20;

  private BuildSummaries() {}

  /** Compares {@code summary} with this machine's files, without the {@code excludedPaths}. */
  public static Verdict checkSummary(
      BuildSummary summary, String commandKey, List<Path> excludedPaths) {
    if (summary.getFormatVersion() != FORMAT_VERSION
        || !summary.getCommandKey().equals(commandKey)) {
      return Verdict.UNKNOWN;
    }
    Map<String, HashedFile> hashedFiles =
        new ConcurrentHashMap<>(summary.getPartsCount() * OBSERVATIONS_PER_PART);
    AtomicLong hashedBytes = new AtomicLong();
    DigestSource digests =
        file -> {
          HashedFile hashed =
              hashedFiles.getOrDefault(file.path().toString(), HashedFile.getDefaultInstance());
          if (FileDigests.isUnchanged(file, hashed)) {
            return hashed.getDigest();
          }
          if (hashedBytes.addAndGet(file.sizeBytes()) > MAX_HASHED_BYTES) {
            throw new UnknownAnswerException(
                "the digest of " + file.path() + " is not in the summary");
          }
          return FileDigests.hashFile(file);
        };
    FileView view = ChangedView.hidePaths(new LocalFileView(digests), excludedPaths);
    // All threads start with the first parts, which are the most likely to differ.
    AtomicInteger nextIndex = new AtomicInteger();
    if (IntStream.range(0, summary.getPartsCount())
        .parallel()
        .allMatch(_ -> isValid(summary.getParts(nextIndex.getAndIncrement()), view, hashedFiles))) {
      return Verdict.UP_TO_DATE;
    }
    return hashedBytes.get() > MAX_HASHED_BYTES ? Verdict.UNKNOWN : Verdict.CHANGED;
  }

  /** Adds the digests of the part to {@code hashedFiles}, from which {@code view} takes them. */
  private static boolean isValid(
      ByteString serializedPart, FileView view, Map<String, HashedFile> hashedFiles) {
    try {
      SummaryPart part = SummaryPart.parseFrom(serializedPart);
      if (part.getFilesCount() != part.getObservationsCount()) {
        return false;
      }
      for (int index = 0; index < part.getFilesCount(); index++) {
        hashedFiles.put(part.getObservations(index).getPath(), part.getFiles(index));
      }
      return Observations.findDifference(part.getObservationsList(), view).isEmpty();
    } catch (IOException _) {
      // The summary is damaged, or else the check of the edges reports the failure.
      return false;
    }
  }
}
