package dev.freezeframe.worker.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts child processes and, as their subreaper, inherits their orphans. There is one instance,
 * because the kernel gives the orphans of all threads to the JVM's first thread.
 */
public final class ProcessSpawner {
  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int WNOHANG = 1;

  private static @Nullable ProcessSpawner instance;

  private final Map<Integer, ChildProcess> ownedChildren = new ConcurrentHashMap<>();
  private final Descriptor childrenFile;

  private ProcessSpawner() throws IOException {
    SystemCall.PRCTL.invoke(PR_SET_CHILD_SUBREAPER, 1);
    Path childrenPath = Path.of("/proc/self/task/" + ProcessHandle.current().pid() + "/children");
    if (!Files.exists(childrenPath)) {
      throw new IOException(
          childrenPath + " is missing; a worker needs a kernel with CONFIG_PROC_CHILDREN");
    }
    childrenFile = Descriptor.openFile(childrenPath, Descriptor.Access.READ);
  }

  public static synchronized ProcessSpawner getInstance() throws IOException {
    if (instance == null) {
      instance = new ProcessSpawner();
    }
    return instance;
  }

  /** Returns the absolute path of a system program. */
  public static String findProgram(String name) throws IOException {
    return Stream.of(PosixSpawn.SEARCH_PATH.split(":", -1))
        .map(directory -> Path.of(directory, name).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new IOException(name + " is not in " + PosixSpawn.SEARCH_PATH))
        .toString();
  }

  public synchronized ChildProcess spawnProcess(SpawnRequest request) throws IOException {
    int pid = PosixSpawn.spawnProcess(request);
    try {
      return adoptChild(pid);
    } catch (ErrnoException e) {
      Signal.KILL.sendToGroup(pid);
      reapProcessGroup(pid);
      throw e;
    }
  }

  /** Reaps the children in a killed process group that nobody owns. It needs no descriptor. */
  private void reapProcessGroup(int groupId) {
    long reapedPid;
    do {
      reapedPid = SystemCall.WAIT4.tryInvoke(-groupId);
    } while (reapedPid > 0);
  }

  /** Takes ownership of a child, so that {@link #listOrphans} neither lists nor reaps it. */
  ChildProcess adoptChild(int pid) throws ErrnoException {
    var child = new ChildProcess(pid, reaped -> ownedChildren.remove(pid, reaped));
    ownedChildren.put(pid, child);
    return child;
  }

  /** Reaps the orphans that have exited and returns the PIDs of the others. */
  public List<Integer> listOrphans(ReadBuffer buffer) throws ErrnoException {
    while (true) {
      List<Integer> pids = buffer.readPids(childrenFile);
      pids.removeIf(pid -> ownedChildren.containsKey(pid) || isOwnedElsewhere(pid));
      // An orphan that exited after the read has left children that the list lacks.
      if (!pids.removeIf(pid -> SystemCall.WAIT4.tryInvoke(pid, 0, WNOHANG) != 0)) {
        return pids;
      }
    }
  }

  /** Owners adopt a process before they tag it, so ownership is checked again after the tag. */
  private boolean isOwnedElsewhere(int pid) {
    return (ProcessTags.readTag(pid) == ProcessTags.readTag(0) && isInOwnedProcessGroup(pid))
        || ownedChildren.containsKey(pid);
  }

  /**
   * Recognizes the children of {@link ProcessBuilder}, which stay in the JVM's process group, and
   * processes that the owner of their group's leader may still adopt. The lock waits for a spawn.
   */
  private synchronized boolean isInOwnedProcessGroup(int pid) {
    int groupId = ProcessTable.readGroupId(pid);
    return groupId == ProcessTable.readGroupId(0) || ownedChildren.containsKey(groupId);
  }
}
