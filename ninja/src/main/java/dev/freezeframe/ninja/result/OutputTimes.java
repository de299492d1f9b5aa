package dev.freezeframe.ninja.result;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * The modification times that outputs get on this machine. Those that a worker's clock has put in
 * the future move to the present, in the same order. To {@code make}, such a file would look up to
 * date even after an edit of its source. So would one that is newer than an edit during the run,
 * and it is moved to just before that.
 */
final class OutputTimes {
  /** The third field of a line of {@code .ninja_log} is a modification time. */
  private static final Pattern LOGGED_TIME = Pattern.compile("(?md)^(\\d+\t\\d+\t)(\\d+)(?=\t)");

  private final long nowNanos = FileMetadata.getCurrentTimeNanos();
  private final long limitNanos;
  private final List<Long> futureTimes;

  /** {@code editTimeNanos} is the time of the first edit that the run has not seen. */
  OutputTimes(List<LocalChange> changes, OptionalLong editTimeNanos) {
    long editNanos = editTimeNanos.orElse(Long.MAX_VALUE);
    limitNanos = editNanos <= nowNanos ? editNanos - changes.size() - 1 : nowNanos;
    futureTimes =
        changes.stream()
            .map(change -> change.entry().getModifiedTimeNs())
            .filter(this::exceedsLimit)
            .sorted()
            .distinct()
            .toList();
  }

  LocalChange clampModifiedTime(LocalChange change) {
    long timeNanos = change.entry().getModifiedTimeNs();
    return exceedsLimit(timeNanos)
        ? new LocalChange(
            change.entry().toBuilder().setModifiedTimeNs(clampTime(timeNanos)).build(),
            change.stagedFile(),
            change.task())
        : change;
  }

  /**
   * Returns a change that writes a copy of a nested Ninja's {@code log} with clamped times. For an
   * edge with {@code restat}, Ninja uses those instead of the times of the outputs.
   */
  LocalChange clampLoggedTimes(LocalChange log) throws IOException {
    Path stagedFile = log.stagedFile().orElseThrow();
    // This encoding keeps the bytes of any line.
    String text =
        LOGGED_TIME
            .matcher(Files.readString(stagedFile, ISO_8859_1))
            .replaceAll(
                line -> line.group(1) + clampTime(new BigInteger(line.group(2)).longValue()));
    Path copy = stagedFile.resolveSibling(stagedFile.getFileName() + ".clamped");
    Files.writeString(copy, text, ISO_8859_1);
    FileMetadata.setPermissions(copy, FileMetadata.readMode(stagedFile));
    FileEntry entry =
        log.entry().toBuilder()
            .setFile(Digests.computeDigest(ByteString.copyFrom(text, ISO_8859_1)))
            .clearInlineContent()
            .clearHardLinkId()
            .build();
    return new LocalChange(entry, Optional.of(copy), log.task());
  }

  private boolean exceedsLimit(long timeNanos) {
    return timeNanos > limitNanos && timeNanos - nowNanos <= FileMetadata.MAX_CLOCK_SKEW.toNanos();
  }

  /** A time between those of two outputs becomes that of the earlier output. */
  private long clampTime(long timeNanos) {
    if (!exceedsLimit(timeNanos)) {
      return timeNanos;
    }
    int index = Collections.binarySearch(futureTimes, timeNanos);
    return limitNanos + (index < 0 ? -index - 2 : index);
  }
}
