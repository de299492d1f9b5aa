package dev.freezeframe.worker.freezer;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ProcessSummary;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.Signal;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops process trees with SIGSTOP and confirms it in procfs.
 *
 * <p>A parent must not see its child stop, or a job-control shell would go on to its next command.
 * So a child is signaled only once its parent has stopped or is known to wait for exits alone, and
 * it is continued before its parent.
 *
 * <p>One walk is not atomic: a process that it has yet to reach can continue one that it has
 * passed, or exit and leave orphans. Two identical walks that find everything stopped confirm a
 * stop.
 */
public final class SignalFreezer implements Freezer {
  /** Lists the processes to stop, along with their descendants. */
  public interface RootSource {
    List<Integer> listRootPids() throws IOException;
  }

  /**
   * A stop that still finds new processes after this many walks is chasing a chain of forks. It
   * then signals their process groups, which is atomic with respect to fork.
   */
  private static final int WALKS_BEFORE_GROUP_STOP = 6;

  private static final int MAX_PREPARED_PROCESS_COUNT = 16;

  private final RootSource rootSource;
  private final ReadBuffer buffer;

  /** In order of discovery, which puts parents before their children. */
  private final SequencedMap<Integer, TrackedProcess> processes = new LinkedHashMap<>();

  private final Set<Integer> signaledGroupIds = new HashSet<>();

  /** The groups of the processes that the task had stopped before the first signal to a group. */
  private final Set<Integer> excludedGroupIds = new HashSet<>();

  private List<Integer> confirmedPids = List.of();
  private int failedWalkCount;

  /** A process that the last walk found running. Polls check it alone until it has had a CPU. */
  private @Nullable TrackedProcess awaitedProcess;

  private boolean waitingForCpu;

  public SignalFreezer(RootSource rootSource, ReadBuffer buffer) {
    this.rootSource = rootSource;
    this.buffer = buffer;
  }

  /** Opens the procfs files of the current processes, which is most of the cost of a first stop. */
  @Override
  public void prepareStop() throws IOException {
    List<Integer> pids = new ArrayList<>(rootSource.listRootPids());
    for (int index = 0; index < Math.min(pids.size(), MAX_PREPARED_PROCESS_COUNT); index++) {
      try {
        pids.addAll(trackProcess(pids.get(index)).openFilesAndListChildren());
      } catch (ErrnoException e) {
        forgetProcess(pids.get(index));
      }
    }
  }

  @Override
  public void beginStop() throws IOException {
    failedWalkCount = 0;
    walkTrees(new ArrayList<>());
    // By the first poll a process has usually stopped, and checking it alone would cost a read.
    awaitedProcess = null;
  }

  @Override
  public boolean pollStop() throws IOException {
    waitingForCpu = false;
    if (awaitedProcess != null && awaitedProcess.repeatStopIfRunnable()) {
      waitingForCpu = true;
      return false;
    }
    List<Integer> pids = new ArrayList<>();
    if (!walkTrees(pids)) {
      return false;
    }
    confirmedPids = pids;
    if (!verifyStop()) {
      return false;
    }
    if (processes.size() > pids.size()) {
      Set<Integer> exitedPids = new HashSet<>(processes.keySet());
      pids.forEach(exitedPids::remove);
      exitedPids.forEach(this::forgetProcess);
    }
    return true;
  }

  @Override
  public boolean isWaitingForCpu() {
    return waitingForCpu;
  }

  /** The second walk finds whatever was created or reparented during the first. */
  @Override
  public boolean preventExecution() throws IOException {
    Optional<List<Integer>> threadIds = signalAllThreads();
    return threadIds.isPresent() && threadIds.equals(signalAllThreads());
  }

  /**
   * Leaves SIGSTOP pending for every thread and returns their IDs. Returns nothing if a process has
   * exited meanwhile, or if the task could notice more of this stop than of an ordinary one.
   *
   * <p>A signal to a process interrupts only one of its threads, so each thread gets its own. The
   * groups follow, because only a signal to a group reaches the child of a fork in progress.
   */
  private Optional<List<Integer>> signalAllThreads() throws IOException {
    List<Integer> pids = new ArrayList<>(rootSource.listRootPids());
    List<Integer> threadIds = new ArrayList<>();
    Set<Integer> groupIds = new LinkedHashSet<>();
    for (int index = 0; index < pids.size(); index++) {
      int pid = pids.get(index);
      try {
        if (!signalThreads(pid, threadIds, pids)) {
          return Optional.empty();
        }
      } catch (ErrnoException e) {
        if (!e.isProcessGone()) {
          throw e;
        }
        forgetProcess(pid);
        return Optional.empty();
      }
      groupIds.add(ProcessTable.readGroupId(pid));
    }
    for (int groupId : groupIds) {
      if (!tryStopGroup(groupId)) {
        return Optional.empty();
      }
    }
    return Optional.of(threadIds);
  }

  /**
   * Adds the threads of {@code pid} to {@code threadIds} and its children to {@code pids}, and
   * returns whether those children and its group may be signaled too.
   */
  private boolean signalThreads(int pid, List<Integer> threadIds, List<Integer> pids)
      throws IOException {
    TrackedProcess process = trackProcessToStop(pid);
    boolean stopped = process.advanceStop().stopped();
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      if (!stopped && !process.sendStopToThread(threadId)) {
        return false;
      }
      threadIds.add(threadId);
    }
    var table = new ProcessTable();
    List<Integer> children = table.listChildren(pid);
    pids.addAll(children);
    return stopped
        || children.stream()
            .filter(process::mayObserveStop)
            .flatMap(child -> table.readStatus(child).stream())
            .allMatch(ProcessStatus::isStoppedOrDead);
  }

  @Override
  public boolean verifyStop() throws IOException {
    List<Integer> pids = new ArrayList<>();
    return walkTrees(pids) && pids.equals(confirmedPids);
  }

  @Override
  public Optional<List<ProcessSummary>> summarizeStop() {
    Set<Integer> parentPids = new HashSet<>();
    List<ProcessSummary> summaries = new ArrayList<>();
    for (int pid : confirmedPids.reversed()) {
      TrackedProcess process = requireNonNull(processes.get(pid));
      parentPids.add(process.getParentPid());
      summaries.add(process.summarizeStop(parentPids.contains(pid)));
    }
    return Optional.of(summaries.reversed());
  }

  /** Adds each process that it visits to {@code pids}, and returns whether all were stopped. */
  private boolean walkTrees(List<Integer> pids) throws IOException {
    pids.addAll(rootSource.listRootPids());
    awaitedProcess = null;
    boolean allStopped = true;
    for (int index = 0; index < pids.size(); index++) {
      int pid = pids.get(index);
      try {
        TrackedProcess process = trackProcessToStop(pid);
        TrackedProcess.Observation observation = process.advanceStop();
        if (!observation.stopped()) {
          allStopped = false;
          awaitedProcess = process;
        }
        pids.addAll(observation.stoppableChildren());
      } catch (ErrnoException e) {
        if (!e.isProcessGone()) {
          throw e;
        }
        forgetProcess(pid);
        allStopped = false;
      }
    }
    failedWalkCount += allStopped ? 0 : 1;
    return allStopped;
  }

  private TrackedProcess trackProcessToStop(int pid) throws IOException {
    if (failedWalkCount >= WALKS_BEFORE_GROUP_STOP && !processes.containsKey(pid)) {
      tryStopGroup(ProcessTable.readGroupId(pid));
    }
    TrackedProcess process = trackProcess(pid);
    // Its current group proves nothing, because a signaled process can complete a call of setpgid.
    if (!signaledGroupIds.isEmpty()) {
      process.recordGroupSignal();
    }
    return process;
  }

  /**
   * Returns false for a group with a process that the task has stopped, which a thaw could
   * continue.
   */
  private boolean tryStopGroup(int groupId) throws IOException {
    if (signaledGroupIds.isEmpty()) {
      for (int pid : listAllPids()) {
        try {
          if (trackProcess(pid).isStoppedByTask()) {
            excludedGroupIds.add(ProcessTable.readGroupId(pid));
          }
        } catch (ErrnoException e) {
          if (!e.isProcessGone()) {
            throw e;
          }
          forgetProcess(pid);
        }
      }
    }
    if (excludedGroupIds.contains(groupId)) {
      return false;
    }
    signaledGroupIds.add(groupId);
    Signal.STOP.sendToGroup(groupId);
    return true;
  }

  private List<Integer> listAllPids() throws IOException {
    return new ProcessTable().listTrees(rootSource.listRootPids());
  }

  private TrackedProcess trackProcess(int pid) throws ErrnoException {
    TrackedProcess process = processes.get(pid);
    if (process == null) {
      process = new TrackedProcess(pid, buffer);
      processes.put(pid, process);
    }
    return process;
  }

  private void forgetProcess(int pid) {
    TrackedProcess process = processes.remove(pid);
    if (process != null) {
      // A live process looks gone for an instant when one of its other threads calls exec.
      process.thaw();
      process.close();
    }
  }

  @Override
  public void thaw() throws IOException {
    Set<Integer> groupIds = new HashSet<>(signaledGroupIds);
    signaledGroupIds.clear();
    excludedGroupIds.clear();
    awaitedProcess = null;
    failedWalkCount = 0;
    try {
      if (!groupIds.isEmpty()) {
        List<Integer> pids = listAllPids();
        // The ID of a group that has ended can belong to another task by now.
        groupIds.retainAll(pids.stream().map(ProcessTable::readGroupId).toList());
        recordGroupSignal(pids);
      }
    } finally {
      processes.sequencedValues().reversed().forEach(TrackedProcess::thaw);
      // This reaches the child of a fork in progress, and members outside this freezer's trees.
      groupIds.forEach(Signal.CONTINUE::sendToGroup);
    }
  }

  private void recordGroupSignal(List<Integer> pids) throws ErrnoException {
    for (int pid : pids) {
      try {
        trackProcess(pid).recordGroupSignal();
      } catch (ErrnoException e) {
        if (!e.isProcessGone()) {
          throw e;
        }
      }
    }
  }

  /** A process in a signal stop can be traced as it is, and stays stopped after the detach. */
  @Override
  public Closeable permitTracing(int pid) {
    return () -> {};
  }

  @Override
  public void close() {
    processes.values().forEach(TrackedProcess::close);
    processes.clear();
  }
}
