package dev.freezeframe.worker.tracer;

import dev.freezeframe.protocol.CaughtSignal;
import java.util.Map;

/**
 * A signal that is about to end the process of {@code thread} with a core dump. A stop defers it,
 * so an equal one is reported again after each thaw until it is delivered.
 *
 * @param instructionPointer 0 if it is unknown
 */
public record FatalSignal(TaskThread thread, int number, long instructionPointer, String program) {
  /** SIGQUIT dumps core too, but asks for an exit and shows no fault. */
  static final Map<Integer, String> NAMES_BY_NUMBER =
      Map.of(
          4, "SIGILL", 5, "SIGTRAP", 6, "SIGABRT", 7, "SIGBUS", 8, "SIGFPE", 11, "SIGSEGV", 24,
          "SIGXCPU", 25, "SIGXFSZ", 31, "SIGSYS");

  /** Equal for the threads of one process that crash at the same instruction. */
  public record Site(int pid, int number, long instructionPointer) {}

  public Site getSite() {
    return new Site(thread.pid(), number, instructionPointer);
  }

  public CaughtSignal describeSignal() {
    return CaughtSignal.newBuilder()
        .setName(NAMES_BY_NUMBER.getOrDefault(number, "signal " + number))
        .setPid(thread.pid())
        .setThreadId(thread.threadId())
        .setProgram(program)
        .build();
  }
}
