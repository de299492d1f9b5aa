package dev.freezeframe.simulator;

import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.channel.endpoint.PeerNetwork;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** One worker's channel connections. A lost frame resets its connection, as the port requires. */
final class SimulatedPeerNetwork implements PeerNetwork {
  private final Simulation simulation;
  private final SimulatedWorker owner;
  private final Map<WorkerAddress, Dialer<SimulatedWorker>> dialers = new HashMap<>();

  SimulatedPeerNetwork(Simulation simulation, SimulatedWorker owner) {
    this.simulation = simulation;
    this.owner = owner;
  }

  @Override
  public void sendPull(WorkerAddress worker, ChannelPull pull) {
    dialers
        .computeIfAbsent(worker, this::createDialer)
        .getLink()
        .ifPresent(
            link -> {
              SimulatedConnection connection = link.connection();
              if (!connection.sendToServer(
                  pull, _ -> link.server().getHub().handlePull(new Origin(connection), pull))) {
                connection.reset(Dialer.CLOSE_DETECTION_MS);
              }
            });
  }

  @Override
  public void releaseWorker(WorkerAddress worker) {
    Optional.ofNullable(dialers.remove(worker)).ifPresent(Dialer::stop);
  }

  private Dialer<SimulatedWorker> createDialer(WorkerAddress worker) {
    return new Dialer<>(
        simulation,
        owner.getProcess(),
        () -> simulation.getWorker(worker.getWorker()),
        _ -> owner.getHub().handleConnected(worker),
        () -> {});
  }

  private final class Origin implements PullOrigin {
    private final SimulatedConnection connection;

    Origin(SimulatedConnection connection) {
      this.connection = connection;
    }

    @Override
    public void sendData(ChannelData data) {
      if (!connection.sendToClient(
          simulation.interceptor.interceptChannelData(data), owner.getHub()::handleData)) {
        connection.reset(Dialer.CLOSE_DETECTION_MS);
      }
    }
  }
}
