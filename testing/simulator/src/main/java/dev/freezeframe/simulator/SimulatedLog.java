package dev.freezeframe.simulator;

import dev.freezeframe.protocol.RecordBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * What Raft guarantees and no more: one order of committed entries, of which each term contributes
 * a prefix of its proposals. A deposed leader learns of it arbitrarily late.
 */
final class SimulatedLog {
  private static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(150);
  private static final Duration MIN_ROUND_TRIP = Duration.ofNanos(500_000);

  private final Simulation simulation;
  private final List<RecordBatch> committed = new ArrayList<>();
  private final Queue<RecordBatch> proposed = new ArrayDeque<>();
  private Optional<SimulatedCoordinator> leader = Optional.empty();
  private long term;
  private Duration commitDelay = Duration.ZERO;
  private Duration minLatency = MIN_ROUND_TRIP;
  private int maxLatencyMs = 5;

  SimulatedLog(Simulation simulation) {
    this.simulation = simulation;
    simulation.events.schedule(Duration.ZERO, this::checkLeader);
  }

  List<RecordBatch> getCommitted() {
    return committed;
  }

  Optional<SimulatedCoordinator> getLeader() {
    return leader;
  }

  void setMinLatency(Duration latency) {
    minLatency = latency;
  }

  /** Delays commits but not the renewal of leases, like a slow disk. */
  void setCommitDelay(Duration delay) {
    commitDelay = delay;
  }

  void setMaxLatencyMs(int millis) {
    maxLatencyMs = millis;
  }

  void proposeRecord(RecordBatch batch) {
    if (batch.getTerm() == term) {
      proposed.add(batch);
      simulation.events.schedule(
          drawLatency().plus(commitDelay),
          () -> {
            if (batch.getTerm() == term) {
              commitEntries(Math.min(1, proposed.size()));
            }
          });
    }
  }

  /** The quorum answers at one instant, and the result may be out of date when it arrives. */
  void confirmTerm(long expectedTerm, Consumer<Boolean> onResult) {
    simulation.events.schedule(
        drawLatency(),
        () -> {
          boolean confirmed = expectedTerm == term;
          simulation.events.schedule(drawLatency(), () -> onResult.accept(confirmed));
        });
  }

  /** Ends the term. A random prefix of its uncommitted entries survives. */
  void deposeLeader(Duration notificationDelay) {
    leader.ifPresent(
        deposed -> {
          simulation.events.writeTrace(deposed.getId(), "is deposed in term", term);
          leader = Optional.empty();
          term++;
          commitEntries(simulation.events.drawInt(0, proposed.size()));
          proposed.clear();
          deposed.getProcess().schedule(notificationDelay, deposed::stopLeading);
        });
  }

  private void commitEntries(int count) {
    for (int i = 0; i < count; i++) {
      committed.add(proposed.remove());
      simulation.state.applyBatch(committed.getLast());
    }
    for (SimulatedCoordinator replica : simulation.getCoordinators()) {
      if (!replica.isLeading() || leader.equals(Optional.of(replica))) {
        replica.applyCommitted();
      }
    }
  }

  private void checkLeader() {
    List<SimulatedCoordinator> responsive =
        simulation.getCoordinators().stream()
            .filter(replica -> replica.getProcess().isResponsive())
            .toList();
    boolean hasQuorum = responsive.size() > simulation.getCoordinators().size() / 2;
    if (!hasQuorum || leader.filter(responsive::contains).isEmpty()) {
      deposeLeader(simulation.events.drawDuration(Simulation.MAX_FAULT_MS));
    }
    List<SimulatedCoordinator> candidates =
        responsive.stream().filter(replica -> !replica.isLeading()).toList();
    if (leader.isEmpty() && hasQuorum && !candidates.isEmpty()) {
      leader = Optional.of(simulation.events.drawElement(candidates));
      leader.get().startLeading(++term);
    }
    simulation.events.schedule(LEADER_CHECK_INTERVAL, this::checkLeader);
  }

  private Duration drawLatency() {
    return minLatency.plus(simulation.events.drawDuration(maxLatencyMs));
  }
}
