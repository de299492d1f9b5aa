package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.HoldersChanged;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.transport.config.RetentionConfig;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the passes on a manual clock, against workers {@code a} to {@code d}. */
class StorageMaintenanceTest {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);
  private static final int TASK_COUNT = 20;
  private static final long CAPACITY_BYTES = 1L << 40;

  private final ManualControlThread thread = new ManualControlThread();
  private final Map<WorkerId, WorkerState> workers = new LinkedHashMap<>();
  private final Set<WorkerId> reachableWorkers = new HashSet<>();
  private final Set<String> stalledWorkers = new HashSet<>();
  private final Set<String> cutOffWorkers = new HashSet<>();
  private final Set<MachineId> drainedMachines = new HashSet<>();
  private final List<LogRecord> records = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final CompletableFuture<List<RunView>> unconfirmedRuns = new CompletableFuture<>();
  private final Set<WorkerId> workersLowOnDiskSpace = new HashSet<>();

  /** By worker. It is the size of one bundle of the run. */
  private final Map<String, Long> pinnedBytes = new HashMap<>();

  private RunView run = createRun();
  private boolean isRunDeleted;

  @BeforeEach
  void startMaintenance() {
    List.of("a", "b", "c", "d").forEach(this::addWorker);
    new StorageMaintenance(
            createCoordinator(),
            new MaintenanceSettings(RetentionConfig.DEFAULT, GRACE_PERIOD),
            thread,
            new Ports())
        .start();
    advanceSeconds(3);
  }

  @AfterEach
  void expectNoFailure() {
    assertThat(failures).isEmpty();
  }

  @Test
  void aStalledTargetDelaysNoRepairForLong() {
    stalledWorkers.add("d");

    fenceWorker("a");
    advanceSeconds(30);

    assertThat(
            records.stream()
                .map(LogRecord::getHoldersChanged)
                .filter(change -> change.getAddedList().contains(createIncarnation("c")))
                .map(HoldersChanged::getAttempt)
                .distinct())
        .hasSize(TASK_COUNT);
    assertThat(records).noneMatch(LogRecord::hasArtifactsLost);
  }

  @Test
  void rebuildsAnOutputWhoseLastHolderHasASessionButAcceptsNoConnection() {
    cutOffWorkers.add("b");

    fenceWorker("a");
    advanceSeconds(15);

    assertThat(records).anyMatch(LogRecord::hasArtifactsLost);
  }

  @Test
  void waitForLostHoldersCountsFromTheirOutageAndNotFromTheirFence() {
    reachableWorkers.removeAll(Set.of(new WorkerId("a"), new WorkerId("b")));
    advanceSeconds(15);
    assertThat(records).isEmpty();

    fenceWorker("a");
    fenceWorker("b");
    advanceSeconds(2);

    assertThat(records).anyMatch(LogRecord::hasArtifactsLost);
  }

  @Test
  void replacesTheCopyOfARestartedHolderThatCannotBeAudited() {
    cutOffWorkers.add("a");

    WorkerState.Builder restarted = requireNonNull(workers.get(new WorkerId("a"))).toBuilder();
    restarted.getRegistrationBuilder().getIncarnationBuilder().setNonce(2);
    workers.put(new WorkerId("a"), restarted.build());
    advanceSeconds(5);

    assertThat(records).anyMatch(record -> record.getHoldersChanged().getAddedCount() > 0);
  }

  @Test
  void drainMakesAFurtherCopyIfAnotherHolderAcceptsNoConnection() {
    List<TaskState> tasks = new ArrayList<>();
    for (TaskState task : run.tasks()) {
      TaskState.Builder state = task.toBuilder();
      state
          .getCurrentBuilder()
          .getResultBuilder()
          .getSavedBuilder()
          .addHolders(createIncarnation("c"));
      tasks.add(state.build());
    }
    run = new RunView(run.header(), run.graph(), tasks, List.of());
    cutOffWorkers.add("b");
    // The periodic audit finds that b does not answer.
    advanceSeconds(610);

    drainedMachines.add(new MachineId("a"));
    advanceSeconds(5);

    assertThat(records)
        .isNotEmpty()
        .allMatch(
            record ->
                record.getHoldersChanged().getAddedList().equals(List.of(createIncarnation("d"))));
  }

  @Test
  void rebuildsNothingIfNoWorkerAnswersTheLeader() {
    cutOffWorkers.addAll(List.of("a", "b"));
    fenceWorker("c");
    fenceWorker("d");

    unconfirmedRuns.complete(List.of(run));
    advanceSeconds(30);

    assertThat(records).isEmpty();
  }

  @Test
  void confirmsARunOnceOneHolderHasAnswered() {
    stalledWorkers.add("a");

    unconfirmedRuns.complete(List.of(run));
    advanceSeconds(1);

    assertThat(records).singleElement().matches(LogRecord::hasOutputsConfirmedSupersessionCount);
  }

  @Test
  void rebuildsInsteadOfConfirmingIfNoHolderAnswers() {
    cutOffWorkers.addAll(List.of("a", "b"));

    unconfirmedRuns.complete(List.of(run));
    advanceSeconds(15);

    assertThat(records).isNotEmpty().allMatch(LogRecord::hasArtifactsLost);
  }

  @Test
  void collectsALargeDeletedRunBeforeTheNextSweep() {
    pinnedBytes.putAll(Map.of("worker-1", CAPACITY_BYTES / 10, "worker-1999", 1L));
    growCluster();

    isRunDeleted = true;
    advanceSeconds(2);

    assertThat(pinnedBytes).containsOnlyKeys("worker-1999");
    advanceSeconds(120);
    assertThat(pinnedBytes).isEmpty();
  }

  @Test
  void collectsADeletedRunAsSoonAsAWorkerIsLowOnDiskSpace() {
    growCluster();
    // No audit has seen these pins.
    pinnedBytes.putAll(Map.of("worker-1", CAPACITY_BYTES / 2, "worker-1999", CAPACITY_BYTES / 2));
    isRunDeleted = true;
    advanceSeconds(10);

    workersLowOnDiskSpace.add(new WorkerId("worker-1999"));
    advanceSeconds(2);

    assertThat(pinnedBytes).containsOnlyKeys("worker-1");
  }

  /** Adds and audits so many workers that sweeps are 100 s apart. */
  private void growCluster() {
    IntStream.range(0, 2000).forEach(index -> addWorker("worker-" + index));
    advanceSeconds(20);
  }

  private void addWorker(String id) {
    WorkerDescriptor.Builder registration =
        WorkerDescriptor.newBuilder()
            .setIncarnation(createIncarnation(id))
            .setAddress(WorkerAddress.newBuilder().setWorker(id).setMachine(id));
    workers.put(new WorkerId(id), WorkerState.newBuilder().setRegistration(registration).build());
    reachableWorkers.add(new WorkerId(id));
  }

  private void advanceSeconds(int seconds) {
    thread.advanceTime(Duration.ofSeconds(seconds));
  }

  private void fenceWorker(String id) {
    workers.computeIfPresent(
        new WorkerId(id), (_, state) -> state.toBuilder().setFenced(true).build());
    reachableWorkers.remove(new WorkerId(id));
  }

  /**
   * Records what is committed, and applies nothing. A commit is refused, so passes do not speed up.
   */
  private CoordinatorService createCoordinator() {
    Queue<CompletableFuture<List<RunView>>> requests = new ArrayDeque<>(List.of(unconfirmedRuns));
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getCluster" ->
                  completedFuture(
                      new ClusterView(
                          Map.copyOf(workers),
                          Set.copyOf(reachableWorkers),
                          Set.copyOf(drainedMachines),
                          isRunDeleted ? List.of() : List.of(run.header()),
                          Set.of(),
                          Map.of(),
                          Set.copyOf(workersLowOnDiskSpace)));
              case "getRun" -> completedFuture(run);
              case "takeUnconfirmedRuns" ->
                  requests.isEmpty() ? new CompletableFuture<>() : requests.remove();
              case "commitRecord" -> {
                records.add((LogRecord) arguments[0]);
                yield CompletableFuture.failedFuture(
                    new RefusalException(RefusalException.Code.CONFLICT, "nothing is applied"));
              }
              case "restrictSubmissions" -> completedFuture(arguments[0]);
              case "getUsers" -> Map.of();
              case "confirmLeadership" -> CompletableFuture.allOf();
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (CoordinatorService)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {CoordinatorService.class}, handler);
  }

  /** Every task has succeeded with a final output on {@code a} and {@code b}. */
  private static RunView createRun() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    List<TaskState> tasks = new ArrayList<>();
    for (int task = 0; task < TASK_COUNT; task++) {
      plan.addTasksBuilder().setName("task" + task).addOutputs("output" + task);
      TaskState.Builder state = TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
      state
          .getCurrentBuilder()
          .setNumber(1)
          .getResultBuilder()
          .getSavedBuilder()
          .addHolders(createIncarnation("a"))
          .addHolders(createIncarnation("b"))
          .getBundleBuilder()
          .setId(Identifiers.toBundleId(Identifiers.createAttemptId("r-1", task, 1)))
          .addEntries(FileEntry.newBuilder().setPath("output" + task));
      tasks.add(state.build());
    }
    return new RunView(
        RunHeader.newBuilder().setId("r-1").build(), new TaskGraph(plan.build()), tasks, List.of());
  }

  private static Incarnation createIncarnation(String worker) {
    return Incarnation.newBuilder().setWorker(worker).setNonce(1).build();
  }

  private final class Ports implements MaintenancePorts {
    @Override
    public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
      PinInventory.Builder inventory =
          PinInventory.newBuilder().setIncarnation(createIncarnation(worker.getWorker()));
      Long sizeBytes = pinnedBytes.get(worker.getWorker());
      if (sizeBytes != null) {
        inventory.setCapacityBytes(CAPACITY_BYTES);
        inventory.addPinsBuilder().setBundleId("r-1.0.1").setSizeBytes(sizeBytes);
      }
      return callWorker(worker, inventory.build());
    }

    @Override
    public CompletableFuture<PinInventory> checkPins(WorkerAddress worker, List<Bundle> bundles) {
      PinInventory.Builder inventory =
          PinInventory.newBuilder().setIncarnation(createIncarnation(worker.getWorker()));
      bundles.forEach(bundle -> inventory.addPinsBuilder().setBundleId(bundle.getId()));
      return callWorker(worker, inventory.build());
    }

    @Override
    public CompletableFuture<SavedBundle> describeLog(WorkerAddress worker, AttemptId attempt) {
      return callWorker(worker, SavedBundle.getDefaultInstance());
    }

    @Override
    public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
      pinnedBytes.remove(worker.getWorker());
      return callWorker(worker, garbage);
    }

    @Override
    public CompletableFuture<Incarnation> replicateBundle(
        WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
      return sources.stream().map(WorkerAddress::getWorker).allMatch(cutOffWorkers::contains)
          ? CompletableFuture.failedFuture(new IOException("no source answers"))
          : callWorker(target, createIncarnation(target.getWorker()));
    }

    @Override
    public List<WorkerAddress> sortByHealth(List<WorkerAddress> addresses) {
      return addresses;
    }

    @Override
    public long getWallTimeMs() {
      return 0;
    }

    @Override
    public void reportFailure(Throwable failure) {
      failures.add(failure);
    }

    private <T> CompletableFuture<T> callWorker(WorkerAddress worker, T reply) {
      if (stalledWorkers.contains(worker.getWorker())) {
        return new CompletableFuture<>();
      }
      return cutOffWorkers.contains(worker.getWorker())
          ? CompletableFuture.failedFuture(new IOException("the connection timed out"))
          : completedFuture(reply);
    }
  }
}
