package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.reuse.CachePorts;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.HostComparison;
import dev.freezeframe.protocol.HostComparisonRequest;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The runs and disks as one request for verdicts finds them. The cache calls it from several
 * threads while the simulation waits, so no method draws a random number.
 */
final class SimulatedCachePorts implements CachePorts {
  private final Simulation simulation;
  private final SimulatedProcess leader;
  private final List<RunView> runs;

  SimulatedCachePorts(Simulation simulation, SimulatedProcess leader) {
    this.simulation = simulation;
    this.leader = leader;
    runs =
        simulation.state.getRunIds().stream()
            .filter(run -> !simulation.state.isDeleted(run))
            .map(simulation.state::createView)
            .toList();
  }

  @Override
  public Optional<List<RunHeader>> listRuns() {
    return Optional.of(runs.stream().map(RunView::header).toList());
  }

  @Override
  public Optional<RunView> findRun(String id) {
    return runs.stream().filter(run -> run.header().getId().equals(id)).findFirst();
  }

  @Override
  public boolean isSuspect(WorkerAddress worker) {
    return false;
  }

  @Override
  public synchronized Map<Digest, ByteString> readBlobs(
      WorkerAddress holder, Collection<Digest> digests) throws IOException {
    connectWorker(holder);
    return digests.stream()
        .collect(Collectors.toMap(digest -> digest, simulation.observations::getTable));
  }

  @Override
  public synchronized HostComparison compareHostFiles(
      WorkerAddress worker, HostComparisonRequest request) throws IOException {
    connectWorker(worker);
    return HostComparison.getDefaultInstance();
  }

  @Override
  public synchronized SharedPinReceipt sharePins(WorkerAddress holder, SharedPinRequest request)
      throws IOException {
    SimulatedWorker worker = connectWorker(holder);
    SharedPinReceipt.Builder receipt =
        SharedPinReceipt.newBuilder().setIncarnation(worker.getRegistration().getIncarnation());
    for (Bundle bundle : request.getBundlesList()) {
      if (simulation.files.listOrigins(bundle).stream()
              .anyMatch(
                  origin ->
                      simulation
                          .disks
                          .getDisk(worker.getWorkerId())
                          .hasIntactCopy(Identifiers.toBundleId(origin)))
          && simulation.disks.writeBundle(parseAttempt(bundle.getId()), Map.of(), worker)) {
        receipt.addPinnedBundleIds(bundle.getId());
      }
    }
    return receipt.build();
  }

  private SimulatedWorker connectWorker(WorkerAddress address) throws IOException {
    SimulatedWorker worker = simulation.getWorker(address.getWorker());
    if (!simulation.network.canConnect(leader, worker.getProcess())) {
      throw new IOException("cannot connect to " + address.getWorker());
    }
    return worker;
  }

  private static AttemptId parseAttempt(String bundleId) {
    String[] fields = bundleId.split("\\.", -1);
    return Identifiers.createAttemptId(
        fields[0], Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
  }
}
