package dev.freezeframe.worker.debug;

import dev.freezeframe.worker.linux.ProcessTable;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates the worker's PIDs into those that a task's shell sees. */
final class NamespacePids {
  private static final Pattern NAMESPACE_PIDS = Pattern.compile("(?m)^NSpid:\\t(.*)$");

  private final ProcessTable table = new ProcessTable();
  private final int namespaceDepth;

  /** {@code firstPid} is the first of the sandbox's processes. */
  NamespacePids(int firstPid) {
    namespaceDepth = listPids(firstPid).size();
  }

  /** Returns nothing if the process has exited. */
  OptionalInt findTaskPid(int pid) {
    List<String> pids = listPids(pid);
    return namespaceDepth == 0 || pids.size() < namespaceDepth
        ? OptionalInt.empty()
        : OptionalInt.of(Integer.parseInt(pids.get(namespaceDepth - 1)));
  }

  /** Lists the IDs of a process in each of its PID namespaces, outermost first. */
  private List<String> listPids(int pid) {
    Matcher line = NAMESPACE_PIDS.matcher(table.readText(pid, "status"));
    return line.find() ? List.of(line.group(1).split("\t", -1)) : List.of();
  }
}
