package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.control.CoordinatorPorts;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.reuse.InFlightActions;
import dev.freezeframe.coordinator.storage.maintenance.StorageMaintenance;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One start of a coordinator replica: the production {@link Coordinator} on simulated ports. */
final class SimulatedCoordinator implements SimulatedNode, CoordinatorPorts {
  private static final int MAX_FORK_MS = 400;

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final Coordinator coordinator;
  private final StorageMaintenance maintenance;
  private final Map<WorkerId, Consumer<CoordinatorFrame>> workerConnections = new HashMap<>();
  private final InFlightActions inFlightActions = new InFlightActions();
  private int appliedCount;
  private boolean leading;
  private long term;

  SimulatedCoordinator(Simulation simulation, String id) {
    this.simulation = simulation;
    process = new SimulatedProcess(simulation.events, id);
    coordinator =
        new Coordinator(simulation.shape.createSettings(simulation.interceptor), process, this);
    maintenance =
        new StorageMaintenance(
            coordinator.getService(),
            simulation.maintenanceSettings,
            process,
            simulation.interceptor.decorateMaintenance(
                new SimulatedStorageCalls(simulation, this)));
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  Coordinator getCoordinator() {
    return coordinator;
  }

  StorageMaintenance getMaintenance() {
    return maintenance;
  }

  /** Returns whether this replica believes that it leads. */
  boolean isLeading() {
    return leading && process.isAlive();
  }

  /** Skips the log so far by restoring a snapshot of its result. */
  void installSnapshot() {
    coordinator.restoreSnapshot(simulation.state.takeSnapshot());
    appliedCount = simulation.log.getCommitted().size();
  }

  void applyCommitted() {
    for (; appliedCount < simulation.log.getCommitted().size(); appliedCount++) {
      RecordBatch batch = simulation.log.getCommitted().get(appliedCount);
      process.execute(() -> coordinator.onCommitted(batch));
    }
  }

  void startLeading(long newTerm) {
    simulation.events.writeTrace(getId(), "is elected in term", newTerm);
    leading = true;
    applyCommitted();
    process.execute(
        () -> {
          term = newTerm;
          coordinator.onLeadershipStarted(newTerm);
        });
  }

  /** Must be called on the control thread. */
  void stopLeading() {
    leading = false;
    coordinator.onLeadershipStopped();
    applyCommitted();
  }

  void acceptWorker(
      WorkerId worker, SimulatedConnection connection, Consumer<CoordinatorFrame> frameHandler) {
    Consumer<CoordinatorFrame> sender = frame -> connection.sendToClient(frame, frameHandler);
    process.execute(
        () -> {
          workerConnections.put(worker, sender);
          coordinator.onWorkerConnected(worker);
        });
    connection.setServerCloseHandler(
        () -> {
          if (workerConnections.remove(worker, sender)) {
            coordinator.onWorkerDisconnected(worker);
          }
        });
  }

  @Override
  public void proposeBatch(RecordBatch batch) {
    List<LogRecord> records =
        batch.getRecordsList().stream().map(simulation.interceptor::interceptProposal).toList();
    simulation.log.proposeRecord(batch.toBuilder().clearRecords().addAllRecords(records).build());
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    simulation.log.confirmTerm(
        term, confirmed -> process.execute(() -> onResult.accept(confirmed)));
  }

  @Override
  public void sendToWorker(WorkerId worker, CoordinatorFrame frame) {
    workerConnections.getOrDefault(worker, _ -> {}).accept(frame);
  }

  @Override
  public void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached) {
    process.schedule(
        simulation.drawIoDelay().plus(simulation.verdictDelay),
        () -> {
          List<Verdict> verdicts =
              simulation.observations.reachVerdicts(
                  request, new SimulatedCachePorts(simulation, process), inFlightActions);
          verdicts.stream()
              .filter(Verdict::hasIdenticalAttempt)
              .forEach(_ -> simulation.countEvent("misses with an identical action in flight"));
          onReached.accept(verdicts);
        });
  }

  @Override
  public void executeInBackground(Runnable computation) {
    simulation.countEvent("runs forked");
    process.schedule(simulation.events.drawDuration(MAX_FORK_MS), computation);
  }

  @Override
  public long getWallTimeMs() {
    if (simulation.interceptor.hasSmallSteps()) {
      // A step of the clock concerns every run, so no record could overtake another.
      return TimeUnit.NANOSECONDS.toMillis(process.getNanoTime());
    }
    // The wall clock jumps at every reading, so nothing can depend on it.
    return simulation.events.drawInt(0, 1_000_000_000);
  }
}
