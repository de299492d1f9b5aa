package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The processes of a task at one time. The worker cannot see that the kernel has refused another
 * tracer, but two snapshots show whether one can have existed between them.
 *
 * @param hasScriptWithTracer see {@link ProgramTraits#hasScriptWithTracer}
 */
record ProcessSnapshot(Map<Integer, Entry> entries, boolean hasScriptWithTracer) {
  /** Counted from the field after the name in the {@code stat} file. */
  private static final int CHILD_FAULT_FIELD_INDEX = 8;

  /**
   * One process.
   *
   * @param childFaultCount its {@code cminflt}, which grows whenever it reaps a child
   * @param ignoresChildren whether {@code childFaultCount} omits its children
   * @param mayTrace whether it can call {@code ptrace}
   */
  record Entry(
      String name,
      long childFaultCount,
      boolean exited,
      boolean ignoresChildren,
      boolean mayTrace) {}

  /** A process cannot trace its own threads, so the program of {@code traceePid} is irrelevant. */
  static ProcessSnapshot readSnapshot(
      List<Integer> pids, int traceePid, ProcessTable table, ProgramTraits traits) {
    Map<Integer, Entry> entries = new HashMap<>();
    for (int pid : pids) {
      boolean mayCallPtrace = pid != traceePid && traits.mayCallPtrace(pid);
      ThreadStatus status = ThreadStatus.readStatus(table, pid, pid);
      String stat = table.readText(pid, "stat");
      if (!stat.isEmpty()) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        boolean exited = status.hasExited() && status.getNumber("Threads") <= 1;
        entries.put(
            pid,
            new Entry(
                status.getField("Name"),
                Long.parseLong(fields[CHILD_FAULT_FIELD_INDEX]),
                exited,
                status.hasSignal("SigIgn", Signal.CHILD.getNumber()),
                mayCallPtrace && !exited));
      }
    }
    // An ended tracee has no executable, so a script's command for it would look like a tracer.
    boolean hasScriptWithTracer =
        traits.hasScriptWithTracer(pids, traceePid)
            && !ThreadStatus.readStatus(table, traceePid, traceePid).hasExited();
    return new ProcessSnapshot(entries, hasScriptWithTracer);
  }

  boolean hasEvidenceOfTracer() {
    return hasScriptWithTracer || hasPossibleTracer();
  }

  /** Returns whether a process may have called {@code ptrace} since {@code earlier}. */
  boolean mayHaveHadTracer(ProcessSnapshot earlier) {
    return hasPossibleTracer()
        || earlier.hasPossibleTracer()
        || ((hasScriptWithTracer || earlier.hasScriptWithTracer) && mayHaveLostProcess(earlier));
  }

  private boolean hasPossibleTracer() {
    return entries.values().stream().anyMatch(Entry::mayTrace);
  }

  /** The program of an ended process is unknown, unless it is a zombie with its earlier name. */
  private boolean mayHaveLostProcess(ProcessSnapshot earlier) {
    if (!entries.keySet().containsAll(earlier.entries.keySet())) {
      return true;
    }
    var absent =
        new Entry("", 0, /* exited= */ false, /* ignoresChildren= */ false, /* mayTrace= */ false);
    return entries.entrySet().stream()
        .anyMatch(
            process -> {
              Entry current = process.getValue();
              Entry previous = earlier.entries.getOrDefault(process.getKey(), absent);
              return current.ignoresChildren()
                  || previous.ignoresChildren()
                  || current.childFaultCount() != previous.childFaultCount()
                  || (current.exited() && !current.name().equals(previous.name()));
            });
  }
}
