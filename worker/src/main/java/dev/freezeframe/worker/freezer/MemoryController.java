package dev.freezeframe.worker.freezer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of the cgroup v2 memory controller. */
final class MemoryController {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryController.class);

  private MemoryController() {}

  /** Enables the controller for the children of {@code cgroup}, or logs why that is impossible. */
  static boolean tryEnableInDelegated(Path cgroup) {
    try {
      String controllers = Files.readString(cgroup.resolve("cgroup.controllers"));
      if (!List.of(controllers.strip().split(" ")).contains("memory")) {
        throw new IOException("cgroup.controllers does not list it");
      }
      // A cgroup with processes cannot enable a controller, and systemd starts the worker in it.
      String ownPid = Long.toString(ProcessHandle.current().pid());
      if (Files.readAllLines(cgroup.resolve("cgroup.procs")).contains(ownPid)) {
        Path leaf = Files.createDirectories(cgroup.resolve("worker"));
        Files.writeString(leaf.resolve("cgroup.procs"), ownPid);
      }
      enableForChildren(cgroup);
      return true;
    } catch (IOException e) {
      LOGGER.warn(
          "resources.memory does not limit tasks, because the memory controller cannot be enabled"
              + " in {}: {}",
          cgroup,
          e.getMessage());
      return false;
    }
  }

  static void enableForChildren(Path cgroup) throws IOException {
    Files.writeString(cgroup.resolve("cgroup.subtree_control"), "+memory");
  }

  /** Beyond the limit the kernel kills all processes, since the others might ignore one's death. */
  static void setLimit(Path cgroup, long limitBytes) throws IOException {
    Files.writeString(cgroup.resolve("memory.max"), Long.toString(limitBytes));
    Files.writeString(cgroup.resolve("memory.oom.group"), "1");
  }

  /** A shortage of the whole machine counts as {@code oom_kill}, but not as {@code oom}. */
  static boolean wasKilledAtLimit(Path cgroup) throws IOException {
    List<String> events = Files.readAllLines(cgroup.resolve("memory.events"));
    return !events.contains("oom 0") && !events.contains("oom_kill 0");
  }
}
