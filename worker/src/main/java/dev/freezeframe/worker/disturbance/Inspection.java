package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.StopObservers.Observer;
import dev.freezeframe.worker.linux.ProcessTable;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * One examination of a command's delayed processes. An equal one would find the same.
 *
 * @param stopNanos when the delay began
 * @param signaled whether the stop has used SIGSTOP
 * @param confirmed whether it has reached every process
 * @param includesTimers whether kernel timers are examined, which costs more
 * @param includesClocks whether programs and scripts are searched for clock reads, which costs most
 * @param followsStall whether scripts are searched for a timeout that has expired during the delay
 */
public record Inspection(
    String command,
    long stopNanos,
    boolean signaled,
    boolean confirmed,
    boolean includesTimers,
    boolean includesClocks,
    boolean followsStall,
    DelayPolicy policy) {
  /** Returns the findings if nothing has to be examined. Does not block. */
  public Optional<Findings> findTrivialFindings() {
    return includesTimers || signaled
        ? Optional.empty()
        : Optional.of(new Findings(this, Optional.empty()));
  }

  /** Reads the memory and the files of the processes, so it can block. Parents come first. */
  public Findings inspectProcesses(List<Integer> pids) {
    var table = new ProcessTable();
    List<StoppedProcess> processes =
        pids.stream()
            .map(pid -> new StoppedProcess(pid, table, stopNanos, confirmed))
            .filter(StoppedProcess::isAlive)
            .toList();
    Optional<Observer> observer = new StopObservers(command, processes).findObserver(signaled);
    if (followsStall && observer.isEmpty()) {
      observer =
          StallTimeouts.findTimeout(command, processes, policy.isObserved())
              .map(cause -> new Observer(cause, /* mayHang= */ false));
    }
    var readers = new ClockReaders(command, processes);
    return new Findings(
        this,
        observer,
        includesClocks ? readers.findClockReader() : Optional.empty(),
        includesTimers && policy.countsShortStops()
            ? readers.findScriptClockReader()
            : Optional.empty(),
        includesTimers ? new KernelTimers(processes, stopNanos).listTimers() : List.of(),
        // A process without an executable is already exiting.
        processes.stream()
            .filter(
                process -> includesTimers && confirmed && !process.getExecutablePath().isEmpty())
            .collect(
                Collectors.toMap(
                    StoppedProcess::getPid, StoppedProcess::describeProcess, (first, _) -> first)));
  }

  /** Returns findings that count as a disturbance. */
  public Findings describeFailure(Throwable failure) {
    var observer =
        new Observer(
            "the worker could not inspect its processes: " + failure, /* mayHang= */ false);
    return new Findings(this, Optional.of(observer));
  }
}
