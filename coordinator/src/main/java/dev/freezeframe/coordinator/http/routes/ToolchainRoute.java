package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.ToolchainQuery;
import dev.freezeframe.protocol.ToolchainSurvey;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.ToolchainMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Asks the workers that could run a Ninja build for the versions of its programs. */
public record ToolchainRoute(CoordinatorService service, RpcClient rpcClient)
    implements RouteGroup {
  private static final int MAX_QUERY_BYTES = 8 << 20;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  /** The workers may all be restarting. */
  private static final Duration FIRST_REPLY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** From the first reply. A worker that misses it is checked when it gets a task. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public void registerRoutes(Router router) {
    router.addConfirmedPost("/v1/toolchains", User.Role.ENGINEER, this::sendSurvey);
  }

  private void sendSurvey(ApiExchange exchange) throws IOException, InterruptedException {
    ToolchainQuery query =
        exchange.readMessage(ToolchainQuery.parser(), "ToolchainQuery", MAX_QUERY_BYTES);
    long startNanos = System.nanoTime();
    List<WorkerDescriptor> workers = selectWorkers(Futures.await(service.getCluster()), query);
    Map<WorkerDescriptor, Toolchain> replies = callWorkers(workers, query);
    while (replies.isEmpty() && !workers.isEmpty()) {
      if (System.nanoTime() - startNanos > FIRST_REPLY_TIMEOUT.toNanos()) {
        throw new ApiException(
            ErrorCode.WORKER_UNAVAILABLE,
            "no worker has said which versions of the programs it has");
      }
      Thread.sleep(RETRY_DELAY);
      workers = selectWorkers(Futures.await(service.getCluster()), query);
      replies = callWorkers(workers, query);
    }
    Map<Toolchain, ToolchainSurvey.Group.Builder> groups = new LinkedHashMap<>();
    for (WorkerDescriptor worker : workers) {
      Toolchain toolchain = replies.get(worker);
      if (toolchain != null) {
        ToolchainSurvey.Group.Builder group =
            groups.computeIfAbsent(
                toolchain, _ -> ToolchainSurvey.Group.newBuilder().setToolchain(toolchain));
        group
            .addWorkers(worker.getIncarnation())
            .setSlotCount(group.getSlotCount() + worker.getSlots());
      }
    }
    ToolchainSurvey.Builder survey = ToolchainSurvey.newBuilder();
    groups.values().forEach(survey::addGroups);
    exchange.sendBytes(MediaTypes.PROTOBUF, survey.build().toByteArray());
  }

  /** Sorted, so that successive builds make the same choice between equally large groups. */
  private static List<WorkerDescriptor> selectWorkers(ClusterView cluster, ToolchainQuery query) {
    List<WorkerDescriptor> unfenced = selectWorkers(cluster, query, /* includesFenced= */ false);
    return unfenced.isEmpty()
        ? selectWorkers(cluster, query, /* includesFenced= */ true)
        : unfenced;
  }

  private static List<WorkerDescriptor> selectWorkers(
      ClusterView cluster, ToolchainQuery query, boolean includesFenced) {
    return cluster.workers().values().stream()
        .filter(worker -> includesFenced || !worker.getFenced())
        .map(WorkerState::getRegistration)
        .filter(
            worker ->
                worker.getSlots() > 0
                    && !worker.getLacksOverlays()
                    && !cluster.drainedMachines().contains(MachineId.of(worker.getAddress()))
                    && worker
                        .getLabelsMap()
                        .entrySet()
                        .containsAll(query.getLabelsMap().entrySet()))
        .sorted(Comparator.comparing(worker -> worker.getAddress().getWorker()))
        .toList();
  }

  private Map<WorkerDescriptor, Toolchain> callWorkers(
      List<WorkerDescriptor> workers, ToolchainQuery query) throws InterruptedException {
    Map<WorkerDescriptor, Toolchain> replies = new ConcurrentHashMap<>();
    CountDownLatch pendingCalls = new CountDownLatch(workers.size());
    CountDownLatch firstReply = new CountDownLatch(Math.min(1, workers.size()));
    for (WorkerDescriptor worker : workers) {
      Thread.startVirtualThread(
          () -> {
            try {
              replies.put(
                  worker,
                  rpcClient.call(
                      NodeAddress.of(worker.getAddress()),
                      ToolchainMethods.DESCRIBE_TOOLCHAIN,
                      query,
                      CALL_TIMEOUT));
            } catch (RpcException _) {
              // The worker is checked when it gets a task.
            }
            pendingCalls.countDown();
            if (!replies.isEmpty() || pendingCalls.getCount() == 0) {
              firstReply.countDown();
            }
          });
    }
    firstReply.await();
    var _ = pendingCalls.await(STRAGGLER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    return replies;
  }
}
