package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ForeignFile;
import dev.freezeframe.worker.linux.ProcessTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The timers that one stop has disarmed. They are disarmed some time after the clock has stopped.
 * If the task can have seen the time in between, the clock stops at that later moment instead.
 */
final class Suspension implements AutoCloseable {
  private final VirtualClock clock;
  private final TaskProcesses processes;
  private final Leaks leaks;
  private long firstStopNanos;

  /** The time spent in injected calls and single steps, each of which needs a CPU for the task. */
  private long injectionNanos;

  private final TimerFiles timerFiles = new TimerFiles();
  private final Map<Integer, TaskProcesses.Target> targetsByPid = new LinkedHashMap<>();
  private final Set<Integer> threadIds = new HashSet<>();
  private final Set<Integer> searchedPids = new HashSet<>();

  /**
   * Whether a timer or a descriptor has been found that the task can use without a trapped call.
   */
  private boolean hasFinding;

  Suspension(VirtualClock clock, TaskProcesses processes, Leaks leaks) {
    this.clock = clock;
    this.processes = processes;
    this.leaks = leaks;
    firstStopNanos = clock.readNanos();
  }

  /** Returns by how much the clock's stop has been postponed. */
  long getVisibleNanos() {
    return clock.readNanos() - firstStopNanos;
  }

  /** Returns the part of {@link #getVisibleNanos} that a slow machine does not explain. */
  long getIdleVisibleNanos() {
    return getVisibleNanos() - injectionNanos;
  }

  void resetVisibleTime() {
    firstStopNanos = clock.readNanos();
  }

  boolean hasProcess(int pid) {
    return targetsByPid.containsKey(pid);
  }

  /** Leaves a process as it is when the stop ends, and returns whether it has a disarmed timer. */
  boolean removeProcess(int pid) {
    return targetsByPid.remove(pid) != null && processes.hasTimers(pid);
  }

  boolean hasThread(int threadId) {
    return threadIds.contains(threadId);
  }

  /** Adds a process that is known to have nothing to suspend. */
  void addUnchangedProcess(TaskProcesses.Target target) {
    addProcess(target);
    searchedPids.add(target.process().pid());
  }

  /** Returns all targets if the search has found nothing, and otherwise none. */
  Collection<TaskProcesses.Target> listCacheableTargets() {
    return hasFinding ? List.of() : targetsByPid.values();
  }

  private void addProcess(TaskProcesses.Target target) {
    targetsByPid.put(target.process().pid(), target);
    threadIds.addAll(target.process().heldThreadIds());
  }

  /**
   * @param offsetNanos the clock offset with which the process has last run
   */
  void suspendProcess(TaskProcesses.Target target, long offsetNanos) {
    addProcess(target);
    try {
      long startNanos = System.nanoTime();
      boolean hasSeenTime = processes.suspendProcess(target, offsetNanos);
      injectionNanos += System.nanoTime() - startNanos;
      if (hasSeenTime) {
        clock.stop();
      }
      // The call of a thread that is not held can create a timer after the filter has counted it.
      hasFinding |= processes.hasAnyTimer(target.process().pid()) || !target.areAllThreadsHeld();
    } catch (IOException e) {
      hasFinding = true;
      leaks.reportFailure(target.thread().getThreadId(), e);
    }
  }

  /** Disarms the timerfds, and describes a descriptor behind which time goes on. */
  Optional<String> suspendDescriptors(List<StoppedProcess> stoppedProcesses) {
    var peers = new OutsidePeers();
    List<String> findings = new ArrayList<>();
    for (StoppedProcess process : stoppedProcesses) {
      int pid = process.pid();
      int threadId = process.heldThreadIds().stream().findAny().orElse(pid);
      try {
        if (searchedPids.add(pid)) {
          suspendDescriptors(pid, threadId, peers, findings);
        }
      } catch (IOException e) {
        if (!TaskAccess.hasExited(threadId)) {
          findings.add(Leaks.describeFailure(pid, e));
        }
      }
    }
    Optional<String> finding =
        findings.stream().findFirst().or(() -> peers.findConnection(searchedPids));
    hasFinding |= finding.isPresent() || peers.mayGetConnection();
    return finding;
  }

  /** Must follow the start of the clock. */
  void resumeTimers() {
    for (TaskProcesses.Target target : targetsByPid.values()) {
      try {
        processes.resumeProcess(target, clock);
      } catch (IOException e) {
        leaks.reportFailure(target.thread().getThreadId(), e);
      }
    }
    try {
      timerFiles.resumeTimers(clock.getOffsetNanos());
    } catch (IOException e) {
      leaks.reportLeak("a timerfd cannot be set again: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    timerFiles.close();
  }

  private void suspendDescriptors(int pid, int threadId, OutsidePeers peers, List<String> findings)
      throws IOException {
    for (int number : ProcessTable.listDescriptorNumbers(threadId)) {
      String target;
      try {
        target = Files.readSymbolicLink(Path.of("/proc/" + threadId + "/fd/" + number)).toString();
      } catch (NoSuchFileException _) {
        continue;
      }
      if (target.startsWith("socket:")) {
        try (var socket = ForeignFile.duplicateFile(pid, threadId, number)) {
          peers.addSocket(pid, socket);
        }
      } else if (target.equals("anon_inode:[io_uring]")) {
        findings.add(TaskAccess.describeProcess(pid) + " has an io_uring");
      } else if (target.equals("anon_inode:[timerfd]")) {
        hasFinding = true;
        if (timerFiles.suspendTimer(
            ForeignFile.duplicateFile(pid, threadId, number), clock.getOffsetNanos())) {
          clock.stop();
        }
      }
    }
  }
}
