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
 * Owns the children that a {@link SpawnOperation} starts and, as their subreaper, inherits their
 * orphans. There is one instance, because the kernel gives the orphans of all threads to the JVM's
 * first thread.
 */
public final class ProcessSpawner {
  /** The directories of system programs, in the format of {@code PATH}. */
  public static final String SEARCH_PATH =
      "/usr/bin:/bin:/usr/sbin:/sbin:" + System.getenv().getOrDefault("PATH", "/usr/local/bin");

  private static final int PR_SET_CHILD_SUBREAPER = 36;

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
    return Stream.of(SEARCH_PATH.split(":", -1))
        .map(directory -> Path.of(directory, name).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new IOException(name + " is not in " + SEARCH_PATH))
        .toString();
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
      pids.removeIf(pid -> ownedChildren.containsKey(pid) || isProcessBuilderChild(pid));
      // An orphan that exited after the read has left children that the list lacks.
      if (pids.isEmpty() || !pids.removeIf(new Ptrace()::tryReapExited)) {
        return pids;
      }
    }
  }

  /** Children of {@link ProcessBuilder} keep the JVM's tag and process group. */
  private static boolean isProcessBuilderChild(int pid) {
    return ProcessTags.readTag(pid) == ProcessTags.readTag(0)
        && ProcessTable.readGroupId(pid) == ProcessTable.readGroupId(0);
  }
}
