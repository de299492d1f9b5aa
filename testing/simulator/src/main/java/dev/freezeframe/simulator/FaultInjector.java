package dev.freezeframe.simulator;

import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Injects random faults. Each seed enables its own subset, so rare combinations come up too. */
final class FaultInjector {
  private enum Fault {
    CRASH,
    WIPE_DISK,
    STALL,
    ISOLATE,
    BLOCK_ONE_WAY,
    DELAY_ONE_WAY,
    DELAY_EPOCHS,
    RESET_CONNECTIONS,
    DEPOSE_LEADER
  }

  private final Simulation simulation;
  private final EventQueue events;
  private final List<Fault> enabledFaults;
  private final int maxIntervalMs;
  private boolean stopped;

  FaultInjector(Simulation simulation) {
    this.simulation = simulation;
    events = simulation.events;
    enabledFaults =
        Arrays.stream(Fault.values()).filter(_ -> simulation.events.drawBoolean(0.5)).toList();
    maxIntervalMs = events.drawElement(List.of(2000, 6000, 15_000));
  }

  void start() {
    simulation.network.setFaultProbability(events.drawElement(List.of(0.0, 0.0, 0.005, 0.02, 0.1)));
    simulation.setSlowIoProbability(events.drawElement(List.of(0.0, 0.02, 0.2)));
    simulation.log.setMaxLatencyMs(events.drawElement(List.of(5, 50, 1000)));
    scheduleFault();
  }

  /** Injects nothing further. Every fault ends within {@link Simulation#MAX_FAULT_MS}. */
  void stopInjection() {
    stopped = true;
    simulation.network.removeFaults();
    simulation.network.setFaultProbability(0);
    simulation.setSlowIoProbability(0);
    simulation.log.setMaxLatencyMs(5);
  }

  /** Crashes the leader, perhaps while the record that it has just proposed is being committed. */
  void scheduleLeaderCrash() {
    events.schedule(
        simulation.drawIoDelay(),
        () ->
            simulation
                .log
                .getLeader()
                .filter(_ -> !stopped)
                .ifPresent(
                    leader -> {
                      simulation.countEvent("leaders crashed after a proposal");
                      simulation.crashNode(leader, events.drawDuration(Simulation.MAX_FAULT_MS));
                    }));
  }

  private void scheduleFault() {
    events.schedule(
        events.drawDuration(maxIntervalMs),
        () -> {
          if (!stopped && !enabledFaults.isEmpty()) {
            injectFault(events.drawElement(enabledFaults));
            scheduleFault();
          }
        });
  }

  private void injectFault(Fault fault) {
    simulation.countEvent("faults: " + fault);
    SimulatedNetwork network = simulation.network;
    Duration duration =
        events.drawBoolean(0.5)
            ? events.drawDuration(Simulation.MAX_FAULT_MS)
            : Duration.ofMillis(events.drawInt(0, Simulation.MAX_FAULT_MS));
    switch (fault) {
      case CRASH -> simulation.crashNode(drawNode(), duration);
      case WIPE_DISK -> {
        SimulatedWorker worker = events.drawElement(simulation.getWorkers());
        simulation.crashNode(worker, duration);
        simulation.disks.wipeDisk(worker.getWorkerId());
      }
      case STALL -> drawNode().getProcess().stall(duration);
      case ISOLATE ->
          partitionNode(
              duration,
              (from, to) -> {
                network.blockFrames(from, to);
                network.blockFrames(to, from);
              });
      case BLOCK_ONE_WAY -> partitionNode(duration, network::blockFrames);
      case DELAY_ONE_WAY -> partitionNode(duration, network::holdFrames);
      case DELAY_EPOCHS -> delayEpochs(duration);
      case RESET_CONNECTIONS ->
          network.resetConnections(drawNode().getProcess(), Dialer.CLOSE_DETECTION_MS);
      case DEPOSE_LEADER -> simulation.log.deposeLeader(duration);
    }
  }

  /** Applies {@code impairment} in one direction between one node and some or all of the others. */
  private void partitionNode(Duration duration, BiConsumer<String, String> impairment) {
    SimulatedNode node = drawNode();
    boolean outbound = events.drawBoolean(0.5);
    double share = events.drawElement(List.of(0.5, 1.0));
    // A worker that is cut off from the coordinators alone exchanges messages in an old epoch.
    List<? extends SimulatedNode> others =
        node instanceof SimulatedWorker && events.drawBoolean(0.5)
            ? simulation.getCoordinators()
            : simulation.getNodes();
    for (SimulatedNode other : others) {
      if (!other.equals(node) && events.drawBoolean(share)) {
        impairment.accept((outbound ? node : other).getId(), (outbound ? other : node).getId());
      }
    }
    events.schedule(duration, simulation.network::removeFaults);
  }

  /**
   * Pauses and resumes a run while one worker, which still exchanges messages, receives neither
   * directive.
   */
  private void delayEpochs(Duration duration) {
    WorkerId worker = events.drawElement(simulation.getWorkers()).getWorkerId();
    simulation
        .getCoordinators()
        .forEach(coordinator -> simulation.network.holdFrames(coordinator.getId(), worker.value()));
    events.schedule(duration, simulation.network::removeFaults);
    String run = events.drawElement(simulation.state.getRunIds());
    simulation.client.executeCommand(run, Commands.createPause());
    simulation.client.executeCommand(run, Commands.createResume());
  }

  private SimulatedNode drawNode() {
    Optional<SimulatedCoordinator> leader = simulation.log.getLeader();
    return leader.isPresent() && events.drawBoolean(0.2)
        ? leader.get()
        : events.drawElement(simulation.getNodes());
  }
}
