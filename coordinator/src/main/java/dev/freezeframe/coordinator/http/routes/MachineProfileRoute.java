package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.profile.MachineProfiler;
import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.MetricsMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Reports how a run's work was spread over the machines, with their workers' samples. */
public record MachineProfileRoute(CoordinatorService service, RpcClient rpcClient)
    implements RouteGroup {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CONCURRENT_CALLS = 32;

  @Override
  public void registerRoutes(Router router) {
    router.get(
        "/v1/runs/{run}/machine-profile",
        User.Role.VIEWER,
        exchange -> exchange.sendJson(buildProfile(exchange.getPathParameter("run"))));
  }

  private MachineProfile buildProfile(String run) throws InterruptedException {
    RunReport report = RunReports.readReport(service, run);
    ClusterView cluster = Futures.await(service.getCluster());
    Map<String, WorkerAddress> addresses =
        cluster.workers().values().stream()
            .map(worker -> worker.getRegistration().getAddress())
            .collect(Collectors.toMap(WorkerAddress::getWorker, address -> address));
    MachineProfiler profiler =
        new MachineProfiler(
            report.run(),
            report.scheduling().activities(),
            System.currentTimeMillis(),
            // A worker that has been removed counts as a machine of its own.
            worker -> addresses.containsKey(worker) ? addresses.get(worker).getMachine() : worker);
    Collection<String> machines = profiler.listMachines();
    return profiler.buildProfile(
        readUsage(
            profiler,
            addresses.values().stream()
                .filter(address -> machines.contains(address.getMachine()))
                .filter(address -> cluster.reachableWorkers().contains(WorkerId.of(address)))
                .toList()));
  }

  private Map<String, List<UsageReply>> readUsage(
      MachineProfiler profiler, List<WorkerAddress> workers) throws InterruptedException {
    Map<String, List<UsageReply>> repliesByMachine = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        workers,
        MAX_CONCURRENT_CALLS,
        worker -> {
          try {
            UsageReply reply =
                rpcClient.call(
                    NodeAddress.of(worker),
                    MetricsMethods.READ_USAGE,
                    profiler.createUsageRequest(System.currentTimeMillis()),
                    CALL_TIMEOUT);
            repliesByMachine
                .computeIfAbsent(worker.getMachine(), _ -> new CopyOnWriteArrayList<>())
                .add(reply);
          } catch (RpcException _) {
            // The profile says how many machines have answered.
          }
        });
    return repliesByMachine;
  }
}
