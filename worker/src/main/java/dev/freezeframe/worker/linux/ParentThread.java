package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The thread that is the parent of a sandbox's processes. Its exit, and thus the JVM's death, makes
 * the kernel kill their process groups before those become orphaned. The kernel sends SIGCONT to a
 * newly orphaned group, so any later kill would let stopped processes execute.
 *
 * <p>The thread holds socket pairs whose {@code O_ASYNC} signal is SIGKILL for such a group. An
 * exiting thread closes its descriptor table before its children are reparented, unless another
 * thread still shares the table. This thread therefore unshares it, and from then on must run no
 * code that uses the JVM's descriptors: it must not log, load a class from the class path, start a
 * thread or call a listener.
 */
public final class ParentThread {
  private static final int FIRST_NONSTANDARD_DESCRIPTOR = 3;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final int AF_UNIX = 1;
  private static final int SOCK_STREAM = 1;
  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int O_ASYNC = 0x2000;

  /** Read in advance, because a parent thread cannot load {@link Signal}. */
  private static final int SIGKILL = Signal.KILL.getNumber();

  /** Has no dependent actions, which would run on the parent thread. */
  private final CompletableFuture<List<ChildProcess>> result = new CompletableFuture<>();

  private volatile List<ChildProcess> processes = List.of();

  private ParentThread() {}

  /**
   * Calls {@link SpawnOperation#startPrograms} on a new parent thread, which exits when the last of
   * {@code programs} does.
   */
  public static List<ChildProcess> startPrograms(
      SpawnOperation operation, SpawnActions.Source setup, List<SpawnActions.Source> programs)
      throws IOException {
    var parent = new ParentThread();
    try {
      Thread.ofPlatform()
          .name("sandbox-parent")
          .daemon()
          .start(() -> parent.runPrograms(operation, setup, programs));
    } catch (OutOfMemoryError e) {
      // The JVM reports a limit on processes in this way.
      throw new IOException("cannot create a thread: " + e.getMessage(), e);
    }
    return parent.waitForStart();
  }

  private List<ChildProcess> waitForStart() throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      // In reverse, because PID 1 cannot exit before the rest of its namespace is reaped.
      for (ChildProcess process : processes.reversed()) {
        process.kill();
        process.reap();
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  private void runPrograms(
      SpawnOperation operation, SpawnActions.Source setup, List<SpawnActions.Source> programs) {
    try (Arena arena = Arena.ofConfined()) {
      processes = operation.startPrograms(setup, programs);
      int pid = processes.getLast().getPid();
      unshareDescriptorTable();
      killGroupAtExit(SystemCall.GETPGID.invoke(pid), arena);
      // The process may yet become a group leader, as it does by executing timeout(1).
      killGroupAtExit(pid, arena);
      int pidDescriptorNumber = (int) SystemCall.PIDFD_OPEN.invoke(pid);
      MemorySegment request = arena.allocateFrom(JAVA_INT, pidDescriptorNumber, Descriptor.POLLIN);
      result.complete(processes);
      SystemCall.PPOLL.invoke(request.address(), 1);
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  /** Keeps only the standard descriptors, so that the JVM's warnings are not lost. */
  private static void unshareDescriptorTable() throws ErrnoException {
    // Loads the class while the class path is still readable.
    var _ = ErrnoException.class;
    try (var _ = SpawnOperation.DESCRIPTOR_COPIES.beginCopy()) {
      SystemCall.CLOSE_RANGE.invoke(
          FIRST_NONSTANDARD_DESCRIPTOR, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE);
    }
  }

  /** The kernel holds a reference to {@code groupId}, so a reuse of the number is harmless. */
  private static void killGroupAtExit(long groupId, Arena arena) throws ErrnoException {
    MemorySegment sockets = arena.allocate(JAVA_INT, 2);
    SystemCall.SOCKETPAIR.invoke(AF_UNIX, SOCK_STREAM, 0, sockets.address());
    // Whichever socket is closed first triggers the signal of the other.
    for (int socket : sockets.toArray(JAVA_INT)) {
      SystemCall.FCNTL.invoke(socket, F_SETOWN, -groupId);
      SystemCall.FCNTL.invoke(socket, F_SETSIG, SIGKILL);
      SystemCall.FCNTL.invoke(socket, F_SETFL, O_ASYNC);
    }
  }
}
