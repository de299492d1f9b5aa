package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.WorkerDescriptor;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The bundles on the workers' disks. A bundle's content is its channel logs, by receiver. */
final class SimulatedDisks {
  private static final Duration LOSS_CHECK_INTERVAL = Duration.ofSeconds(1);

  private record StoredBundle(
      Map<Integer, ByteString> logs, Set<WorkerDescriptor> writers, Set<String> currentHolders) {}

  private final Simulation simulation;
  private final Map<AttemptId, StoredBundle> bundles = new LinkedHashMap<>();

  SimulatedDisks(Simulation simulation) {
    this.simulation = simulation;
    simulation.events.schedule(LOSS_CHECK_INTERVAL, this::reportLostBundles);
  }

  void writeBundle(AttemptId attempt, Map<Integer, ByteString> logs, SimulatedWorker holder) {
    StoredBundle bundle =
        bundles.computeIfAbsent(
            attempt, _ -> new StoredBundle(logs, new HashSet<>(), new HashSet<>()));
    bundle.writers().add(holder.getRegistration());
    bundle.currentHolders().add(holder.getId());
  }

  /** Returns the bundle's content if {@code reader} can reach a copy. */
  Optional<Map<Integer, ByteString>> fetchBundle(AttemptId attempt, SimulatedProcess reader) {
    Predicate<String> isReachable =
        holder -> simulation.network.canConnect(reader, simulation.getWorker(holder).getProcess());
    return Optional.ofNullable(bundles.get(attempt))
        .filter(bundle -> bundle.currentHolders().stream().anyMatch(isReachable))
        .map(StoredBundle::logs);
  }

  /** Returns every incarnation that has ever written the bundle durably. */
  Set<WorkerDescriptor> getWriters(AttemptId attempt) {
    StoredBundle bundle = bundles.get(attempt);
    return bundle == null ? Set.of() : bundle.writers();
  }

  void wipeDisk(String worker) {
    simulation.events.writeTrace(worker, "loses its disk", "");
    bundles.values().forEach(bundle -> bundle.currentHolders().remove(worker));
  }

  /** Returns the current, finished attempts whose every copy is gone. */
  List<AttemptId> findLostBundles() {
    return bundles.entrySet().stream()
        .filter(entry -> entry.getValue().currentHolders().isEmpty())
        .map(Map.Entry::getKey)
        .filter(
            attempt ->
                simulation.state.isCurrent(attempt)
                    && simulation.state.getTask(attempt).getCurrent().hasResult())
        .toList();
  }

  /** Models the coordinator's repair service, which reruns the producer of a lost bundle. */
  private void reportLostBundles() {
    for (AttemptId attempt : findLostBundles()) {
      if (RunStates.isRunning(simulation.state.getRun(attempt.getRun()).getHeader())) {
        simulation.client.commit(
            LogRecord.newBuilder().setRun(attempt.getRun()).setArtifactsLost(attempt));
      }
    }
    simulation.events.schedule(LOSS_CHECK_INTERVAL, this::reportLostBundles);
  }
}
