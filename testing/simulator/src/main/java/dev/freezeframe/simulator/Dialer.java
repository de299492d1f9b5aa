package dev.freezeframe.simulator;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a connection open from one process to whichever process currently runs a node. */
final class Dialer<S extends SimulatedNode> {
  static final int CLOSE_DETECTION_MS = 50;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** An open connection and the node at its other end. */
  record Link<S>(SimulatedConnection connection, S server) {}

  private final Simulation simulation;
  private final SimulatedProcess client;
  private final Supplier<S> serverLookup;
  private final Consumer<Link<S>> openHandler;
  private final Runnable closeHandler;
  private Optional<Link<S>> link = Optional.empty();
  private boolean stopped;

  Dialer(
      Simulation simulation,
      SimulatedProcess client,
      Supplier<S> serverLookup,
      Consumer<Link<S>> openHandler,
      Runnable closeHandler) {
    this.simulation = simulation;
    this.client = client;
    this.serverLookup = serverLookup;
    this.openHandler = openHandler;
    this.closeHandler = closeHandler;
    client.execute(this::connect);
  }

  Optional<Link<S>> getLink() {
    return link;
  }

  void stop() {
    stopped = true;
    link.ifPresent(open -> open.connection().reset(CLOSE_DETECTION_MS));
    handleClose();
  }

  private void connect() {
    if (stopped) {
      return;
    }
    S server = serverLookup.get();
    if (!simulation.network.canConnect(client, server.getProcess())) {
      client.schedule(RETRY_INTERVAL, this::connect);
      return;
    }
    var connection = new SimulatedConnection(simulation, client, server.getProcess());
    connection.setClientCloseHandler(this::handleClose);
    link = Optional.of(new Link<>(connection, server));
    link.ifPresent(openHandler);
  }

  private void handleClose() {
    if (link.isPresent()) {
      link = Optional.empty();
      closeHandler.run();
      client.schedule(simulation.events.drawDuration(CLOSE_DETECTION_MS), this::connect);
    }
  }
}
