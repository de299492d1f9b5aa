package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTreeReader;
import dev.freezeframe.worker.tracer.StopHooks;
import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.TraceeSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/**
 * Finds the threads of a task for one stop, and seizes each as soon as it is found.
 *
 * <p>The tree is complete once a scan that began with every known thread stopped has found no
 * change. A stopped thread starts nothing, so any unknown process is the descendant of a known
 * thread or a root. It can move only toward the roots, when its parent exits, so a scan that visits
 * children before their parents cannot miss it.
 */
final class ProcessTree {
  private final TaskFreezer.RootSource rootSource;
  private final TraceeSet tracees;
  private final ProcessTreeReader reader;
  private final StopHooks hooks;
  private final IntPredicate isLeftToDebugger;

  /** In order of discovery, which puts parents before their children. */
  private final SequencedMap<Integer, TrackedProcess> processesByPid = new LinkedHashMap<>();

  private final Queue<TrackedProcess> newProcesses = new ArrayDeque<>();
  private boolean changed;

  /** The processes that match {@code isLeftToDebugger} are found, but not seized. */
  ProcessTree(
      TaskFreezer.RootSource rootSource,
      TraceeSet tracees,
      ProcessTreeReader reader,
      StopHooks hooks,
      IntPredicate isLeftToDebugger) {
    this.rootSource = rootSource;
    this.tracees = tracees;
    this.reader = reader;
    this.hooks = hooks;
    this.isLeftToDebugger = isLeftToDebugger;
  }

  /** Returns the processes, parents first. */
  SequencedCollection<TrackedProcess> getProcesses() {
    return processesByPid.sequencedValues();
  }

  Optional<TrackedProcess> findProcess(int pid) {
    return Optional.ofNullable(processesByPid.get(pid));
  }

  /** Returns whether a thread or process has appeared or disappeared. */
  boolean scanTree() throws IOException {
    changed = false;
    for (TrackedProcess process : new ArrayList<>(getProcesses().reversed())) {
      if (!process.settled) {
        scanProcess(process, /* isNew= */ false);
      }
    }
    addProcesses(rootSource.listRootPids(), Optional.empty());
    while (!newProcesses.isEmpty()) {
      scanProcess(newProcesses.remove(), /* isNew= */ true);
    }
    return changed;
  }

  /** Returns whether {@code thread} is now traced. */
  boolean trySeize(TrackedThread thread) {
    TaskThread id = thread.id;
    // A seize waits for an exec, which can wait for a disk.
    thread.inExec = id.threadId() == id.pid() && reader.isSleepingInExec(id.pid());
    thread.tracee = thread.inExec ? tracees.findTracee(id.threadId()) : tracees.seizeThread(id);
    thread.childless = false;
    thread.waitingInKernel = false;
    return thread.tracee.isPresent();
  }

  private void addProcesses(List<Integer> pids, Optional<TrackedProcess> parent) {
    for (int pid : pids) {
      if (!processesByPid.containsKey(pid)) {
        var process = new TrackedProcess(pid, parent);
        processesByPid.put(pid, process);
        newProcesses.add(process);
        addThread(process, pid);
      }
    }
  }

  private void addThread(TrackedProcess process, int threadId) {
    changed = true;
    TrackedThread thread = process.addThread(threadId);
    hooks.beforeInterrupt(thread.id);
    if (isLeftToDebugger.test(process.pid)) {
      thread.tracee = tracees.findTracee(threadId);
    } else {
      trySeize(thread);
    }
  }

  /** In a process that {@code isNew}, most threads have yet to stop, so only the first is read. */
  private void scanProcess(TrackedProcess process, boolean isNew) throws IOException {
    TrackedThread mainThread = process.threadsById.get(process.pid);
    if (isNew && mainThread != null) {
      mainThread.tracee.ifPresent(tracees::pollEvent);
    }
    boolean complete = updateThreads(process);
    // After the count, this proves that no exec of another thread has replaced the main thread.
    if (mainThread != null && mainThread.isHeld()) {
      changed |= tracees.pollEvent(mainThread.tracee.orElseThrow());
    }
    boolean mayInheritOrphans = true;
    boolean settled = complete;
    for (TrackedThread thread : process.getThreads()) {
      if (!thread.childless) {
        List<Integer> children = reader.listChildren(process.pid, thread.id.threadId());
        addProcesses(children, Optional.of(process));
        boolean isFinal = thread.isHeld() && children.isEmpty();
        settled &= isFinal;
        thread.childless = isFinal && !mayInheritOrphans;
      }
      if (isNew && !complete) {
        break;
      }
      // The kernel gives orphans to the first thread that is alive.
      mayInheritOrphans &= !thread.isHeld();
    }
    process.settled = settled;
  }

  /** Returns whether the known threads were all that {@code process} has. */
  private boolean updateThreads(TrackedProcess process) throws IOException {
    int threadCount = reader.countThreads(process.pid);
    if (threadCount == process.threadsById.size()
        && (threadCount == 1 || process.getThreads().stream().allMatch(TrackedThread::isHeld))) {
      return true;
    }
    List<Integer> threadIds = ProcessTable.listThreadIds(process.pid);
    if (threadIds.isEmpty() && reader.countThreads(process.pid) > 0) {
      throw new IOException("cannot list the threads of PID " + process.pid);
    }
    // A listing ends early if a thread exits during it.
    changed |= threadIds.size() != threadCount;
    changed |= process.threadsById.keySet().retainAll(new HashSet<>(threadIds));
    for (int threadId : threadIds) {
      if (!process.threadsById.containsKey(threadId)) {
        addThread(process, threadId);
      }
    }
    if (threadIds.isEmpty()) {
      changed = true;
      processesByPid.remove(process.pid);
      process.stopped = true;
    }
    return false;
  }
}
