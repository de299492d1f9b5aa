package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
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
public final class ParentThread implements AutoCloseable {
  public static final String THREAD_FAILURE_MESSAGE = "cannot create a thread: ";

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

  /**
   * The descriptors of the JDK's {@code lib/modules}, in descending order. The JVM reads a class
   * from that file on whichever thread first needs it, and crashes if that fails.
   */
  private static final int[] RUNTIME_IMAGE_DESCRIPTORS = listRuntimeImageDescriptors();

  /** Has no dependent actions, which would run on the parent thread. */
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();

  private final CompletableFuture<Boolean> sessionCreated = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private volatile List<ChildProcess> processes = List.of();

  private ParentThread() {}

  /**
   * Calls {@link SpawnOperation#startPrograms} on a new parent thread, which exits when the result
   * is closed.
   */
  public static ParentThread startPrograms(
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
      throw new IOException(THREAD_FAILURE_MESSAGE + e.getMessage(), e);
    }
    parent.waitForStart();
    return parent;
  }

  /** Returns the processes, in the order of their programs. */
  public List<ChildProcess> getProcesses() {
    return processes;
  }

  /**
   * Exempts the last process, which must not have been reaped, from the kill if it has come to lead
   * a session. Its group is orphaned already, and its exit would orphan the others in that session.
   */
  public void spareSessionLeader() {
    int pid = processes.getLast().getPid();
    if (SystemCall.GETSID.tryInvoke(pid) == pid) {
      sessionCreated.complete(true);
    }
  }

  /** Also closes this thread. */
  public void killAndReap() throws ErrnoException {
    close();
    ChildProcess.killAndReap(processes);
  }

  /** Ends the thread, and thereby kills the process groups. */
  @Override
  public void close() {
    closed.complete(true);
    sessionCreated.complete(false);
  }

  private void waitForStart() throws IOException {
    try {
      started.join();
    } catch (CompletionException e) {
      killAndReap();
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
      int[] leaderSockets = killGroupAtExit(pid, arena);
      started.complete(true);
      if (sessionCreated.join()) {
        for (int socket : leaderSockets) {
          SystemCall.FCNTL.invoke(socket, F_SETFL, 0);
        }
      }
      closed.join();
    } catch (IOException | RuntimeException e) {
      started.completeExceptionally(e);
    }
  }

  private static int[] listRuntimeImageDescriptors() {
    Path image = Path.of(System.getProperty("java.home"), "lib", "modules");
    return ProcessTable.listDescriptorNumbers((int) ProcessHandle.current().pid()).stream()
        .filter(number -> number >= FIRST_NONSTANDARD_DESCRIPTOR && refersToFile(number, image))
        .sorted(Comparator.reverseOrder())
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static boolean refersToFile(int descriptorNumber, Path file) {
    try {
      return Files.isSameFile(Path.of("/proc/self/fd/" + descriptorNumber), file);
    } catch (IOException _) {
      // The descriptor has been closed since the listing.
      return false;
    }
  }

  /** Keeps the runtime image, and the standard descriptors for the JVM's warnings. */
  private static void unshareDescriptorTable() throws ErrnoException {
    // Loads the class while the class path is still readable.
    var _ = ErrnoException.class;
    try (var _ = SpawnOperation.DESCRIPTOR_COPIES.beginCopy()) {
      // Only the first call copies the table, and only the part below its range.
      int lastNumber = Integer.MAX_VALUE;
      for (int keptNumber : RUNTIME_IMAGE_DESCRIPTORS) {
        closeDescriptors(keptNumber + 1, lastNumber);
        lastNumber = keptNumber - 1;
      }
      closeDescriptors(FIRST_NONSTANDARD_DESCRIPTOR, lastNumber);
    }
  }

  private static void closeDescriptors(int firstNumber, int lastNumber) throws ErrnoException {
    if (firstNumber <= lastNumber) {
      SystemCall.CLOSE_RANGE.invoke(firstNumber, lastNumber, CLOSE_RANGE_UNSHARE);
    }
  }

  /**
   * Returns the sockets. The kernel holds a reference to {@code groupId}, so a reuse of the number
   * is harmless.
   */
  private static int[] killGroupAtExit(long groupId, Arena arena) throws ErrnoException {
    MemorySegment sockets = arena.allocate(JAVA_INT, 2);
    SystemCall.SOCKETPAIR.invoke(AF_UNIX, SOCK_STREAM, 0, sockets.address());
    // Whichever socket is closed first triggers the signal of the other.
    for (int socket : sockets.toArray(JAVA_INT)) {
      SystemCall.FCNTL.invoke(socket, F_SETOWN, -groupId);
      SystemCall.FCNTL.invoke(socket, F_SETSIG, SIGKILL);
      SystemCall.FCNTL.invoke(socket, F_SETFL, O_ASYNC);
    }
    return sockets.toArray(JAVA_INT);
  }
}
