package dev.freezeframe.client.text;

import dev.freezeframe.api.task.Backtrace;
import java.util.ArrayList;
import java.util.List;

/** Formats a backtrace for a terminal. */
public final class BacktraceText {
  private BacktraceText() {}

  public static List<String> formatBacktrace(Backtrace backtrace) {
    List<String> lines = new ArrayList<>();
    for (Backtrace.ProcessBacktrace process : backtrace.processes()) {
      lines.add("Process " + process.pid() + ": " + process.command());
      if (process.error() != null) {
        lines.add("  No stacks: " + process.error());
      }
      for (Backtrace.ThreadBacktrace thread : process.threads()) {
        lines.add("  Thread " + thread.id() + " \"" + thread.name() + "\"");
        if (thread.runtimeFrames() != null) {
          thread.runtimeFrames().forEach(frame -> lines.add("    " + frame));
          lines.add("   Native frames:");
        }
        thread.frames().forEach(frame -> lines.add("    " + frame));
      }
    }
    return lines;
  }
}
