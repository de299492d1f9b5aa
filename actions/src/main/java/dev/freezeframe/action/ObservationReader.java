package dev.freezeframe.action;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.Relocation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Decodes observation tables. The results of a build repeat the same system headers and tools, so
 * each distinct observation is parsed once and has one instance, which is fast to hash and compare.
 * It discards its instances when it has {@link #MAX_INSTANCE_COUNT}. Thread-safe.
 */
public final class ObservationReader {
  static final int MAX_INSTANCE_COUNT = 200_000;

  /** A serialized observation. Unlike a {@link ByteString}, it is hashed by a CPU instruction. */
  private static final class Encoding {
    private final byte[] bytes;
    private final int relocationId;
    private final int hash;

    Encoding(byte[] bytes, int relocationId) {
      this.relocationId = relocationId;
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      this.bytes = bytes;
      this.hash = (int) checksum.getValue() + relocationId;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Encoding encoding
          && relocationId == encoding.relocationId
          && Arrays.equals(bytes, encoding.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final Map<Encoding, Observation> instances = new ConcurrentHashMap<>();
  private final Map<Relocation, Integer> relocationIds = new ConcurrentHashMap<>();
  private final AtomicInteger lastRelocationId = new AtomicInteger();
  private final Consumer<Observation> onNewObservation;

  public ObservationReader() {
    this(_ -> {});
  }

  /** {@code onNewObservation} is called at least once for each distinct observation. */
  public ObservationReader(Consumer<Observation> onNewObservation) {
    this.onNewObservation = onNewObservation;
  }

  public List<Observation> loadObservations(ObservationSet set, BlobSource blobs)
      throws IOException {
    return switch (set.getTableCase()) {
      case TABLE_NOT_SET -> List.of();
      case INLINE_CONTENT ->
          ObservationTables.selectObservations(
              decodeTable(set.getInlineContent(), set.getRelocation()), set.getSelectionIndex());
      case BLOB ->
          ObservationTables.selectObservations(
              decodeTable(blobs.readContent(set.getBlob()), set.getRelocation()),
              set.getSelectionIndex());
    };
  }

  private ObservationTable decodeTable(ByteString encoded, Relocation relocation)
      throws IOException {
    int relocationId =
        relocationIds.computeIfAbsent(relocation, _ -> lastRelocationId.incrementAndGet());
    CodedInputStream input = CodedInputStream.newInstance(ObservationTables.inflateTable(encoded));
    ObservationTable.Builder table = ObservationTable.newBuilder();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case ObservationTable.FORMAT_VERSION_FIELD_NUMBER ->
            table.setFormatVersion(input.readUInt32());
        case ObservationTable.OBSERVATIONS_FIELD_NUMBER ->
            table.addObservations(
                internObservation(new Encoding(input.readByteArray(), relocationId), relocation));
        case ObservationTable.SELECTIONS_FIELD_NUMBER ->
            table.addSelections(ObservationTable.Selection.parseFrom(input.readByteArray()));
        default -> input.skipField(tag);
      }
    }
    ObservationTables.checkVersion(table);
    return table.build();
  }

  private Observation internObservation(Encoding encoding, Relocation relocation)
      throws IOException {
    Observation known = instances.get(encoding);
    if (known != null) {
      return known;
    }
    Observation parsed = relocateObservation(Observation.parseFrom(encoding.bytes), relocation);
    if (instances.size() >= MAX_INSTANCE_COUNT) {
      instances.clear();
    }
    known = instances.putIfAbsent(encoding, parsed);
    if (known != null) {
      return known;
    }
    onNewObservation.accept(parsed);
    return parsed;
  }

  private static Observation relocateObservation(Observation observation, Relocation relocation) {
    if (relocation.getFrom().isEmpty()) {
      return observation;
    }
    Observation.Builder relocated =
        observation.toBuilder()
            .setPath(ProjectDirectory.relocatePath(observation.getPath(), relocation));
    if (observation.getType() == Observation.Type.SYMLINK) {
      String target = observation.getDetail().toStringUtf8();
      relocated.setDetail(
          ByteString.copyFromUtf8(ProjectDirectory.relocatePath(target, relocation)));
    }
    return relocated.build();
  }
}
