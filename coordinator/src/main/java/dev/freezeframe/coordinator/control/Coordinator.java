package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator replica's protocol logic: events in, effects out through {@link
 * CoordinatorPorts}. Every method except {@link #getService} must be called on the control thread.
 * An exception from one means a broken invariant, and the node must stop.
 */
public final class Coordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

  private final CoordinatorSettings settings;
  private final ControlThread thread;
  private final CoordinatorPorts ports;
  private final ClusterState cluster = new ClusterState();
  private final RecordQueue records;
  private final CoordinatorService service;
  private final ClockStepDetector clockSteps;

  /** Workers stay connected to followers too, so a new leader needs no TLS handshakes. */
  private final Set<WorkerId> connectedWorkers = new LinkedHashSet<>();

  private Optional<Leader> leader = Optional.empty();

  public Coordinator(CoordinatorSettings settings, ControlThread thread, CoordinatorPorts ports) {
    this.settings = settings;
    this.thread = thread;
    this.ports = ports;
    this.clockSteps = new ClockStepDetector(thread::getNanoTime);
    this.records =
        new RecordQueue(cluster, thread, ports::executeInBackground, settings.maxTasksPerStep());
    this.service =
        new ControlThreadService(cluster, records, settings, thread, ports, () -> leader);
  }

  public CoordinatorService getService() {
    return service;
  }

  /** Applies the next committed log entry. */
  public void onCommitted(RecordBatch batch) {
    StateSnapshot.checkFormatVersion(batch.getFormatVersion());
    if (leader.isPresent() && batch.getTerm() > leader.get().term) {
      onLeadershipStopped();
    }
    clockSteps.onCommitted(batch);
    leader.ifPresentOrElse(
        current -> records.addBatch(batch, current.proposals.takeResults(batch)),
        () -> records.applyBatch(batch));
  }

  /** Starts leading. Every entry of an earlier term must have been applied. */
  public void onLeadershipStarted(long term) {
    onLeadershipStopped();
    LOGGER.atInfo().addKeyValue("term", term).log("leadership started");
    Leader started = new Leader(term, cluster, settings, thread, ports, clockSteps);
    leader = Optional.of(started);
    connectedWorkers.forEach(started.sessions::offerSession);
  }

  /** Stops leading, if this replica leads. */
  public void onLeadershipStopped() {
    records.applyBacklogs();
    Optional<Leader> stopped = leader;
    leader = Optional.empty();
    stopped.ifPresent(Leader::stepDown);
  }

  /** Reports a new control connection, which replaces any earlier one of that worker. */
  public void onWorkerConnected(WorkerId worker) {
    connectedWorkers.add(worker);
    leader.ifPresent(current -> current.sessions.offerSession(worker));
  }

  /** Reports that the worker's newest control connection has closed. */
  public void onWorkerDisconnected(WorkerId worker) {
    connectedWorkers.remove(worker);
    leader.ifPresent(current -> current.sessions.endSession(worker));
  }

  public void onWorkerFrame(WorkerId worker, WorkerFrame frame) {
    leader.ifPresent(current -> current.sessions.onFrame(worker, frame));
  }

  /** Reports how many frames of workers have arrived and wait for the control thread. */
  public void onFrameBacklog(int frameCount) {
    leader.ifPresent(current -> current.scheduler.setFrameBacklog(frameCount));
  }

  public StateSnapshot takeSnapshot() {
    records.applyBacklogs();
    return cluster.takeSnapshot();
  }

  public void restoreSnapshot(StateSnapshot snapshot) {
    onLeadershipStopped();
    cluster.restoreSnapshot(snapshot);
  }
}
