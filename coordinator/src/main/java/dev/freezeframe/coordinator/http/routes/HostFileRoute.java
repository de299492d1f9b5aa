package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.reuse.CachePorts;
import dev.freezeframe.coordinator.reuse.HostComparer;
import dev.freezeframe.protocol.HostFileQuery;
import dev.freezeframe.protocol.HostFileReply;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Tells a client whether the workers still have the host files that edges have read. */
public record HostFileRoute(CoordinatorService service, CachePorts ports) implements RouteGroup {
  private static final int MAX_QUERY_BYTES = 20 << 20;

  @Override
  public void registerRoutes(Router router) {
    router.addConfirmedPost("/v1/host-files", User.Role.ENGINEER, this::sendReply);
  }

  /** The reply lacks the workers' own answers, which could describe files hidden from tasks. */
  private void sendReply(ApiExchange exchange) throws IOException, InterruptedException {
    HostFileQuery query =
        exchange.readMessage(HostFileQuery.parser(), "HostFileQuery", MAX_QUERY_BYTES);
    ClusterView cluster = Futures.await(service.getCluster());
    Map<WorkerId, WorkerState> workers = new LinkedHashMap<>(cluster.workers());
    workers
        .values()
        .removeIf(
            worker ->
                cluster
                    .drainedMachines()
                    .contains(MachineId.of(worker.getRegistration().getAddress())));
    Set<Observation> confirmed =
        new HostComparer(workers, ports)
            .confirmObservations(
                Requirements.newBuilder()
                    .putAllLabels(query.getLabelsMap())
                    .setOverlays(true)
                    .build(),
                query.getObservationsList().stream().filter(HostFileRoute::isHostPath).toList());
    HostFileReply.Builder reply = HostFileReply.newBuilder();
    for (int index = 0; index < query.getObservationsCount(); index++) {
      if (confirmed.contains(query.getObservations(index))) {
        reply.addConfirmedIndexes(index);
      }
    }
    exchange.sendBytes(MediaTypes.PROTOBUF, reply.build().toByteArray());
  }

  private static boolean isHostPath(Observation observation) {
    return observation.getPath().startsWith("/") && observation.getPath().indexOf('\0') < 0;
  }
}
