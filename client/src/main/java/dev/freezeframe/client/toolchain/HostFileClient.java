package dev.freezeframe.client.toolchain;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.protocol.HostFileQuery;
import dev.freezeframe.protocol.HostFileReply;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;

/** Asks workers about their files outside the uploaded directories. */
public record HostFileClient(ClusterConnection connection) {
  private static final Duration SERVER_WAIT = Duration.ofSeconds(60);

  /** A path and a link target have at most 4 KiB each, so this is within the server's limit. */
  private static final int MAX_OBSERVATIONS_PER_CALL = 2000;

  /** Returns those of {@code observations} that hold on the workers with {@code labels}. */
  public Set<Observation> confirmObservations(
      List<Observation> observations, Map<String, String> labels) throws IOException {
    Set<Observation> confirmed = new HashSet<>();
    for (List<Observation> batch :
        observations.stream().gather(Gatherers.windowFixed(MAX_OBSERVATIONS_PER_CALL)).toList()) {
      HostFileQuery query =
          HostFileQuery.newBuilder().addAllObservations(batch).putAllLabels(labels).build();
      ApiCall call =
          ApiCall.post("/v1/host-files")
              .withBody(MediaTypes.PROTOBUF, query.toByteArray())
              .withServerWait(SERVER_WAIT);
      HostFileReply.parseFrom(connection.send(call))
          .getConfirmedIndexesList()
          .forEach(index -> confirmed.add(batch.get(index)));
    }
    return confirmed;
  }
}
