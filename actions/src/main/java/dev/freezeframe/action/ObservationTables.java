package dev.freezeframe.action;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.ObservationTableOrBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The stored form of observations. */
public final class ObservationTables {
  public static final int FORMAT_VERSION = 1;

  /** An inline table is part of the replicated state, which every coordinator keeps in memory. */
  private static final int MAX_INLINE_BYTES = 256;

  private ObservationTables() {}

  /** Returns a table with one selection for each of {@code results}, which share observations. */
  public static ObservationTable createTable(List<? extends Collection<Observation>> results) {
    ObservationTable.Builder table = ObservationTable.newBuilder().setFormatVersion(FORMAT_VERSION);
    Map<Observation, Integer> indexes = new HashMap<>();
    for (Collection<Observation> result : results) {
      ObservationTable.Selection.Builder selection = table.addSelectionsBuilder();
      for (Observation observation : result) {
        Integer index = indexes.get(observation);
        if (index == null) {
          index = indexes.size();
          indexes.put(observation, index);
          table.addObservations(observation);
        }
        selection.addIndexes(index);
      }
    }
    return table.build();
  }

  public static ByteString encodeTable(ObservationTable table) throws IOException {
    ByteString.Output encoded = ByteString.newOutput();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(encoded, deflater)) {
      table.writeTo(output);
    }
    return encoded.toByteString();
  }

  public static ObservationTable decodeTable(ByteString encoded) throws IOException {
    ObservationTable table = ObservationTable.parseFrom(inflateTable(encoded));
    checkVersion(table);
    return table;
  }

  static byte[] inflateTable(ByteString encoded) throws IOException {
    try (InputStream input = new InflaterInputStream(encoded.newInput())) {
      return input.readAllBytes();
    }
  }

  /** Returns the observations of a table, without inflating the selections that follow them. */
  public static List<Observation> decodeObservations(ByteString encoded) throws IOException {
    try (InputStream inflated = new InflaterInputStream(encoded.newInput())) {
      CodedInputStream input = CodedInputStream.newInstance(inflated);
      ObservationTable.Builder table = ObservationTable.newBuilder();
      while (true) {
        switch (WireFormat.getTagFieldNumber(input.readTag())) {
          case ObservationTable.FORMAT_VERSION_FIELD_NUMBER ->
              table.setFormatVersion(input.readUInt32());
          case ObservationTable.OBSERVATIONS_FIELD_NUMBER ->
              table.addObservations(
                  input.readMessage(
                      Observation.parser(), ExtensionRegistryLite.getEmptyRegistry()));
          default -> {
            checkVersion(table);
            return table.getObservationsList();
          }
        }
      }
    }
  }

  static void checkVersion(ObservationTableOrBuilder table) throws IOException {
    if (table.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "an observation table has format version %d instead of %d"
              .formatted(table.getFormatVersion(), FORMAT_VERSION));
    }
  }

  /** Stores the observations of one result: inline if they are small, or else in {@code sink}. */
  public static ObservationSet storeObservations(
      Collection<Observation> observations, BlobSink sink) throws IOException {
    if (observations.isEmpty()) {
      return ObservationSet.getDefaultInstance();
    }
    ByteString encoded = encodeTable(createTable(List.of(observations)));
    return encoded.size() <= MAX_INLINE_BYTES
        ? ObservationSet.newBuilder().setInlineContent(encoded).build()
        : ObservationSet.newBuilder().setBlob(sink.addContent(encoded)).build();
  }

  public static List<Observation> selectObservations(ObservationTable table, int selectionIndex)
      throws IOException {
    try {
      ObservationTable.Selection selection = table.getSelections(selectionIndex);
      List<Observation> selected = new ArrayList<>(selection.getIndexesCount());
      for (int position = 0; position < selection.getIndexesCount(); position++) {
        selected.add(table.getObservations(selection.getIndexes(position)));
      }
      return selected;
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("selection " + selectionIndex + " is not in its observation table", e);
    }
  }
}
