package dev.freezeframe.ninja.state;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.HashedFile;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSubset;
import dev.freezeframe.protocol.SummaryPart;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Creates the summary that {@link BuildSummaries} checks. Most of its parts cover a fixed range of
 * an immutable table, so after an edit they can be copied from the earlier summary.
 */
public final class SummaryWriter {
  /** Some observations of one range of a table. */
  private record TableRange(Digest table, int start, BitSet offsets) {}

  /**
   * @param key is empty if it matches no later part
   * @param editTimeNanos the latest change of one of its files outside the build directory
   */
  private record Part(ByteString key, ByteString content, long editTimeNanos) {}

  private final BuildHistory history;
  private final FileDigests digests;
  private final String outputPrefix;
  private final Map<ByteString, ByteString> earlierPartsByKey = new HashMap<>();

  public SummaryWriter(
      BuildHistory history, FileDigests digests, Path buildDirectory, BuildSummary earlier) {
    this.outputPrefix = buildDirectory + "/";
    this.history = history;
    this.digests = digests;
    if (earlier.getFormatVersion() == BuildSummaries.FORMAT_VERSION
        && earlier.getPartKeysCount() == earlier.getPartsCount()) {
      for (int index = 0; index < earlier.getPartsCount(); index++) {
        earlierPartsByKey.put(earlier.getPartKeys(index), earlier.getParts(index));
      }
    }
  }

  /** Returns the summary of {@code observations} and of the {@code subsets} of the history. */
  public BuildSummary createSummary(
      String commandKey, List<Observation> observations, List<ObservationSubset> subsets) {
    List<TableRange> ranges = new ArrayList<>();
    for (ObservationSubset subset : subsets) {
      BitSet indexes = BitSet.valueOf(subset.getIndexes().asReadOnlyByteBuffer());
      for (int start = 0; start < indexes.length(); start += BuildSummaries.OBSERVATIONS_PER_PART) {
        BitSet offsets = indexes.get(start, start + BuildSummaries.OBSERVATIONS_PER_PART);
        if (!offsets.isEmpty()) {
          ranges.add(new TableRange(subset.getTable(), start, offsets));
        }
      }
    }
    List<Part> parts =
        new ArrayList<>(
            observations.stream()
                .gather(Gatherers.windowFixed(BuildSummaries.OBSERVATIONS_PER_PART))
                .toList()
                .parallelStream()
                .map(part -> new Part(ByteString.EMPTY, serializePart(part), Long.MAX_VALUE))
                .toList());
    parts.addAll(ranges.parallelStream().map(this::createPart).toList());
    // The next edit is probably near the last one, and the check ends at the first difference.
    parts.sort(Comparator.comparingLong(Part::editTimeNanos).reversed());
    BuildSummary.Builder summary =
        BuildSummary.newBuilder()
            .setCommandKey(commandKey)
            .setFormatVersion(BuildSummaries.FORMAT_VERSION);
    parts.forEach(part -> summary.addParts(part.content()).addPartKeys(part.key()));
    return summary.build();
  }

  private Part createPart(TableRange range) {
    StoredTable table = history.getTable(range.table());
    List<Observation> observations = new ArrayList<>();
    ByteBuffer identity = ByteBuffer.allocate(range.offsets().cardinality() * 4 * Long.BYTES);
    long editTimeNanos = 0;
    for (int offset : range.offsets().stream().toArray()) {
      observations.add(table.getObservation(range.start() + offset));
      HashedFile file = digests.getHashedFile(observations.getLast().getPath());
      if (!observations.getLast().getPath().startsWith(outputPrefix)) {
        editTimeNanos = Math.max(editTimeNanos, file.getModifiedTimeNs());
      }
      identity.putLong(range.start() + offset).putLong(file.getChangeTimeNs());
      identity.putLong(file.getInode()).putLong(file.getBootHash());
    }
    ByteString key =
        Digests.computeDigest(
                range.table().getSha256().concat(ByteString.copyFrom(identity.array())))
            .getSha256();
    ByteString earlier = earlierPartsByKey.get(key);
    return new Part(key, earlier != null ? earlier : serializePart(observations), editTimeNanos);
  }

  private ByteString serializePart(List<Observation> observations) {
    SummaryPart.Builder part = SummaryPart.newBuilder().addAllObservations(observations);
    for (Observation observation : observations) {
      part.addFiles(digests.getHashedFile(observation.getPath()));
    }
    return part.build().toByteString();
  }
}
