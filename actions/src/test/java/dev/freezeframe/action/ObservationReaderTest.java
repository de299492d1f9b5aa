package dev.freezeframe.action;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.ObservationTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObservationReaderTest {
  private final ScannedBlobs blobs = new ScannedBlobs();
  private final List<Observation> reported = new ArrayList<>();
  private final ObservationReader reader = new ObservationReader(reported::add);

  @Test
  void tablesShareEqualObservationsOnly() throws IOException {
    Observation header = createObservation("/header", "1");
    List<Observation> first = List.of(header, createObservation("/source", "1"));
    List<Observation> second = List.of(createObservation("/source", "2"), header);

    List<Observation> firstRead = storeAndLoad(first);
    List<Observation> secondRead = storeAndLoad(second);

    assertThat(firstRead).isEqualTo(first);
    assertThat(secondRead).isEqualTo(second);
    assertThat(secondRead.getLast()).isSameAs(firstRead.getFirst());
    assertThat(reported).hasSize(3);
  }

  @Test
  void discardsInstancesAtTheLimit() throws IOException {
    List<Observation> header = List.of(createObservation("/header", "1"));
    List<Observation> sources =
        IntStream.range(0, ObservationReader.MAX_INSTANCE_COUNT)
            .mapToObj(index -> createObservation("/" + index, "1"))
            .toList();
    Observation firstInstance = storeAndLoad(header).getFirst();

    assertThat(storeAndLoad(sources)).isEqualTo(sources);

    assertThat(storeAndLoad(header).getFirst()).isEqualTo(firstInstance).isNotSameAs(firstInstance);
  }

  @Test
  void laterFormatIsRefused() throws IOException {
    ByteString encoded =
        ObservationTables.encodeTable(ObservationTable.newBuilder().setFormatVersion(2).build());
    ObservationSet set = ObservationSet.newBuilder().setInlineContent(encoded).build();

    assertThatThrownBy(() -> reader.loadObservations(set, blobs))
        .hasMessageContaining("format version 2");
  }

  private List<Observation> storeAndLoad(List<Observation> observations) throws IOException {
    return reader.loadObservations(ObservationTables.storeObservations(observations, blobs), blobs);
  }

  private static Observation createObservation(String path, String detail) {
    return Observation.newBuilder()
        .setPath(path)
        .setType(Observation.Type.FILE)
        .setDetail(ByteString.copyFromUtf8(detail))
        .build();
  }
}
