package dev.freezeframe.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the machines that compute or save much more slowly than the median one. Workers report how
 * much of their CPU time is withheld, and results show how fast outputs are written and sent.
 */
final class SlowMachines {
  private static final Duration EVALUATION_INTERVAL = Duration.ofSeconds(1);
  private static final double MAX_RELATIVE_CPU_SHARE = 0.8;

  /** Avoiding a machine costs a small cluster much of its capacity, so it has to be slower. */
  private static final double SMALL_CLUSTER_MAX_RELATIVE_CPU_SHARE = 0.6;

  /** Lower, because concurrent saves and slow peers also reduce a machine's rate. */
  private static final double MAX_RELATIVE_SAVE_RATE = 0.25;

  /** The time of a smaller or shorter save is mostly latency. */
  private static final long MIN_SAVE_BYTES = 16 << 20;

  private static final long MIN_SLOW_SAVE_MS = 3000;

  /** An avoided machine may save nothing, so it could never show that it has recovered. */
  private static final Duration SAVE_SAMPLE_LIFETIME = Duration.ofMinutes(1);

  private static final int MIN_COMPARED_COUNT = 3;
  private static final int MIN_SLOW_PRODUCER_COUNT = 2;
  private static final double MIN_RELATIVE_SPEED = 0.01;
  private static final String COMPUTING = "computes";

  /** At most a tenth of the machines, the slowest, count as slow. */
  private static final int MACHINES_PER_SLOW_MACHINE = 10;

  /** A machine's speeds as fractions of the median ones. Each is 1 unless it counts as slow. */
  record Speed(double computing, double transferring) {
    static final Speed NORMAL = new Speed(1, 1);
  }

  private record Finding(MachineId machine, double relativeSpeed, String activity) {}

  private final WorkerPool workers;
  private final RunSchedule.Timers timers;
  private final Map<WorkerId, Integer> cpuPercents = new HashMap<>();
  private final Map<MachineId, SaveHistory> saves = new HashMap<>();

  /** By the machine that has got the second copy. */
  private final Map<MachineId, SaveHistory> receipts = new HashMap<>();

  private Map<MachineId, String> reasons = Map.of();

  /** Includes the machines beyond the limit on those that count as slow. */
  private Set<MachineId> suspectedMachines = Set.of();

  private Map<MachineId, Speed> speeds = Map.of();
  private double medianSaveRate = Double.MAX_VALUE;
  private boolean isEvaluationScheduled;

  SlowMachines(WorkerPool workers, RunSchedule.Timers timers) {
    this.workers = workers;
    this.timers = timers;
  }

  void recordWithheldCpu(WorkerId worker, int withheldPercent) {
    int percent = 100 - withheldPercent;
    cpuPercents.put(worker, percent);
    if (percent < 100 * getMaxRelativeCpuShare()) {
      scheduleEvaluation();
    }
  }

  void removeWorker(WorkerId worker) {
    cpuPercents.remove(worker);
  }

  /** {@code peer} has got the second copy. It is unknown until the save has ended. */
  void recordSave(MachineId producer, Optional<MachineId> peer, long sizeBytes, long durationMs) {
    if (sizeBytes < MIN_SAVE_BYTES) {
      return;
    }
    peer.ifPresent(
        receiver -> addSave(receipts, receiver, Optional.of(producer), sizeBytes, durationMs));
    SaveHistory history = addSave(saves, producer, peer, sizeBytes, durationMs);
    // The consumers of this very output are about to be placed.
    SaveHistory.Sum sum = history.sumSaves(_ -> true);
    boolean lacksMedian =
        medianSaveRate == Double.MAX_VALUE && sum.durationMs() >= MIN_SLOW_SAVE_MS;
    if ((lacksMedian || isSlow(sum)) && !reasons.containsKey(producer)) {
      evaluateMachines();
    }
  }

  private SaveHistory addSave(
      Map<MachineId, SaveHistory> histories,
      MachineId machine,
      Optional<MachineId> otherEnd,
      long sizeBytes,
      long durationMs) {
    SaveHistory history = histories.computeIfAbsent(machine, _ -> new SaveHistory());
    long saveCount = history.addSave(otherEnd, sizeBytes, durationMs);
    if (history.sumSaves(_ -> true).durationMs() >= MIN_SLOW_SAVE_MS) {
      timers.schedule(
          SAVE_SAMPLE_LIFETIME,
          () -> {
            if (history.getSaveCount() == saveCount) {
              histories.remove(machine, history);
            }
          });
      scheduleEvaluation();
    }
    return history;
  }

  Map<MachineId, String> getReasons() {
    return reasons;
  }

  /** Returns whether the machine is slow, even if it is not among the slowest that are avoided. */
  boolean isSuspected(MachineId machine) {
    return suspectedMachines.contains(machine);
  }

  Speed getSpeed(MachineId machine) {
    return speeds.getOrDefault(machine, Speed.NORMAL);
  }

  /** Returns how long the median machine needs to save {@code sizeBytes}, as of a second ago. */
  OptionalDouble estimateSaveMs(long sizeBytes) {
    scheduleEvaluation();
    return medianSaveRate == Double.MAX_VALUE
        ? OptionalDouble.empty()
        : OptionalDouble.of((double) sizeBytes / medianSaveRate);
  }

  private void scheduleEvaluation() {
    if (!isEvaluationScheduled) {
      isEvaluationScheduled = true;
      timers.schedule(
          EVALUATION_INTERVAL,
          () -> {
            isEvaluationScheduled = false;
            evaluateMachines();
            if (!reasons.isEmpty()) {
              scheduleEvaluation();
            }
          });
    }
  }

  private void evaluateMachines() {
    Map<MachineId, String> nextReasons = new LinkedHashMap<>();
    Map<MachineId, Speed> nextSpeeds = new HashMap<>();
    int maxCount = Math.ceilDiv(workers.getMachineCount(), MACHINES_PER_SLOW_MACHINE);
    List<Finding> slowCpus = findSlowCpus().toList();
    List<Finding> findings =
        Stream.concat(
                slowCpus.stream(),
                findSlowTransfers(
                    slowCpus.stream().map(Finding::machine).collect(Collectors.toSet())))
            .sorted(Comparator.comparingDouble(Finding::relativeSpeed))
            .toList();
    for (Finding finding : findings) {
      if (nextReasons.size() < maxCount || nextReasons.containsKey(finding.machine())) {
        // Transfers need CPU time too.
        double speed = Math.max(MIN_RELATIVE_SPEED, finding.relativeSpeed());
        nextSpeeds.merge(
            finding.machine(),
            new Speed(finding.activity().equals(COMPUTING) ? speed : 1, speed),
            (first, second) ->
                new Speed(Math.min(first.computing(), second.computing()), first.transferring()));
        nextReasons.putIfAbsent(
            finding.machine(),
            "its machine %s at %d%% of the median speed"
                .formatted(finding.activity(), Math.round(100 * finding.relativeSpeed())));
      }
    }
    suspectedMachines = findings.stream().map(Finding::machine).collect(Collectors.toSet());
    reasons = nextReasons;
    speeds = nextSpeeds;
    workers.setSlowMachines(reasons.keySet());
  }

  private double getMaxRelativeCpuShare() {
    return workers.getMachineCount() < MACHINES_PER_SLOW_MACHINE
        ? SMALL_CLUSTER_MAX_RELATIVE_CPU_SHARE
        : MAX_RELATIVE_CPU_SHARE;
  }

  private Stream<Finding> findSlowCpus() {
    Map<MachineId, Integer> percents = new HashMap<>();
    cpuPercents.forEach(
        (worker, percent) -> percents.merge(workers.getMachine(worker), percent, Math::min));
    double median = computeMedian(percents.values());
    return percents.entrySet().stream()
        .filter(entry -> entry.getValue() < getMaxRelativeCpuShare() * median)
        .map(entry -> new Finding(entry.getKey(), entry.getValue() / median, COMPUTING));
  }

  /**
   * Either end can slow a save. It is the producer's, unless the peer lacks CPU time or has been
   * slow for other producers too.
   */
  private Stream<Finding> findSlowTransfers(Set<MachineId> slowCpus) {
    double median =
        computeMedian(
            saves.values().stream().map(history -> history.sumSaves(_ -> true).getRate()).toList());
    medianSaveRate = median > 0 ? median : Double.MAX_VALUE;
    List<Finding> slowPeers =
        findSlowEnds(receipts, slowCpus, "stores copies")
            .filter(
                finding ->
                    requireNonNull(receipts.get(finding.machine())).countSlowEnds(this::isSlow)
                        >= MIN_SLOW_PRODUCER_COUNT)
            .toList();
    Set<MachineId> slowEnds = new HashSet<>(slowCpus);
    slowPeers.forEach(finding -> slowEnds.add(finding.machine()));
    return Stream.concat(slowPeers.stream(), findSlowEnds(saves, slowEnds, "saves"));
  }

  private Stream<Finding> findSlowEnds(
      Map<MachineId, SaveHistory> histories, Set<MachineId> slowOtherEnds, String activity) {
    List<Finding> findings = new ArrayList<>();
    histories.forEach(
        (machine, history) -> {
          SaveHistory.Sum sum = history.sumSaves(otherEnd -> !slowOtherEnds.contains(otherEnd));
          if (isSlow(sum)) {
            findings.add(new Finding(machine, sum.getRate() / medianSaveRate, activity));
          }
        });
    return findings.stream();
  }

  private boolean isSlow(SaveHistory.Sum sum) {
    return medianSaveRate != Double.MAX_VALUE
        && sum.durationMs() >= MIN_SLOW_SAVE_MS
        && sum.getRate() < MAX_RELATIVE_SAVE_RATE * medianSaveRate;
  }

  /** Returns 0, which no speed is below, if there are too few values to compare. */
  private static double computeMedian(Collection<? extends Number> values) {
    return values.size() < MIN_COMPARED_COUNT ? 0 : Quantiles.median().compute(values);
  }
}
