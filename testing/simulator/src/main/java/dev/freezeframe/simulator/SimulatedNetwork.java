package dev.freezeframe.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Delivers frames between processes. Unlike TCP, a faulty network loses, duplicates and reorders
 * single frames without closing their connection.
 */
final class SimulatedNetwork {
  private static final Duration LATENCY = Duration.ofNanos(200_000);
  private static final int MAX_EXTRA_DELAY_MS = 4000;

  private record Direction(String from, String to) {}

  private final EventQueue events;
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final Map<Direction, List<Runnable>> heldFrames = new LinkedHashMap<>();
  private final Map<Direction, Long> outageStartNanos = new HashMap<>();
  private final List<SimulatedConnection> connections = new ArrayList<>();
  private double faultProbability;

  /** When the last frame that has an extra delay arrives, by direction. */
  private final Map<Direction, Long> lastArrivalNanos = new HashMap<>();

  SimulatedNetwork(EventQueue events) {
    this.events = events;
  }

  /** Sets the probability, per frame, of each of loss, duplication and extra delay. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  void blockFrames(String from, String to) {
    events.writeTrace(from, "cannot reach", to);
    blockedDirections.add(new Direction(from, to));
    outageStartNanos.putIfAbsent(new Direction(from, to), events.getNanoTime());
  }

  /** Delays every frame in one direction until {@link #removeFaults}. */
  void holdFrames(String from, String to) {
    heldFrames.putIfAbsent(new Direction(from, to), new ArrayList<>());
    outageStartNanos.putIfAbsent(new Direction(from, to), events.getNanoTime());
  }

  /** Ends every partition and delivers the held frames. */
  void removeFaults() {
    events.writeTrace("network", "heals", "");
    blockedDirections.clear();
    outageStartNanos.clear();
    heldFrames.values().forEach(frames -> frames.forEach(Runnable::run));
    heldFrames.clear();
  }

  /** Returns false if the frame is lost. */
  boolean sendFrame(SimulatedProcess from, SimulatedProcess to, Runnable handler) {
    Runnable delivery = () -> to.execute(handler);
    List<Runnable> held = heldFrames.get(new Direction(from.getNodeId(), to.getNodeId()));
    if (held != null) {
      return held.add(delivery);
    }
    if (isBlocked(from, to) || events.drawBoolean(faultProbability)) {
      return false;
    }
    do {
      Duration delay = LATENCY;
      if (events.drawBoolean(faultProbability)) {
        delay = events.drawDuration(MAX_EXTRA_DELAY_MS);
        lastArrivalNanos.merge(
            new Direction(from.getNodeId(), to.getNodeId()),
            events.getNanoTime() + delay.toNanos(),
            Math::max);
      }
      events.schedule(delay, delivery);
    } while (events.drawBoolean(faultProbability));
    return true;
  }

  /** Returns since when no frame of {@code sender} has been able to reach {@code receiver}. */
  OptionalLong findOutageStartNanos(SimulatedProcess receiver, SimulatedProcess sender) {
    Direction direction = new Direction(sender.getNodeId(), receiver.getNodeId());
    Long startNanos = outageStartNanos.get(direction);
    return startNanos == null || sender.findOutageStartNanos().isPresent()
        ? sender.findOutageStartNanos()
        : OptionalLong.of(Math.max(startNanos, lastArrivalNanos.getOrDefault(direction, 0L)));
  }

  boolean canConnect(SimulatedProcess client, SimulatedProcess server) {
    return client.isResponsive()
        && server.isResponsive()
        && !isBlocked(client, server)
        && !isBlocked(server, client);
  }

  void addConnection(SimulatedConnection connection) {
    connections.removeIf(SimulatedConnection::isReset);
    connections.add(connection);
  }

  /** Breaks every connection of {@code process}, which each end notices within the given time. */
  void resetConnections(SimulatedProcess process, int maxDetectionMs) {
    connections.stream()
        .filter(connection -> connection.hasEnd(process))
        .forEach(connection -> connection.reset(maxDetectionMs));
  }

  private boolean isBlocked(SimulatedProcess from, SimulatedProcess to) {
    return blockedDirections.contains(new Direction(from.getNodeId(), to.getNodeId()));
  }
}
