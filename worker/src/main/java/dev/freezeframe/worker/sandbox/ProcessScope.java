package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.Signal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/** Finds and kills the processes of one sandbox that have lost their parent. */
interface ProcessScope extends AutoCloseable {
  /** Lists the sandbox's orphans, without their descendants. Thread-safe. */
  List<Integer> listOrphans(ReadBuffer buffer) throws IOException;

  /**
   * Kills {@code main} and the other processes. If the sandbox is {@code stopped}, this orphans no
   * live process group, because the kernel would continue that.
   */
  void killProcesses(ChildProcess main, boolean stopped);

  /**
   * Kills what remains once the main process is reaped, and runs {@code listener} when it is gone.
   */
  void killRemainingProcesses(EventLoop.Action listener) throws IOException;

  @Override
  void close();

  /**
   * Signals every process itself instead of leaving that to the exit of another, which can wait for
   * a kernel lock that a starved task holds.
   */
  default void tryKillTrees(List<Integer> mainPids, boolean childrenFirst, ReadBuffer buffer) {
    try {
      killGroups(
          Stream.concat(mainPids.stream(), listOrphans(buffer).stream()).toList(), childrenFirst);
    } catch (IOException | UncheckedIOException _) {
      // The worker may have no descriptor left. The processes are then killed after that exit.
    }
  }

  /**
   * Kills the groups of whole trees, which is atomic with respect to fork. A parent that is killed
   * first can orphan a stopped group, and a running one that is killed last sees its children die.
   */
  static void killGroups(List<Integer> rootPids, boolean childrenFirst) {
    if (rootPids.isEmpty()) {
      return;
    }
    List<Integer> pids = new ProcessTable().listTrees(rootPids);
    List<Integer> groupIds = pids.stream().map(ProcessTable::readGroupId).distinct().toList();
    (childrenFirst ? groupIds.reversed() : groupIds).forEach(Signal.KILL::sendToGroup);
  }
}
