package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.tracer.ProgramTraits;
import java.nio.file.Path;
import java.util.List;

/**
 * Judges a program by its {@link ProgramKind}, and otherwise by its imports. Only the
 * distribution's own tools are trusted to repeat a short transfer.
 */
public final class KnownProgramTraits implements ProgramTraits {
  private final String command;

  /** {@code command} is the shell command of the task. */
  public KnownProgramTraits(String command) {
    this.command = command;
  }

  @Override
  public boolean repeatsEventWait(int pid) {
    return EventLoopRuntimes.repeatsEventWait(pid);
  }

  /** {@code unzip} reports a short write as a full disk. */
  @Override
  public boolean repeatsShortWrite(int pid) {
    String path = StoppedProcess.readLink(pid, "exe");
    return isStandardTool(ProgramKind.classifySystemPath(path)) && !path.endsWith("/unzip");
  }

  /** {@code dd} counts a short read as a block. */
  @Override
  public boolean repeatsShortRead(int pid) {
    String path = StoppedProcess.readLink(pid, "exe");
    return isStandardTool(ProgramKind.classifySystemPath(path)) && !path.endsWith("/dd");
  }

  @Override
  public boolean keepsDescriptors(int pid) {
    return isStandardTool(
        ProgramKind.classifyExecutable(
            StoppedProcess.readLink(pid, "exe"), Path.of("/proc/" + pid, "exe")));
  }

  @Override
  public boolean discardsSleepRequest(int pid) {
    String path = StoppedProcess.readLink(pid, "exe");
    ProgramKind kind = ProgramKind.classifyExecutable(path, Path.of("/proc/" + pid, "exe"));
    return kind == ProgramKind.PYTHON || (kind == ProgramKind.UTILITY && path.endsWith("/sleep"));
  }

  @Override
  public boolean mayCallPtrace(int pid) {
    var process =
        new StoppedProcess(pid, new ProcessTable(), System.nanoTime(), /* stopConfirmed= */ false);
    if (isStandardTool(process.getKind())) {
      return false;
    }
    return mayImportPtrace(Path.of("/proc/" + pid, "exe"))
        || NativeCode.listLibraries(process).stream()
            .anyMatch(
                path -> path.contains("/_ctypes.") || importsPtrace(process.resolvePath(path)));
  }

  @Override
  public boolean isTracer(int pid) {
    return !isStandardTool(ProgramKind.classifySystemPath(StoppedProcess.readLink(pid, "exe")))
        && NativeFile.readFile(Path.of("/proc/" + pid, "exe"))
            .filter(NativeFile::importsPtrace)
            .isPresent();
  }

  @Override
  public boolean hasScriptWithTracer(List<Integer> pids, int traceePid) {
    var table = new ProcessTable();
    List<StoppedProcess> processes =
        pids.stream()
            .map(
                pid ->
                    new StoppedProcess(pid, table, System.nanoTime(), /* stopConfirmed= */ false))
            .toList();
    return new Scripts(command, processes)
        .namesTracer(NativeFile.readFile(Path.of("/proc/" + traceePid, "exe")));
  }

  private static boolean isStandardTool(ProgramKind kind) {
    return switch (kind) {
      case BUILD_TOOL, UTILITY, SHELL, AWK, TIMEOUT -> true;
      case PYTHON, CMAKE, JVM, EVENT_LOOP, OTHER -> false;
    };
  }

  /** The functions of a static executable are unknown, and Go makes its own system calls. */
  private static boolean mayImportPtrace(Path executable) {
    return ElfFile.readFile(executable)
        .map(
            file ->
                file.importedSymbols().isEmpty()
                    || file.isGoProgram()
                    || file.importedSymbols().contains("ptrace"))
        .orElse(true);
  }

  private static boolean importsPtrace(Path library) {
    return ElfFile.readFile(library)
        .map(file -> file.importedSymbols().contains("ptrace"))
        .orElse(true);
  }
}
