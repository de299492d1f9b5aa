package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.disturbance.StopObservers.Observer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The ways in which the processes of {@code inspection} can notice its delay.
 *
 * @param stoppedProcesses the description of each process that a confirmed stop holds, by PID
 */
public record Findings(
    Inspection inspection,
    Optional<Observer> observer,
    Optional<String> clockReader,
    Optional<String> scriptClockReader,
    List<Timer> timers,
    Map<Integer, String> stoppedProcesses) {
  Findings(Inspection inspection, Optional<Observer> observer) {
    this(inspection, observer, Optional.empty(), Optional.empty(), List.of(), Map.of());
  }

  /** Omits the sleeps of the threads {@code threadIds}. */
  Findings withoutSleeps(Set<Integer> threadIds) {
    List<Timer> otherTimers =
        timers.stream()
            .filter(timer -> !(timer.isSleep() && threadIds.contains(timer.ownerId())))
            .toList();
    return new Findings(
        inspection, observer, clockReader, scriptClockReader, otherTimers, stoppedProcesses);
  }

  /** Adds the evidence of an {@code earlier} inspection, whose processes may have gone since. */
  Findings merge(Findings earlier) {
    Map<Integer, String> allProcesses = new HashMap<>(earlier.stoppedProcesses);
    allProcesses.putAll(stoppedProcesses);
    return new Findings(
        inspection,
        Stream.concat(earlier.observer.stream(), observer.stream())
            .max(Comparator.comparing(Observer::mayHang)),
        earlier.clockReader.or(() -> clockReader),
        earlier.scriptClockReader.or(() -> scriptClockReader),
        Stream.concat(earlier.timers.stream(), timers.stream()).toList(),
        allProcesses);
  }
}
