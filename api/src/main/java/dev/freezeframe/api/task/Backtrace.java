package dev.freezeframe.api.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stacks of a frozen task's processes, parents first. */
public record Backtrace(String task, int attempt, List<ProcessBacktrace> processes) {
  /**
   * One process.
   *
   * @param error why {@code threads} is empty
   */
  public record ProcessBacktrace(
      int pid, String command, List<ThreadBacktrace> threads, @Nullable String error) {}

  /**
   * One thread.
   *
   * @param id the thread ID that the task sees
   * @param frames the lines that gdb prints, innermost first
   * @param runtimeFrames its Python or Java frames, in the same format
   */
  public record ThreadBacktrace(
      int id,
      String name,
      List<String> frames,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> runtimeFrames) {}
}
