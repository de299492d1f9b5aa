package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.StopObservers.Observer;
import dev.freezeframe.worker.linux.ProcessTable;
import java.util.List;
import java.util.Optional;

/**
 * One examination of a command's stopped processes. An equal one would find the same.
 *
 * @param stopNanos when the stop began
 * @param signaled whether the stop has used SIGSTOP
 * @param confirmed whether it has reached every process
 * @param includesTime whether clocks and timers are examined, which costs more
 */
public record Inspection(
    String command, long stopNanos, boolean signaled, boolean confirmed, boolean includesTime) {
  /** Reads the memory and the files of the processes, so it can block. Parents come first. */
  public Findings inspectProcesses(List<Integer> pids) {
    var table = new ProcessTable();
    List<StoppedProcess> processes =
        pids.stream()
            .map(pid -> new StoppedProcess(pid, table, stopNanos))
            .filter(StoppedProcess::isAlive)
            .toList();
    Optional<Observer> observer = new StopObservers(processes).findObserver(signaled);
    return includesTime
        ? new Findings(
            this,
            observer,
            new ClockReaders(command, processes).findClockReader(),
            new KernelTimers(processes, stopNanos).listTimers())
        : new Findings(this, observer, Optional.empty(), List.of());
  }

  /** Returns findings that count as a disturbance. */
  public Findings describeFailure(Throwable failure) {
    var observer =
        new Observer(
            "the worker could not inspect its processes: " + failure, /* mayHang= */ false);
    return new Findings(this, Optional.of(observer), Optional.empty(), List.of());
  }
}
