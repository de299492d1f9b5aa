package dev.freezeframe.worker.debug;

import dev.freezeframe.protocol.GdbSettings;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The process to which gdb attaches.
 *
 * @param pid as the worker sees it
 * @param taskPid as the task sees it
 * @param taskThreadId the thread to select, as the task sees it
 */
record DebuggedProcess(int pid, int taskPid, OptionalInt taskThreadId) {
  private static final int MAX_LISTED_COUNT = 20;
  private static final int MAX_COMMAND_LENGTH = 100;

  /**
   * Selects the process that {@code settings} name, and otherwise the only one without children.
   */
  static DebuggedProcess selectProcess(Sandbox sandbox, GdbSettings settings) throws IOException {
    int requestedPid = settings.getPid();
    List<SandboxProcess> processes =
        sandbox.listProcesses().stream().filter(process -> process.state() != 'Z').toList();
    if (processes.isEmpty()) {
      throw new IOException(
          "the task's processes have exited; start its program again with exec and gdb --args");
    }
    Set<Integer> parentPids =
        processes.stream().map(SandboxProcess::parentPid).collect(Collectors.toSet());
    List<Integer> candidates =
        processes.stream()
            .map(SandboxProcess::pid)
            .filter(pid -> requestedPid == 0 ? !parentPids.contains(pid) : pid == requestedPid)
            .toList();
    if (candidates.size() != 1) {
      throw new IOException(
          (requestedPid == 0
                  ? "the task has several processes"
                  : "the task has no process " + requestedPid)
              + "; select one with --pid: "
              + processes.stream()
                  .limit(MAX_LISTED_COUNT)
                  .map(DebuggedProcess::describeProcess)
                  .collect(Collectors.joining(", ")));
    }
    int pid = candidates.getFirst();
    if (processes.stream().anyMatch(process -> process.pid() == pid && process.state() == 'D')) {
      throw new IOException(
          "process %d waits in the kernel, for its vfork child or for a disk, and cannot be traced; resume and pause the run"
              .formatted(pid));
    }
    var pids = new NamespacePids(processes.getFirst().pid());
    return new DebuggedProcess(
        pid,
        pids.findTaskPid(pid).orElseThrow(() -> new IOException("process " + pid + " has exited")),
        ProcessTable.listThreadIds(pid).contains(settings.getThreadId())
            ? pids.findTaskPid(settings.getThreadId())
            : OptionalInt.empty());
  }

  private static String describeProcess(SandboxProcess process) {
    String command = process.commandLine();
    return "%d (%s)"
        .formatted(
            process.pid(), command.substring(0, Math.min(command.length(), MAX_COMMAND_LENGTH)));
  }
}
