package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ProcessTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Tells the background jobs that only wait for a client from those that may still do work. */
final class BackgroundJobs {
  /** These write only to files that they have open already. */
  private static final Set<String> COPYING_PROGRAMS = Set.of("cat", "tail", "tee");

  private final ProcessTable table = new ProcessTable();
  private final Set<Path> listeningSockets = OpenFile.listListeningSockets();

  private BackgroundJobs() {}

  /** Returns those of {@code rootPids} that are no server and may still write something new. */
  static List<Integer> listUnfinishedJobs(List<Integer> rootPids) throws IOException {
    var jobs = new BackgroundJobs();
    List<Integer> unfinishedPids = new ArrayList<>();
    for (int pid : rootPids) {
      // No command follows a sleep that has no parent.
      if (!jobs.isPassive(pid)
          && !jobs.readProgramName(pid).equals("sleep")
          && !jobs.isServer(pid)) {
        unfinishedPids.add(pid);
      }
    }
    return unfinishedPids;
  }

  /** Includes the parent of servers, such as a shell or {@code npm start}. */
  private boolean isServer(int pid) throws IOException {
    if (isListening(pid)) {
      return true;
    }
    boolean hasServerChild = false;
    for (int child : table.listChildren(pid)) {
      if (isPassive(child)) {
        continue;
      }
      if (!isServer(child)) {
        return false;
      }
      hasServerChild = true;
    }
    return hasServerChild;
  }

  /** Agents that hold keys, such as {@code ssh-agent}, hide their sockets from other processes. */
  private boolean isListening(int pid) throws IOException {
    return OpenFile.listFiles(pid).stream().map(OpenFile::path).anyMatch(listeningSockets::contains)
        || (readProgramName(pid).endsWith("-agent")
            && !Files.isReadable(Path.of("/proc/" + pid + "/fd")));
  }

  private boolean isPassive(int pid) {
    return COPYING_PROGRAMS.contains(readProgramName(pid))
        || table
            .readStatus(pid)
            .filter(status -> status.state() == 'Z' && status.threadCount() <= 1)
            .isPresent();
  }

  private String readProgramName(int pid) {
    return table.readText(pid, "comm").strip();
  }
}
