package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunViews;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.DrainProgress;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineDrained;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.util.List;

/** Takes a machine out of use and reports what still depends on it. */
record DrainRoutes(ApiServices services) implements RouteGroup {
  private static final String TEMPLATE = "/v1/machines/{machine}/drain";

  @Override
  public void registerRoutes(Router router) {
    router.get(
        TEMPLATE,
        User.Role.VIEWER,
        exchange -> exchange.sendJson(describeDrain(findMachine(exchange))));
    router.put(
        TEMPLATE, User.Role.ADMIN, exchange -> exchange.sendJson(commitDrain(exchange, true)));
    router.delete(
        TEMPLATE, User.Role.ADMIN, exchange -> exchange.sendJson(commitDrain(exchange, false)));
  }

  private record Machine(String id, boolean hostsLeader) {}

  private Machine findMachine(ApiExchange exchange) throws IOException, InterruptedException {
    String id = exchange.getPathParameter("machine");
    List<NodeInfo> replicas = services.replicas().listReplicas();
    ClusterView cluster = Futures.await(services.coordinator().getCluster());
    // A drain outlasts the removal of the machine's workers.
    if (!cluster.drainedMachines().contains(new MachineId(id))
        && replicas.stream().noneMatch(replica -> replica.machine().equals(id))
        && cluster.workers().values().stream()
            .noneMatch(worker -> worker.getRegistration().getAddress().getMachine().equals(id))) {
      throw new RefusalException(
          RefusalException.Code.NOT_FOUND, "no node is on machine \"" + id + "\"");
    }
    return new Machine(
        id,
        replicas.stream().anyMatch(replica -> replica.leader() && replica.machine().equals(id)));
  }

  private DrainStatus commitDrain(ApiExchange exchange, boolean drained)
      throws IOException, InterruptedException {
    Machine machine = findMachine(exchange);
    ClusterCommand command =
        ClusterCommand.parse(
            services.coordinator(), exchange, (drained ? "drain " : "undo-drain ") + machine.id());
    synchronized (this) {
      if (!command.isRepeated()) {
        command.commitRecord(
            LogRecord.newBuilder()
                .setMachineDrained(
                    MachineDrained.newBuilder().setMachine(machine.id()).setDrained(drained)));
      }
    }
    return describeDrain(machine);
  }

  private DrainStatus describeDrain(Machine machine) throws InterruptedException {
    ClusterView cluster = Futures.await(services.coordinator().getCluster());
    return new DrainProgress(new MachineId(machine.id()), cluster)
        .describeDrain(
            RunViews.readRuns(services.coordinator(), cluster.runs()), machine.hostsLeader());
  }
}
