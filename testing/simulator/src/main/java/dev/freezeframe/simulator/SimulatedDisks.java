package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The disks of all workers. The content of an attempt's bundle is its channel logs, by receiver.
 */
final class SimulatedDisks {
  private final Simulation simulation;
  private final Map<WorkerId, SimulatedDisk> disks = new LinkedHashMap<>();
  private final Map<AttemptId, Map<Integer, ByteString>> logsByAttempt = new LinkedHashMap<>();
  private final Map<String, Set<WorkerDescriptor>> writersByBundle = new HashMap<>();

  SimulatedDisks(Simulation simulation) {
    this.simulation = simulation;
  }

  SimulatedDisk getDisk(WorkerId worker) {
    return disks.computeIfAbsent(worker, _ -> new SimulatedDisk(simulation, worker));
  }

  List<SimulatedDisk> listDisks() {
    return List.copyOf(disks.values());
  }

  /** Returns whether {@code holder} gives a receipt. */
  boolean writeBundle(AttemptId attempt, Map<Integer, ByteString> logs, SimulatedWorker holder) {
    logsByAttempt.putIfAbsent(attempt, logs);
    return getDisk(holder.getWorkerId()).pinBundle(Identifiers.toBundleId(attempt));
  }

  /** Returns the bundle's content if {@code reader} can read the copy of a recorded holder. */
  Optional<Map<Integer, ByteString>> fetchBundle(AttemptId attempt, SimulatedProcess reader) {
    SavedBundle saved = simulation.state.getTask(attempt).getCurrent().getResult().getSaved();
    List<WorkerId> holders = saved.getHoldersList().stream().map(WorkerId::of).toList();
    return Optional.ofNullable(logsByAttempt.get(attempt))
        .filter(_ -> readAnyCopy(Identifiers.toBundleId(attempt), holders, reader));
  }

  boolean readAnyCopy(String bundleId, List<WorkerId> holders, SimulatedProcess reader) {
    return holders.stream()
        .filter(
            holder ->
                simulation.network.canConnect(reader, simulation.getWorker(holder).getProcess()))
        .anyMatch(holder -> getDisk(holder).readBundle(bundleId));
  }

  void recordWriter(String bundleId, WorkerDescriptor writer) {
    writersByBundle.computeIfAbsent(bundleId, _ -> new HashSet<>()).add(writer);
  }

  /** Returns every incarnation that has ever had the bundle durably. */
  Set<WorkerDescriptor> getWriters(String bundleId) {
    return writersByBundle.getOrDefault(bundleId, Set.of());
  }

  Set<WorkerDescriptor> getWriters(AttemptId attempt) {
    return getWriters(Identifiers.toBundleId(attempt));
  }

  void wipeDisk(WorkerId worker) {
    getDisk(worker).eraseContent();
  }

  boolean isLost(String bundleId) {
    return disks.values().stream().noneMatch(disk -> disk.hasIntactCopy(bundleId));
  }

  /** Returns the current, finished attempts whose every copy is gone. */
  List<AttemptId> findLostBundles() {
    return logsByAttempt.keySet().stream()
        .filter(attempt -> isLost(Identifiers.toBundleId(attempt)))
        .filter(
            attempt ->
                simulation.state.isCurrent(attempt)
                    && simulation.state.getTask(attempt).getCurrent().hasResult())
        .toList();
  }
}
