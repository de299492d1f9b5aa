package dev.freezeframe.worker.debug;

import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.ProcessStacks;
import dev.freezeframe.transport.rpc.DebugMethods;
import dev.freezeframe.worker.freezer.UntraceableProcessException;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.WaitStatus;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import dev.freezeframe.worker.sandbox.StandardStreams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the stacks of a stopped sandbox with gdb. gdb runs inside the sandbox, where it finds the
 * task's binaries at their own paths and, in a user namespace, may trace them.
 */
final class StackCollector {
  /** Also the longest time for which a backtrace can delay a thaw. */
  private static final Duration GDB_TIMEOUT = Duration.ofSeconds(30);

  private static final int COMMAND_NOT_FOUND = 127;

  /** The task's environment could preload libraries into gdb or misconfigure its Python. */
  private static final String GDB_COMMAND =
      """
      exec env -i PATH="$PATH:/usr/bin" HOME=/ LC_ALL=C.UTF-8 gdb -nx -batch \
      -iex 'set auto-load off' -ex 'thread apply all -ascending -c backtrace 256' -p \
      """;

  private static final Pattern THREAD_HEADER =
      Pattern.compile("Thread \\d+ \\(.*?(?:LWP|process) (\\d+)\\)?(?: \"(.*)\")?.*\\):");
  private static final Pattern NAMESPACE_PIDS = Pattern.compile("(?m)^NSpid:\\t(.*)$");

  private final Sandbox sandbox;
  private final long deadlineNanos =
      System.nanoTime() + DebugMethods.BACKTRACE_TIMEOUT.toNanos() / 2;

  StackCollector(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  AttemptStacks collectStacks() throws IOException {
    List<SandboxProcess> processes = sandbox.listProcesses();
    if (processes.isEmpty()) {
      throw new IOException("the task's processes have exited");
    }
    int namespaceDepth = listNamespacePids(processes.getFirst().pid()).size();
    AttemptStacks.Builder stacks = AttemptStacks.newBuilder();
    for (SandboxProcess process : processes) {
      stacks.addProcesses(
          examineProcess(process, namespaceDepth)
              .setPid(process.pid())
              .setCommand(process.commandLine()));
    }
    return stacks.build();
  }

  private ProcessStacks.Builder examineProcess(SandboxProcess process, int namespaceDepth)
      throws IOException {
    if (System.nanoTime() >= deadlineNanos) {
      return describeFailure("the time limit of the backtrace was reached");
    }
    return switch (process.state()) {
      case 'Z' -> describeFailure("the main thread has exited");
      case 'D' ->
          describeFailure(
              "the process waits in the kernel, for its vfork child or for a disk, and cannot be traced");
      default -> runDebugger(process.pid(), namespaceDepth);
    };
  }

  /** Lists the IDs of a process in each of its PID namespaces, outermost first. */
  private static List<String> listNamespacePids(int pid) {
    Matcher line = NAMESPACE_PIDS.matcher(new ProcessTable().readText(pid, "status"));
    return line.find() ? List.of(line.group(1).split("\t", -1)) : List.of();
  }

  private ProcessStacks.Builder runDebugger(int pid, int namespaceDepth) throws IOException {
    List<String> namespacePids = listNamespacePids(pid);
    if (namespaceDepth == 0 || namespacePids.size() < namespaceDepth) {
      return describeFailure("the process has exited");
    }
    String taskPid = namespacePids.get(namespaceDepth - 1);
    try (var _ = sandbox.permitTracing(pid);
        var input = Descriptor.openNullDevice();
        var output = Descriptor.createMemoryFile("gdb-output", "");
        var errors = Descriptor.createMemoryFile("gdb-errors", "");
        var debugger =
            sandbox.attachCommand(
                GDB_COMMAND + taskPid, new StandardStreams(input, output, errors))) {
      WaitStatus status = debugger.waitForExit(GDB_TIMEOUT);
      if (status.getExitCode() == COMMAND_NOT_FOUND) {
        throw new IOException("gdb is not installed on the task's worker");
      }
      var buffer = new ReadBuffer();
      ProcessStacks.Builder stacks = parseStacks(buffer.readText(output, 0));
      return stacks.getThreadsCount() > 0
          ? stacks
          : describeFailure(
              "gdb exited with code "
                  + status.getExitCode()
                  + ": "
                  + buffer.readText(errors, 0).strip());
    } catch (UntraceableProcessException e) {
      return describeFailure(String.valueOf(e.getMessage()));
    }
  }

  private static ProcessStacks.Builder parseStacks(String output) {
    ProcessStacks.Builder stacks = ProcessStacks.newBuilder();
    for (String line : output.lines().toList()) {
      Matcher header = THREAD_HEADER.matcher(line);
      if (header.matches()) {
        stacks
            .addThreadsBuilder()
            .setThreadId(Integer.parseInt(header.group(1)))
            .setName(Objects.requireNonNullElse(header.group(2), ""));
      } else if (line.startsWith("#") && stacks.getThreadsCount() > 0) {
        stacks.getThreadsBuilder(stacks.getThreadsCount() - 1).addFrames(line);
      }
    }
    return stacks;
  }

  private static ProcessStacks.Builder describeFailure(String error) {
    return ProcessStacks.newBuilder().setError(error);
  }
}
