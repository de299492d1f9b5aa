package dev.freezeframe.worker.debug;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.ProcessStacks;
import dev.freezeframe.protocol.ThreadStack;
import dev.freezeframe.transport.rpc.DebugMethods;
import dev.freezeframe.worker.freezer.UntraceableProcessException;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import dev.freezeframe.worker.sandbox.StandardStreams;
import dev.freezeframe.worker.tracer.TaskThread;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Reads the stacks of a stopped sandbox. Each {@link StackTool} runs inside the sandbox, where it
 * finds the task's binaries at their own paths and, in a user namespace, may trace them.
 */
final class StackCollector {
  /** Also the longest time for which a backtrace can delay a thaw. */
  private static final Duration TOOL_TIMEOUT = Duration.ofSeconds(30);

  static final int COMMAND_NOT_FOUND = 127;

  /** Many tasks wait in the same calls, and a fingerprint is much faster than a tool. */
  private static final Cache<HashCode, List<String>> FRAMES_BY_FINGERPRINT =
      CacheBuilder.newBuilder().maximumSize(256).expireAfterWrite(Duration.ofMinutes(1)).build();

  /** How much a frame shows. */
  enum Detail {
    FULL(List.of(StackTool.GDB)),

    /** Anything else in a frame can be that of another process that is in the same calls. */
    FUNCTION_NAMES(List.of(StackTool.EU_STACK, StackTool.GDB));

    /** The first one that is installed is used. */
    @SuppressWarnings("ImmutableEnumChecker")
    private final List<StackTool> tools;

    Detail(List<StackTool> tools) {
      this.tools = tools;
    }
  }

  private final Sandbox sandbox;
  private final Detail detail;
  private final ProcessTable table = new ProcessTable();
  private final long deadlineNanos =
      System.nanoTime() + DebugMethods.BACKTRACE_TIMEOUT.toNanos() / 2;

  StackCollector(Sandbox sandbox, Detail detail) {
    this.sandbox = sandbox;
    this.detail = detail;
  }

  AttemptStacks collectStacks() throws IOException {
    List<SandboxProcess> processes = sandbox.listProcesses();
    if (processes.isEmpty()) {
      throw new IOException("the task's processes have exited");
    }
    var pids = new NamespacePids(processes.getFirst().pid());
    AttemptStacks.Builder stacks = AttemptStacks.newBuilder();
    for (SandboxProcess process : processes) {
      stacks.addProcesses(
          examineProcess(process, pids).setPid(process.pid()).setCommand(process.commandLine()));
    }
    return stacks.build();
  }

  /** Returns the stacks of a process, without those of its other threads than {@code thread}. */
  ProcessStacks collectThread(TaskThread thread) throws IOException {
    var pids =
        new NamespacePids(
            sandbox.listProcesses().stream()
                .findFirst()
                .map(SandboxProcess::pid)
                .orElse(thread.pid()));
    int taskThreadId = pids.findTaskPid(thread.threadId()).orElse(0);
    ProcessStacks.Builder stacks = readProcess(thread.pid(), pids);
    List<ThreadStack> selected =
        stacks.getThreadsList().stream()
            .filter(stack -> stack.getThreadId() == taskThreadId)
            .toList();
    return stacks.clearThreads().addAllThreads(selected).build();
  }

  private ProcessStacks.Builder examineProcess(SandboxProcess process, NamespacePids pids)
      throws IOException {
    if (System.nanoTime() >= deadlineNanos) {
      return describeFailure("the time limit of the backtrace was reached");
    }
    return switch (process.state()) {
      case 'Z' -> describeFailure("the main thread has exited");
      case 'D' ->
          describeFailure(
              "the process waits in the kernel, for its vfork child or for a disk, and cannot be traced");
      default -> readProcess(process.pid(), pids);
    };
  }

  private ProcessStacks.Builder readProcess(int pid, NamespacePids pids) throws IOException {
    OptionalInt taskPid = pids.findTaskPid(pid);
    if (taskPid.isEmpty()) {
      return describeFailure("the process has exited");
    }
    String mappings = table.readText(pid, "maps");
    Optional<StackTool> runtimeTool = StackTool.findRuntimeTool(mappings);
    try {
      if (detail == Detail.FUNCTION_NAMES && runtimeTool.isEmpty()) {
        return readFunctionNames(pid, taskPid.getAsInt(), mappings);
      }
      ProcessStacks.Builder stacks = readNativeStacks(pid, taskPid.getAsInt());
      if (runtimeTool.isPresent() && stacks.getThreadsCount() > 0) {
        runTool(runtimeTool.get(), pid, taskPid.getAsInt())
            .ifPresent(runtimeStacks -> addRuntimeFrames(stacks, runtimeStacks.getThreadsList()));
      }
      return stacks;
    } catch (UntraceableProcessException e) {
      return describeFailure(String.valueOf(e.getMessage()));
    }
  }

  private ProcessStacks.Builder readFunctionNames(int pid, int taskPid, String mappings)
      throws IOException {
    Optional<HashCode> fingerprint = StackFingerprint.computeFingerprint(pid, mappings);
    Optional<List<String>> frames = fingerprint.map(FRAMES_BY_FINGERPRINT::getIfPresent);
    if (frames.isPresent()) {
      return ProcessStacks.newBuilder()
          .addThreads(ThreadStack.newBuilder().setThreadId(taskPid).addAllFrames(frames.get()));
    }
    ProcessStacks.Builder stacks = readNativeStacks(pid, taskPid);
    // The task can have been thawed and stopped again between the fingerprint and the tool.
    if (fingerprint.isPresent()
        && stacks.getThreadsCount() == 1
        && fingerprint.equals(StackFingerprint.computeFingerprint(pid, mappings))) {
      FRAMES_BY_FINGERPRINT.put(fingerprint.get(), stacks.getThreads(0).getFramesList());
    }
    return stacks;
  }

  private ProcessStacks.Builder readNativeStacks(int pid, int taskPid) throws IOException {
    for (StackTool tool : detail.tools) {
      Optional<ProcessStacks.Builder> stacks = runTool(tool, pid, taskPid);
      if (stacks.isPresent()) {
        return stacks.get();
      }
    }
    throw new IOException("gdb is not installed on the task's worker");
  }

  private static void addRuntimeFrames(
      ProcessStacks.Builder stacks, List<ThreadStack> runtimeThreads) {
    Map<Integer, ThreadStack> runtimeThreadsById = new HashMap<>();
    runtimeThreads.forEach(thread -> runtimeThreadsById.put(thread.getThreadId(), thread));
    for (ThreadStack.Builder thread : stacks.getThreadsBuilderList()) {
      thread.addAllRuntimeFrames(
          runtimeThreadsById
              .getOrDefault(thread.getThreadId(), ThreadStack.getDefaultInstance())
              .getFramesList());
    }
  }

  /** Returns nothing if {@code tool} is not installed. */
  private Optional<ProcessStacks.Builder> runTool(StackTool tool, int pid, int taskPid)
      throws IOException {
    try (var _ = sandbox.permitTracing(pid);
        var input = Descriptor.openNullDevice();
        var output = Descriptor.createMemoryFile("stack-output", "");
        var errors = Descriptor.createMemoryFile("stack-errors", "");
        var command =
            sandbox.attachCommand(
                tool.formatCommand(taskPid), new StandardStreams(input, output, errors))) {
      if (tool.equals(StackTool.EU_STACK)) {
        command.declareChildless();
      }
      int exitCode = command.waitForExit(TOOL_TIMEOUT).getExitCode();
      if (exitCode == COMMAND_NOT_FOUND) {
        return Optional.empty();
      }
      var buffer = new ReadBuffer();
      List<ThreadStack> threads = tool.parseThreads(buffer.readText(output, 0));
      return Optional.of(
          threads.stream().anyMatch(thread -> thread.getFramesCount() > 0)
              ? ProcessStacks.newBuilder().addAllThreads(threads)
              : describeFailure(
                  "%s exited with code %d: %s"
                      .formatted(tool.name(), exitCode, buffer.readText(errors, 0).strip())));
    }
  }

  private static ProcessStacks.Builder describeFailure(String error) {
    return ProcessStacks.newBuilder().setError(error);
  }
}
