package dev.freezeframe.simulator;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A connection whose two ends learn separately that it has closed. */
final class SimulatedConnection {
  private final Simulation simulation;
  private final SimulatedProcess client;
  private final SimulatedProcess server;
  private Runnable clientCloseHandler = () -> {};
  private Runnable serverCloseHandler = () -> {};
  private boolean clientOpen = true;
  private boolean serverOpen = true;
  private boolean reset;

  SimulatedConnection(Simulation simulation, SimulatedProcess client, SimulatedProcess server) {
    this.simulation = simulation;
    this.client = client;
    this.server = server;
    simulation.network.addConnection(this);
  }

  void setClientCloseHandler(Runnable handler) {
    clientCloseHandler = handler;
  }

  void setServerCloseHandler(Runnable handler) {
    serverCloseHandler = handler;
  }

  /** Returns false if the frame is lost. */
  <F> boolean sendToServer(F frame, Consumer<F> handler) {
    return sendFrame(client, server, () -> serverOpen, frame, handler);
  }

  /** Returns false if the frame is lost. */
  <F> boolean sendToClient(F frame, Consumer<F> handler) {
    return sendFrame(server, client, () -> clientOpen, frame, handler);
  }

  void reset(int maxDetectionMs) {
    if (!reset) {
      reset = true;
      simulation.events.writeTrace(client.getNodeId(), "loses a connection to", server.getNodeId());
      client.schedule(
          simulation.events.drawDuration(maxDetectionMs),
          () -> {
            clientOpen = false;
            clientCloseHandler.run();
          });
      server.schedule(
          simulation.events.drawDuration(maxDetectionMs),
          () -> {
            serverOpen = false;
            serverCloseHandler.run();
          });
    }
  }

  boolean isReset() {
    return reset;
  }

  boolean isServerOpen() {
    return serverOpen;
  }

  boolean hasEnd(SimulatedProcess process) {
    return process.equals(client) || process.equals(server);
  }

  private <F> boolean sendFrame(
      SimulatedProcess from,
      SimulatedProcess to,
      BooleanSupplier isOpen,
      F frame,
      Consumer<F> handler) {
    return simulation.network.sendFrame(
        from,
        to,
        () -> {
          if (isOpen.getAsBoolean()) {
            simulation.events.writeTrace(to.getNodeId(), "gets from " + from.getNodeId(), frame);
            handler.accept(frame);
          }
        });
  }
}
