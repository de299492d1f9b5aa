package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Stops a sandbox with {@code cgroup.freeze}, which its processes cannot observe or undo. */
public final class CgroupFreezer implements Freezer {
  private static final String PROCESS_LIST = "cgroup.procs";
  private static final Duration SIGNAL_STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final Path directory;
  private final Path thawedDirectory;
  private final ReadBuffer buffer;
  private final Descriptor freezeFile;
  private final Descriptor eventsFile;

  /** Stays open, so that a thaw needs no free descriptor. */
  private final Descriptor threadsFile;

  private final Map<Integer, PriorityBoost> boostByThreadId = new HashMap<>();

  /** The process that {@link #permitTracing} has moved out of the cgroup, or 0. */
  private volatile int tracedPid;

  CgroupFreezer(Path directory, Path thawedDirectory, ReadBuffer buffer) throws IOException {
    this.directory = directory;
    this.thawedDirectory = thawedDirectory;
    this.buffer = buffer;
    freezeFile = Descriptor.openFile(directory.resolve("cgroup.freeze"), Descriptor.Access.WRITE);
    eventsFile = openForReading("cgroup.events", List.of(freezeFile));
    threadsFile = openForReading("cgroup.threads", List.of(freezeFile, eventsFile));
  }

  /** Closes {@code openFiles} if it fails. */
  private Descriptor openForReading(String name, List<Descriptor> openFiles) throws IOException {
    try {
      return Descriptor.openFile(directory.resolve(name), Descriptor.Access.READ);
    } catch (IOException e) {
      openFiles.forEach(Descriptor::close);
      throw e;
    }
  }

  /** Returns the file to which a PID is written to move that process into the cgroup. */
  public Path getProcessListFile() {
    return directory.resolve(PROCESS_LIST);
  }

  @Override
  public void beginStop() throws IOException {
    freezeFile.writeAt(0, new byte[] {'1'});
  }

  @Override
  public boolean pollStop() throws IOException {
    if (verifyStop()) {
      return true;
    }
    beginStop();
    raisePriorities();
    return false;
  }

  /** Leaves exactly the cgroup's current threads in {@link #boostByThreadId}. */
  private void raisePriorities() throws IOException {
    Set<Integer> threadIds = Set.copyOf(buffer.readPids(threadsFile));
    boostByThreadId.keySet().retainAll(threadIds);
    threadIds.forEach(id -> boostByThreadId.computeIfAbsent(id, PriorityBoost::raisePriority));
  }

  /** The write marks every thread before it returns, and a fork inherits the mark. */
  @Override
  public boolean preventExecution() throws IOException {
    beginStop();
    return true;
  }

  @Override
  public boolean verifyStop() throws IOException {
    return buffer.readText(eventsFile, 0).contains("frozen 1");
  }

  /** Returns true for a process that has left this cgroup and its descendants. */
  @Override
  public boolean usesSignals(int pid) {
    String pathSegment = "/" + thawedDirectory.getFileName() + "/" + directory.getFileName() + "/";
    return pid != tracedPid
        && new ProcessTable()
            .readText(pid, "cgroup")
            .lines()
            .anyMatch(line -> line.startsWith("0::") && !(line + "/").contains(pathSegment));
  }

  @Override
  public void thaw() throws IOException {
    if (!boostByThreadId.isEmpty()) {
      // Finds the children that have inherited a boost since the last poll.
      raisePriorities();
      boostByThreadId.values().forEach(PriorityBoost::restorePriority);
      boostByThreadId.clear();
    }
    freezeFile.writeAt(0, new byte[] {'0'});
  }

  /** A debugger waits forever for a frozen process, so a signal stop holds it in the meantime. */
  @Override
  public Closeable permitTracing(int pid) throws IOException {
    boolean stoppedByTask = isInSignalStop(pid);
    tracedPid = pid;
    // With one signal for the process, the other threads would run until a thread handled it.
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      Signal.STOP.sendToThread(pid, threadId);
    }
    Closeable permission =
        () -> {
          Files.writeString(getProcessListFile(), Integer.toString(pid));
          tracedPid = 0;
          if (!stoppedByTask) {
            Signal.CONTINUE.sendToPid(pid);
          }
        };
    try {
      Files.writeString(thawedDirectory.resolve(PROCESS_LIST), Integer.toString(pid));
      waitForSignalStop(pid);
    } catch (IOException | RuntimeException e) {
      permission.close();
      throw e;
    }
    return permission;
  }

  /** A debugger would take a SIGSTOP that is still pending for its own, and discard it. */
  private static void waitForSignalStop(int pid) throws UntraceableProcessException {
    List<PriorityBoost> boosts =
        ProcessTable.listThreadIds(pid).stream().map(PriorityBoost::raisePriority).toList();
    long deadlineNanos = System.nanoTime() + SIGNAL_STOP_TIMEOUT.toNanos();
    try {
      while (!isInSignalStop(pid)) {
        if (System.nanoTime() >= deadlineNanos) {
          throw new UntraceableProcessException(
              "the process has not acted on SIGSTOP within "
                  + SIGNAL_STOP_TIMEOUT.toSeconds()
                  + " s");
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } finally {
      boosts.forEach(PriorityBoost::restorePriority);
    }
  }

  private static boolean isInSignalStop(int pid) {
    var table = new ProcessTable();
    return ProcessTable.listThreadIds(pid).stream()
        .map(threadId -> ThreadStatus.readStatus(table, pid, threadId))
        .allMatch(status -> status.hasState('T') || status.hasExited());
  }

  @Override
  public void close() throws IOException {
    freezeFile.close();
    eventsFile.close();
    threadsFile.close();
    CgroupTree.deleteCgroup(directory);
  }
}
