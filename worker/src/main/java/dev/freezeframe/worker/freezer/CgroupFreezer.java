package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessTable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The cgroup of a sandbox, whose freezer stops unnoticed the threads that cannot be traced. */
public final class CgroupFreezer implements Closeable {
  private final Path directory;

  /** Stays open, so that a thaw needs no free descriptor. */
  private final Descriptor freezeFile;

  private final boolean hasMemoryLimit;
  private volatile boolean wasKilledAtMemoryLimit;

  CgroupFreezer(Path directory, boolean hasMemoryLimit) throws IOException {
    this.hasMemoryLimit = hasMemoryLimit;
    this.directory = directory;
    freezeFile = Descriptor.openFile(directory.resolve("cgroup.freeze"), Descriptor.Access.WRITE);
  }

  /** Returns the file to which a PID is written to move that process into the cgroup. */
  public Path getProcessListFile() {
    return directory.resolve("cgroup.procs");
  }

  /** The write marks every thread before it returns, and a fork inherits the mark. */
  void setFrozen(boolean frozen) throws IOException {
    freezeFile.writeAt(0, new byte[] {(byte) (frozen ? '1' : '0')});
  }

  /** Returns whether the kernel confirms that every thread is frozen or stopped. */
  boolean isFrozen() throws IOException {
    return Files.readString(directory.resolve("cgroup.events")).contains("frozen 1");
  }

  /** Returns false for a process that has left this cgroup, as under {@code cgexec}. */
  boolean containsProcess(int pid, ProcessTable table) {
    int nameCount = directory.getNameCount();
    String pathSegment = "/" + directory.subpath(nameCount - 2, nameCount) + "/";
    return table
        .readText(pid, "cgroup")
        .lines()
        .noneMatch(line -> line.startsWith("0::") && !(line + "/").contains(pathSegment));
  }

  /** Valid after {@link #close}. */
  public boolean wasKilledAtMemoryLimit() {
    return wasKilledAtMemoryLimit;
  }

  @Override
  public void close() throws IOException {
    freezeFile.close();
    wasKilledAtMemoryLimit = hasMemoryLimit && MemoryController.wasKilledAtLimit(directory);
    CgroupTree.deleteCgroup(directory);
  }
}
