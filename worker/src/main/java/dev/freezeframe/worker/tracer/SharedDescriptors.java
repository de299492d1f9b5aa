package dev.freezeframe.worker.tracer;

import static java.util.stream.Collectors.toSet;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessCpuClock;
import dev.freezeframe.worker.linux.ProcessTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Judges the descriptor of an interrupted call. The call has kept its file open, whatever other
 * threads have done to the descriptor, but its restart or completion looks the descriptor up again.
 */
final class SharedDescriptors {
  /** These wait on the descriptor in their first argument, and never on a regular file. */
  private static final Set<BlockingCall> STREAM_CALLS =
      EnumSet.of(
          BlockingCall.ACCEPT,
          BlockingCall.ACCEPT4,
          BlockingCall.CONNECT,
          BlockingCall.READ,
          BlockingCall.READV,
          BlockingCall.RECVFROM,
          BlockingCall.RECVMMSG,
          BlockingCall.RECVMSG,
          BlockingCall.SENDMSG,
          BlockingCall.SENDTO,
          BlockingCall.WRITE,
          BlockingCall.WRITEV);

  /** Counted from the field after the name in the {@code stat} file. */
  private static final int FAULT_FIELD_INDEX = 7;

  private static final int STANDARD_ERROR = 2;

  private final ProcessTable table;
  private final Map<Integer, Set<Integer>> duplicatesByPid = new HashMap<>();

  SharedDescriptors(ProcessTable table) {
    this.table = table;
  }

  /**
   * Returns whether another thread has closed the descriptor, or replaced it by a file on which the
   * call cannot have been interrupted, or by one that another descriptor still has, as after {@code
   * dup2}. The kernel keeps no trace of any other replacement.
   */
  boolean isLost(TaskThread thread, int callNumber, long descriptorNumber) {
    if (!isStreamCall(callNumber) || !hasHadOtherThread(thread)) {
      return false;
    }
    try {
      return FileKind.classifyDescriptor(thread, descriptorNumber) == FileKind.STORAGE
          || isDuplicate(thread.pid(), (int) descriptorNumber);
    } catch (IOException e) {
      return e instanceof NoSuchFileException;
    }
  }

  /** Must precede the judgement of a stop's calls. */
  void forgetDescriptors() {
    duplicatesByPid.clear();
  }

  private boolean isDuplicate(int pid, int descriptorNumber) {
    return duplicatesByPid.computeIfAbsent(pid, this::listDuplicates).contains(descriptorNumber);
  }

  /** The standard streams are often duplicates of each other from the start. */
  private Set<Integer> listDuplicates(int pid) {
    Map<String, List<Integer>> numbersByFile = new HashMap<>();
    for (int number : ProcessTable.listDescriptorNumbers(pid)) {
      try {
        Path link = Path.of("/proc/" + pid + "/fd/" + number);
        String target = Files.readSymbolicLink(link).toString();
        if (target.startsWith("anon_inode:") || target.endsWith("/ptmx")) {
          // Different files have these names.
          continue;
        }
        // The mode of the link is the access mode, which tells the two ends of a pipe apart.
        String file =
            target + " " + Files.getAttribute(link, "unix:mode", LinkOption.NOFOLLOW_LINKS);
        numbersByFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(number);
      } catch (IOException _) {
        // The process has exited.
      }
    }
    return numbersByFile.values().stream()
        .filter(numbers -> numbers.size() > 1 && Collections.max(numbers) > STANDARD_ERROR)
        .flatMap(List::stream)
        .collect(toSet());
  }

  private static boolean isStreamCall(int callNumber) {
    return BlockingCall.findCall(callNumber).filter(STREAM_CALLS::contains).isPresent();
  }

  /** The CPU time and the page faults of a thread that has ended remain in its process's totals. */
  private boolean hasHadOtherThread(TaskThread thread) {
    return thread.readStatus(table).getNumber("Threads") > 1
        || hasCpuTimeOfOtherThread(thread)
        || !readFaultCount(thread.pid(), "stat")
            .equals(readFaultCount(thread.pid(), "task/" + thread.threadId() + "/stat"));
  }

  /**
   * The thread's time is read last, so that its own progress makes no difference. A kernel without
   * scheduler statistics shows none, or 0.
   */
  private boolean hasCpuTimeOfOtherThread(TaskThread thread) {
    long processNanos = ProcessCpuClock.readNanos(thread.pid()).orElse(0);
    String threadNanos =
        table.readText(thread.pid(), "task/" + thread.threadId() + "/schedstat").split(" ", -1)[0];
    return threadNanos.matches("[1-9]\\d*") && processNanos > Long.parseLong(threadNanos);
  }

  /** Returns an empty string if the process is gone. */
  private String readFaultCount(int pid, String fileName) {
    String stat = table.readText(pid, fileName);
    return stat.isEmpty()
        ? stat
        : stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[FAULT_FIELD_INDEX];
  }
}
