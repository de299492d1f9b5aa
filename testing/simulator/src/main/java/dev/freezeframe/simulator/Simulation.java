package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.storage.maintenance.MaintenanceSettings;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.config.RetentionConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One simulated cluster: its nodes, the models around them and the checkers that observe it. */
final class Simulation {
  /** Longer than the fence timeout, so a fault ends on either side of every protocol timeout. */
  static final int MAX_FAULT_MS = 6000;

  /** Whether quotas and priorities can make runs execute one after another. */
  boolean hasQuotas;

  private long excusedUntilNanos;

  /** How much longer each request for verdicts takes, as if it waited for a silent holder. */
  Duration verdictDelay = Duration.ZERO;

  /** The indexes of the tasks that cannot fetch their inputs. */
  final Set<Integer> fetchBlockedTasks = new HashSet<>();

  /** By task index. Only outputs with a size here take time to save and to fetch. */
  final Map<Integer, Long> outputBytes = new HashMap<>();

  final EventQueue events;
  final ClusterShape shape;
  final Interceptor interceptor;
  final MaintenanceSettings maintenanceSettings;
  final SimulatedNetwork network;
  final SimulatedLog log;
  final SimulatedDisks disks;
  final SimulatedObservations observations = new SimulatedObservations();
  final SimulatedSources sources;
  final SimulatedFiles files = new SimulatedFiles(this);
  final SimulatedClient client;
  final CommittedState state;
  final PromiseChecker checker;
  final MessageChecker messageChecker;
  final StorageChecker storageChecker;

  private final Map<String, SimulatedCoordinator> coordinators = new LinkedHashMap<>();
  private final Map<String, SimulatedWorker> workers = new LinkedHashMap<>();
  private final Map<String, Long> eventCounts = new HashMap<>();
  private double slowIoProbability;

  Simulation(EventQueue events, ClusterShape shape, Interceptor interceptor) {
    this(events, shape, interceptor, ClusterShape.UNLIMITED_RETENTION);
  }

  Simulation(
      EventQueue events, ClusterShape shape, Interceptor interceptor, RetentionConfig retention) {
    this.events = events;
    this.shape = shape;
    this.interceptor = interceptor;
    maintenanceSettings = ClusterShape.createMaintenanceSettings(retention);
    network = new SimulatedNetwork(events);
    log = new SimulatedLog(this);
    disks = new SimulatedDisks(this);
    sources = new SimulatedSources(this);
    client = new SimulatedClient(this);
    state = new CommittedState(this);
    checker = new PromiseChecker(this);
    messageChecker = new MessageChecker(this);
    storageChecker = new StorageChecker(this);
    for (int i = 0; i < ClusterShape.COORDINATOR_COUNT; i++) {
      startCoordinator("coordinator-" + i);
    }
    for (int i = 0; i < shape.workerCount(); i++) {
      startWorker(
          WorkerAddress.newBuilder()
              .setWorker("worker-" + i)
              .setMachine("machine-" + i % shape.machineCount())
              .build());
    }
  }

  List<SimulatedCoordinator> getCoordinators() {
    return List.copyOf(coordinators.values());
  }

  SimulatedCoordinator getCoordinator(String id) {
    return requireNonNull(coordinators.get(id));
  }

  List<SimulatedWorker> getWorkers() {
    return List.copyOf(workers.values());
  }

  SimulatedWorker getWorker(WorkerId id) {
    return getWorker(id.value());
  }

  SimulatedWorker getWorker(String id) {
    return requireNonNull(workers.get(id));
  }

  List<SimulatedNode> getNodes() {
    return Stream.<SimulatedNode>concat(coordinators.values().stream(), workers.values().stream())
        .toList();
  }

  /** Kills a running node and starts it again after {@code downtime}. */
  void crashNode(SimulatedNode node, Duration downtime) {
    if (!node.getProcess().isAlive()) {
      return;
    }
    node.getProcess().kill();
    // After a power loss nothing closes the connections, so peers notice much later.
    network.resetConnections(
        node.getProcess(), events.drawBoolean(0.3) ? MAX_FAULT_MS : Dialer.CLOSE_DETECTION_MS);
    if (node instanceof SimulatedWorker worker) {
      worker.killTasks();
      events.schedule(downtime, () -> startWorker(worker.getRegistration().getAddress()));
    } else {
      events.schedule(downtime, () -> startCoordinator(node.getId()));
    }
  }

  void setSlowIoProbability(double probability) {
    slowIoProbability = probability;
  }

  /** Returns the duration of an operation on a disk or a process. */
  Duration drawIoDelay() {
    return events.drawDuration(events.drawBoolean(slowIoProbability) ? MAX_FAULT_MS : 20);
  }

  /**
   * Runs events until {@code condition} holds, and returns false if {@code timeout} passes first.
   */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = events.getNanoTime() + timeout.toNanos();
    events.schedule(timeout, () -> {});
    while (!condition.getAsBoolean()) {
      if (events.getNanoTime() >= deadlineNanos) {
        return false;
      }
      events.runNextEvent();
    }
    return true;
  }

  /** Restarts the timeouts of the {@link ProgressCheck} once {@code delay} has passed. */
  void excuseDelay(Duration delay) {
    excusedUntilNanos = Math.max(excusedUntilNanos, events.getNanoTime() + delay.toNanos());
  }

  /** Returns how much of {@code timeout} remains if it starts after the last excused delay. */
  Duration getRemainingTime(Duration timeout) {
    return timeout.plusNanos(excusedUntilNanos - events.getNanoTime());
  }

  void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Counts an event for the summary that shows what a set of seeds has exercised. */
  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  Map<String, Long> getEventCounts() {
    Map<String, Long> counts = new TreeMap<>(eventCounts);
    counts.put("events", events.getEventCount());
    return counts;
  }

  private void startCoordinator(String id) {
    var coordinator = new SimulatedCoordinator(this, id);
    coordinators.put(id, coordinator);
    if (events.drawBoolean(0.5)) {
      coordinator.installSnapshot();
    }
    coordinator.applyCommitted();
    coordinator.getMaintenance().start();
  }

  private void startWorker(WorkerAddress address) {
    var worker = new SimulatedWorker(this, address);
    workers.put(worker.getId(), worker);
    disks.getDisk(worker.getWorkerId()).open(worker.getRegistration());
  }
}
