package dev.freezeframe.ninja.state;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * An observation table of a history. Its selections are by far its larger part, and are decoded
 * only if something has changed. Thread-safe.
 */
final class StoredTable {
  private final ByteString encoded;
  private final List<Observation> observations;
  private volatile Optional<ObservationTable> content = Optional.empty();

  StoredTable(ByteString encoded) throws IOException {
    this.encoded = encoded;
    this.observations = ObservationTables.decodeObservations(encoded);
  }

  StoredTable(ObservationTable content) throws IOException {
    this.encoded = ObservationTables.encodeTable(content);
    this.observations = content.getObservationsList();
    this.content = Optional.of(content);
  }

  ByteString getEncoded() {
    return encoded;
  }

  Observation getObservation(int index) {
    return observations.get(index);
  }

  /** Returns the indexes of the observations of {@code record}, which must refer to this table. */
  int[] listIndexes(EdgeRecord record) {
    ObservationTable.Selection selection =
        getContent().getSelections(record.getObservations().getSelectionIndex());
    int[] indexes = new int[selection.getIndexesCount()];
    for (int position = 0; position < indexes.length; position++) {
      indexes[position] = selection.getIndexes(position);
    }
    return indexes;
  }

  /** Adds those of {@link #listIndexes} to {@code indexes}. */
  void addIndexes(EdgeRecord record, BitSet indexes) {
    for (int index : listIndexes(record)) {
      indexes.set(index);
    }
  }

  ObservationTable getContent() {
    return content.orElseGet(this::decodeContent);
  }

  private synchronized ObservationTable decodeContent() {
    if (content.isEmpty()) {
      try {
        content = Optional.of(ObservationTables.decodeTable(encoded));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return content.orElseThrow();
  }
}
