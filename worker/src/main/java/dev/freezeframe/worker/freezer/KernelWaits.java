package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SystemCallNames;
import dev.freezeframe.worker.tracer.TaskThread;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Classifies the waits of threads that sleep uninterruptibly, and so cannot act on a stop. */
final class KernelWaits {
  /** A line of a mount table with a source like host:path or //host/share, or with such a type. */
  private static final Pattern REMOTE_MOUNT =
      Pattern.compile("^(\\S*:|//|\\S+ \\S+ (fuse|9p|afs|beegfs|gpfs|virtiofs|wekafs)[ .])");

  /** The kernel function in which a vfork parent waits, depending on inlining. */
  private static final Set<String> VFORK_WAIT_FUNCTIONS =
      Set.of("kernel_clone", "wait_for_vfork_done");

  private static final Set<String> CLONE_CALLS = Set.of("clone", "clone3", "fork", "vfork");

  private final ProcessTable table;

  KernelWaits(ProcessTable table) {
    this.table = table;
  }

  /** Returns whether {@code thread} cannot run until its vfork child calls exec or exits. */
  boolean isWaitingForVforkChild(TaskThread thread) {
    // Reading wchan blocks while the thread is inside exec.
    return !readFile(thread, "children").isEmpty()
        && VFORK_WAIT_FUNCTIONS.contains(readFile(thread, "wchan"));
  }

  /**
   * Returns the call of a sleeping thread, unless that call is unknown or can start a thread or
   * process, which would execute.
   */
  Optional<BlockedCall> findBlockedCall(TaskThread thread) {
    String[] fields = readFile(thread, "syscall").strip().split(" ", -1);
    if (fields.length == 1) {
      return Optional.empty();
    }
    int number = Integer.parseInt(fields[0]);
    // The stack pointer precedes the program counter. A 32-bit program has other call numbers.
    boolean isNative = fields[fields.length - 2].length() > "0xffffffff".length();
    String name = number < 0 ? "a page fault" : SystemCallNames.describeCall(number);
    if (number >= 0 && (CLONE_CALLS.contains(name) || (!isNative && isClone32(number)))) {
      return Optional.empty();
    }
    return Optional.of(
        new BlockedCall(
            thread.pid(), thread.readStatus(table).getField("Name"), name, seesFileServer(thread)));
  }

  /** Returns whether {@code number} is fork, clone or vfork on i386 and on 32-bit Arm. */
  private static boolean isClone32(int number) {
    return number == 2 || number == 120 || number == 190;
  }

  /**
   * Returns whether {@code thread}, if it sleeps uninterruptibly, may be waiting for a file server.
   * Its request could then take effect when a partition heals, however much later that is.
   */
  boolean seesFileServer(TaskThread thread) {
    // The file of the process is unreadable once its main thread has exited.
    String mounts = readFile(thread, "mounts");
    return mounts.isEmpty() || mounts.lines().anyMatch(REMOTE_MOUNT.asPredicate());
  }

  /** Returns whether the worker has the permission that both ptrace and this file require. */
  boolean mayTrace(TaskThread thread) {
    return !readFile(thread, "syscall").isEmpty();
  }

  /** Returns an empty string if the worker may not read the file. */
  private String readFile(TaskThread thread, String name) {
    try {
      return table.readText(thread.pid(), "task/" + thread.threadId() + "/" + name);
    } catch (UncheckedIOException _) {
      return "";
    }
  }
}
