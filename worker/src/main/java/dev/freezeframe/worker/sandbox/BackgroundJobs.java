package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.IdleProcess;
import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SeccompFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tells the background jobs that may be killed from those that may still write a result.
 *
 * <p>No inspection shows what a server does after its next timeout. So a server counts as finished
 * only if it is a daemon, which has separated itself from the task.
 */
final class BackgroundJobs {
  /** These write only to files that they have open already. */
  private static final Set<String> COPYING_PROGRAMS = Set.of("cat", "tail", "tee");

  private static final int READ_CALL_NUMBER = SeccompFilter.selectNumber(0, 63);

  /** A server that sleeps between nonblocking calls of {@code accept} wakes at least this often. */
  private static final Duration MAX_ACCEPT_INTERVAL = Duration.ofSeconds(5);

  private final OutputFiles files;
  private final ProcessTable table = new ProcessTable();
  private final Set<Path> listeningSockets = OpenFile.listListeningSockets();

  /** Includes UDP clients, because {@code sendto} binds a socket. */
  private final Set<Path> boundSockets = new HashSet<>(listeningSockets);

  /** Whether a job other than a server could be woken by the end of a pipe. */
  private boolean hasPossibleReader;

  private BackgroundJobs(OutputFiles files) {
    this.files = files;
    boundSockets.addAll(OpenFile.listUnconnectedUdpSockets());
  }

  /** Returns those of {@code rootPids} that are no daemon and may still write something new. */
  static List<Integer> listUnfinishedJobs(List<Integer> rootPids, OutputFiles files)
      throws IOException {
    var jobs = new BackgroundJobs(files);
    for (int pid : rootPids) {
      jobs.hasPossibleReader |= !jobs.readProgramName(pid).equals("sleep") && !jobs.isServer(pid);
    }
    List<Integer> unfinishedPids = new ArrayList<>();
    for (int pid : rootPids) {
      if (!jobs.isPassive(pid, /* isRoot= */ true) && !jobs.isServer(pid)) {
        unfinishedPids.add(pid);
      }
    }
    return unfinishedPids;
  }

  /** Returns the time after which every pending timeout of at most {@code limit} has expired. */
  static Optional<Duration> findLongestTimeout(List<Integer> pids, Duration limit) {
    var table = new ProcessTable();
    return pids.stream()
        .flatMap(pid -> new IdleProcess(pid, table).listTimeouts().stream())
        .filter(timeout -> timeout.isPositive() && timeout.compareTo(limit) <= 0)
        .max(Comparator.naturalOrder());
  }

  /** Includes a daemon that is the parent of servers, such as a shell. */
  private boolean isServer(int pid) throws IOException {
    if (!files.isDaemon(pid)) {
      return false;
    }
    if (isListening(pid)) {
      return true;
    }
    boolean hasServerChild = false;
    for (int child : table.listChildren(pid)) {
      if (isPassive(child, /* isRoot= */ false)) {
        continue;
      }
      if (!isServer(child)) {
        return false;
      }
      hasServerChild = true;
    }
    return hasServerChild;
  }

  /**
   * A process that listens without waiting for a client, such as the master of a preforking server,
   * must not be in a long sleep, after which it would continue by itself. Agents that hold keys,
   * such as {@code ssh-agent}, hide their sockets from other processes.
   */
  private boolean isListening(int pid) throws IOException {
    var process = new IdleProcess(pid, table);
    return process.isWaitingOnSocket(boundSockets)
        || (OpenFile.listFiles(pid).stream()
                .map(OpenFile::path)
                .anyMatch(listeningSockets::contains)
            && process.listTimeouts().stream()
                .allMatch(timeout -> timeout.compareTo(MAX_ACCEPT_INTERVAL) <= 0))
        || (readProgramName(pid).endsWith("-agent")
            && !Files.isReadable(Path.of("/proc/" + pid + "/fd")));
  }

  /** Returns whether the process and its descendants start nothing by themselves. */
  private boolean isPassive(int pid, boolean isRoot) throws IOException {
    Optional<ProcessStatus> status = table.readStatus(pid);
    if (status.isEmpty() || status.get().threadCount() > 1) {
      return false;
    }
    String name = readProgramName(pid);
    // No command follows a sleep that has no parent, unless its exit ends the input of another.
    return (status.get().state() == 'Z'
            || COPYING_PROGRAMS.contains(name)
            || (isRoot && name.equals("sleep") && !(hasPossibleReader && isPipe(pid, 1)))
            || isReadingInputPipe(pid))
        && areChildrenPassive(pid);
  }

  /** A process keeps its children across {@code exec}. */
  private boolean areChildrenPassive(int pid) throws IOException {
    for (int child : table.listChildren(pid)) {
      if (!isPassive(child, /* isRoot= */ false) && !isServer(child)) {
        return false;
      }
    }
    return true;
  }

  /** Recognizes a filter of a server's log, such as {@code sed}. Its writer is judged by itself. */
  private boolean isReadingInputPipe(int pid) {
    try {
      return table.readText(pid, "syscall").startsWith(READ_CALL_NUMBER + " 0x0 ")
          && isPipe(pid, 0);
    } catch (UncheckedIOException _) {
      // The process has exited, or forbids inspection.
      return false;
    }
  }

  private static boolean isPipe(int pid, int descriptorNumber) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + pid + "/fd/" + descriptorNumber))
          .toString()
          .startsWith("pipe:");
    } catch (IOException _) {
      return false;
    }
  }

  private String readProgramName(int pid) {
    return table.readText(pid, "comm").strip();
  }
}
