package dev.freezeframe.ninja.result;

import dev.freezeframe.protocol.FileEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Tells a {@code chmod} of a directory from a write below it. Both report the directory with its
 * mode, and the second must not undo the {@code chmod} of an independent task.
 */
final class DirectoryModes {
  private record Report(int task, int mode) {}

  private final IntFunction<BitSet> findAncestors;
  private final Map<String, List<Report>> reportsByPath = new HashMap<>();

  DirectoryModes(IntFunction<BitSet> findAncestors) {
    this.findAncestors = findAncestors;
  }

  /** Each task must follow its ancestors. */
  void addReport(String path, int task, int mode) {
    reportsByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(new Report(task, mode));
  }

  /** Returns whether {@code task} may have found {@code path} with {@code mode}. */
  boolean hasInheritedMode(String path, int task, int mode, FileEntry submitted) {
    BitSet visibleTasks = findAncestors.apply(task);
    boolean hasAncestorReport = false;
    for (Report report : reportsByPath.getOrDefault(path, List.of()).reversed()) {
      if (visibleTasks.get(report.task())) {
        if (report.mode() == mode) {
          return true;
        }
        hasAncestorReport = true;
        visibleTasks.andNot(findAncestors.apply(report.task()));
      }
    }
    return !hasAncestorReport && submitted.hasMode() && submitted.getMode() == mode;
  }
}
