package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTreeReader;
import dev.freezeframe.worker.tracer.StopHooks;
import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.TraceeSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Finds and seizes the threads of a task for one stop.
 *
 * <p>Children are seized before their parents, and main threads last, because a running thread can
 * notice a traced one. A leak checker cannot attach to its traced parent. The kernel queues an
 * ignored signal for a traced thread, and interrupts the call of another thread with it.
 *
 * <p>The tree is complete once a scan that began with every known thread stopped has found no
 * change. A stopped thread starts nothing, so any unknown process is the descendant of a known
 * thread or a root. It can move only toward the roots, when its parent exits, so a scan that visits
 * children before their parents cannot miss it.
 */
final class ProcessTree {
  private static final ThreadLocal<ProcessTreeReader> READER =
      ThreadLocal.withInitial(ProcessTreeReader::new);

  private final TaskFreezer.RootSource rootSource;
  private final TraceeSet tracees;
  private final StopHooks hooks;
  private final IntPredicate isLeftToDebugger;

  /** In order of discovery, which puts parents before their children. */
  private final SequencedMap<Integer, TrackedProcess> processesByPid = new LinkedHashMap<>();

  private final Deque<TrackedProcess> newProcesses = new ArrayDeque<>();
  private final List<Integer> lastFoundPids = new ArrayList<>();
  private boolean changed;

  /** The processes that match {@code isLeftToDebugger} are found, but not seized. */
  ProcessTree(
      TaskFreezer.RootSource rootSource,
      TraceeSet tracees,
      StopHooks hooks,
      IntPredicate isLeftToDebugger) {
    this.rootSource = rootSource;
    this.tracees = tracees;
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

  /** Returns the processes that the last scan has added, unless they were gone by its end. */
  List<Integer> listLastFoundPids() {
    return lastFoundPids.stream().filter(processesByPid::containsKey).toList();
  }

  /** Returns whether a thread or process has appeared or disappeared since the last scan. */
  boolean scanTree() throws IOException {
    lastFoundPids.clear();
    for (TrackedProcess process : new ArrayList<>(getProcesses().reversed())) {
      if (!process.settled) {
        scanProcess(process);
      }
    }
    addProcesses(rootSource.listRootPids(), Optional.empty());
    seizeNewProcesses();
    boolean hasChanged = changed;
    changed = false;
    return hasChanged;
  }

  /**
   * Adds the unknown threads without a ptrace request, and returns whether there were any. The next
   * round seizes them.
   */
  boolean addUnseizedThreads(ProcessTable table) throws IOException {
    boolean added = false;
    for (int pid : table.listTrees(rootSource.listRootPids())) {
      Optional<TrackedProcess> parent =
          table.readStatus(pid).flatMap(status -> findProcess(status.parentPid()));
      TrackedProcess process =
          processesByPid.computeIfAbsent(pid, _ -> new TrackedProcess(pid, parent));
      for (TrackedThread thread : addThreads(process, listThreadIds(pid))) {
        thread.mayBeInExec = true;
        added = true;
      }
    }
    return added;
  }

  /** Returns whether {@code thread} is now traced. */
  boolean trySeize(TrackedThread thread) {
    TaskThread id = thread.id;
    // A seize waits for an exec, which can wait for a disk.
    thread.inExec =
        thread.mayBeInExec && id.threadId() == id.pid() && READER.get().isSleepingInExec(id.pid());
    thread.mayBeInExec = true;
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
        newProcesses.push(process);
        lastFoundPids.add(pid);
        changed = true;
      }
    }
  }

  /** Depth first, so that a process has little time to start a child before it is seized. */
  private void seizeNewProcesses() throws IOException {
    while (!newProcesses.isEmpty()) {
      TrackedProcess process = newProcesses.element();
      if (process.childrenListed) {
        updateThreads(newProcesses.pop());
      } else {
        process.childrenListed = true;
        addProcesses(READER.get().listChildren(process.pid, process.pid), Optional.of(process));
      }
    }
  }

  /** Returns those of {@code threadIds} that were unknown. */
  private List<TrackedThread> addThreads(TrackedProcess process, List<Integer> threadIds)
      throws IOException {
    List<TrackedThread> threads = new ArrayList<>();
    for (int threadId : threadIds) {
      if (!process.threadsById.containsKey(threadId)) {
        TrackedThread thread = process.addThread(threadId);
        thread.tracee = tracees.findTracee(threadId);
        threads.add(thread);
        changed = true;
      }
    }
    List<Boolean> samples =
        ParallelReads.readItems(threads, thread -> hooks.beforeInterrupt(thread.id));
    for (int index = 0; index < threads.size(); index++) {
      threads.get(index).mayBeInExec = samples.get(index);
    }
    return threads;
  }

  private void seizeThreads(TrackedProcess process, List<Integer> threadIds) throws IOException {
    List<TrackedThread> threads = addThreads(process, threadIds);
    if (!isLeftToDebugger.test(process.pid)) {
      threads.reversed().forEach(this::trySeize);
    } else if (tracees.getWatch().mayHaveThreads()) {
      // Only a held thread can be detached for the debugger.
      threads.forEach(thread -> thread.tracee = tracees.adoptThread(thread.id));
    }
  }

  private void scanProcess(TrackedProcess process) throws IOException {
    TrackedThread mainThread = process.threadsById.get(process.pid);
    boolean settled = updateThreads(process);
    // After the count, this proves that no exec of another thread has replaced the main thread.
    if (mainThread != null && mainThread.isHeld()) {
      changed |= tracees.pollEvent(mainThread.tracee.orElseThrow());
    }
    // An exiting thread passes its children to another, which must therefore be read after it.
    for (TrackedThread thread : process.getThreads()) {
      if (!thread.isHeld() && process.threadsById.size() > 1) {
        addProcesses(
            READER.get().listChildren(process.pid, thread.id.threadId()), Optional.of(process));
      }
    }
    List<TrackedThread> threads = new ArrayList<>(process.getThreads());
    threads.removeIf(thread -> thread.childless);
    Iterator<List<Integer>> childLists =
        ParallelReads.readItems(
                threads, thread -> READER.get().listChildren(process.pid, thread.id.threadId()))
            .iterator();
    boolean mayInheritOrphans = true;
    for (TrackedThread thread : process.getThreads()) {
      if (!thread.childless) {
        List<Integer> children = childLists.next();
        addProcesses(children, Optional.of(process));
        boolean isFinal = thread.isHeld() && children.isEmpty();
        settled &= isFinal;
        thread.childless = isFinal && !mayInheritOrphans;
      }
      // The kernel gives orphans to the first thread that is alive.
      mayInheritOrphans &= !thread.isHeld();
    }
    process.settled = settled;
  }

  /** Returns whether the known threads were all that {@code process} has. */
  private boolean updateThreads(TrackedProcess process) throws IOException {
    int threadCount = READER.get().countThreads(process.pid);
    if (threadCount > 0
        && threadCount == process.threadsById.size()
        && (threadCount == 1 || process.getThreads().stream().allMatch(TrackedThread::isHeld))) {
      return true;
    }
    List<Integer> threadIds = threadCount == 1 ? List.of(process.pid) : listThreadIds(process.pid);
    // A listing ends early if a thread exits during it.
    changed |= threadIds.size() != threadCount;
    changed |= process.threadsById.keySet().retainAll(new HashSet<>(threadIds));
    seizeThreads(process, threadIds);
    if (threadIds.isEmpty()) {
      changed = true;
      processesByPid.remove(process.pid);
      process.stopped = true;
    }
    return false;
  }

  /**
   * The PID is the first ID of a process that exists, although a listing in an exec can omit it.
   */
  private List<Integer> listThreadIds(int pid) throws IOException {
    List<Integer> threadIds = ProcessTable.listThreadIds(pid);
    if (threadIds.isEmpty() && READER.get().countThreads(pid) > 0) {
      throw new IOException("cannot list the threads of PID " + pid);
    }
    return threadIds.isEmpty()
        ? threadIds
        : Stream.concat(Stream.of(pid), threadIds.stream()).distinct().toList();
  }
}
