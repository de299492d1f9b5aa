package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.HostComparison;
import dev.freezeframe.protocol.HostComparisonRequest;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Compares observations of host files with the machines that could run a task. Thread-safe. */
public record HostComparer(Map<WorkerId, WorkerState> workers, CachePorts ports) {
  /** The machines, among those that could run a task, whose files must all match. */
  private static final int MAX_COMPARED_MACHINES = 4;

  /** How one worker's machine differs. {@code differences} has its answers by recorded ones. */
  record HostAnswer(long searchPathHash, Map<Observation, Observation> differences) {}

  /**
   * Returns the answers of those that reply, among the workers that meet {@code requirements}.
   *
   * @param toolchain the one that {@code requirements} names
   */
  Map<WorkerAddress, HostAnswer> askHosts(
      Requirements requirements, Toolchain toolchain, List<Observation> observations)
      throws InterruptedException {
    Map<WorkerAddress, HostAnswer> answers = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        listHosts(requirements, toolchain),
        MAX_COMPARED_MACHINES,
        host -> {
          try {
            answers.put(host, askHost(host, observations));
          } catch (IOException _) {
            // Nothing is reused unless another host answers.
          }
        });
    return answers;
  }

  /** Returns the {@code observations} that hold on each host that answers, if any does. */
  public Set<Observation> confirmObservations(
      Requirements requirements, List<Observation> observations) throws InterruptedException {
    Collection<HostAnswer> answers =
        askHosts(requirements, Toolchain.getDefaultInstance(), observations).values();
    Set<Observation> confirmed = new HashSet<>(answers.isEmpty() ? List.of() : observations);
    answers.forEach(answer -> confirmed.removeAll(answer.differences().keySet()));
    return confirmed;
  }

  List<WorkerAddress> listHosts(Requirements requirements, Toolchain toolchain) {
    return selectMachines(
        workers.values().stream()
            .filter(worker -> canRun(worker.getRegistration(), requirements, toolchain)),
        MAX_COMPARED_MACHINES);
  }

  HostAnswer askHost(WorkerAddress host, List<Observation> observations) throws IOException {
    HostComparison comparison =
        ports.compareHostFiles(
            host, HostComparisonRequest.newBuilder().addAllObservations(observations).build());
    Map<Observation, Observation> differences = new HashMap<>();
    comparison
        .getDifferencesMap()
        .forEach((index, actual) -> differences.put(observations.get(index), actual));
    return new HostAnswer(comparison.getSearchPathHash(), differences);
  }

  /** Returns one responsive worker of each of the first {@code maxCount} machines. */
  List<WorkerAddress> selectMachines(Stream<WorkerState> eligible, int maxCount) {
    Set<String> machines = new HashSet<>();
    return eligible
        .filter(worker -> !worker.getFenced())
        .map(worker -> worker.getRegistration().getAddress())
        .filter(address -> !ports.isSuspect(address) && machines.add(address.getMachine()))
        .limit(maxCount)
        .toList();
  }

  static Toolchain getToolchain(RunView run, Requirements requirements) {
    return run.graph()
        .getPlan()
        .getSettings()
        .getToolchainsOrDefault(requirements.getToolchainId(), Toolchain.getDefaultInstance());
  }

  private static boolean canRun(
      WorkerDescriptor worker, Requirements requirements, Toolchain toolchain) {
    return Placement.meetsRequirements(worker, requirements)
        && !toolchain.getExcludedWorkersList().contains(worker.getIncarnation())
        && !(requirements.getOverlays() && worker.getLacksOverlays());
  }
}
