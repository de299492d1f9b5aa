package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.IdleProcess;
import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Recognizes background processes that only a new client can wake, so that they write no more. */
final class BlockedServers {
  private BlockedServers() {}

  /**
   * Returns whether one of the processes waits for a client, and none has a timeout, a timer or a
   * connection to another process. No thread may run during the inspection, since it could wake one
   * that has been inspected already.
   *
   * @param acceptsUdp whether to count a UDP socket, which can also be a client's that awaits a
   *     reply
   */
  static boolean areAllBlocked(Supplier<List<Integer>> pidSource, boolean acceptsUdp) {
    var table = new ProcessTable();
    List<Integer> pids = pidSource.get();
    Optional<Map<Integer, String>> switchCounts = readSwitchCounts(pids, table);
    if (switchCounts.isEmpty()) {
      return false;
    }
    List<IdleProcess> processes =
        pids.stream()
            .filter(pid -> table.readStatus(pid).filter(status -> !isZombie(status)).isPresent())
            .map(pid -> new IdleProcess(pid, table))
            .toList();
    if (!processes.stream().allMatch(IdleProcess::isBlockedWithoutTimer)) {
      return false;
    }
    Set<Path> serverSockets = new HashSet<>(OpenFile.listListeningSockets());
    if (acceptsUdp) {
      serverSockets.addAll(OpenFile.listUnconnectedUdpSockets());
    }
    return processes.stream().anyMatch(process -> process.isWaitingOnSocket(serverSockets))
        && processes.stream().noneMatch(process -> process.mayHaveOutsidePeer(serverSockets, pids))
        && switchCounts.equals(readSwitchCounts(pidSource.get(), table));
  }

  /** The main thread is a zombie as soon as it has exited by itself. */
  private static boolean isZombie(ProcessStatus status) {
    return status.state() == 'Z' && status.threadCount() <= 1;
  }

  /** Returns the context switch counts by thread ID, or nothing unless every thread sleeps. */
  private static Optional<Map<Integer, String>> readSwitchCounts(
      List<Integer> pids, ProcessTable table) {
    Map<Integer, String> countByThreadId = new HashMap<>();
    for (int pid : pids) {
      for (int threadId : ProcessTable.listThreadIds(pid)) {
        ThreadStatus status = ThreadStatus.readStatus(table, pid, threadId);
        if (!status.hasState('S') && !status.hasState('Z')) {
          return Optional.empty();
        }
        countByThreadId.put(threadId, status.getField("voluntary_ctxt_switches"));
      }
    }
    return Optional.of(countByThreadId);
  }
}
