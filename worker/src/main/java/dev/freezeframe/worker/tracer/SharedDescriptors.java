package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessCpuClock;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SocketProperties;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.EnumSet;
import java.util.Set;

/**
 * Judges the descriptor of an interrupted call. The call has kept its file open, whatever other
 * threads have done to the descriptor, but its restart or completion looks the descriptor up again.
 */
final class SharedDescriptors {
  /** These wait on the descriptor in their first argument, and never on a regular file. */
  private static final Set<BlockingCall> STREAM_CALLS =
      EnumSet.of(
          BlockingCall.ACCEPT,
          BlockingCall.ACCEPT4,
          BlockingCall.CONNECT,
          BlockingCall.READ,
          BlockingCall.READV,
          BlockingCall.RECVFROM,
          BlockingCall.RECVMMSG,
          BlockingCall.RECVMSG,
          BlockingCall.SENDMSG,
          BlockingCall.SENDTO,
          BlockingCall.WRITE,
          BlockingCall.WRITEV);

  /**
   * The x86-64 numbers of the other calls that wait on a descriptor: {@code sendfile}, {@code
   * fcntl}, {@code flock}, {@code splice}, {@code tee}, {@code vmsplice}, {@code sendmmsg}, {@code
   * preadv2} and {@code pwritev2}.
   */
  private static final Set<Integer> OTHER_CALL_NUMBERS =
      Set.of(40, 72, 73, 275, 276, 278, 307, 327, 328);

  /** Counted from the field after the name in the {@code stat} file. */
  private static final int FAULT_FIELD_INDEX = 7;

  private static final long WORKER_PID = ProcessHandle.current().pid();

  private final ProcessTable table;
  private final ProgramTraits traits;
  private boolean suspected;

  SharedDescriptors(ProcessTable table, ProgramTraits traits) {
    this.table = table;
    this.traits = traits;
  }

  void setSuspected(boolean suspected) {
    this.suspected = suspected;
  }

  /**
   * Returns whether another thread has closed the descriptor, or replaced it by a file on which the
   * call cannot have been interrupted.
   */
  boolean isLost(TaskThread thread, int callNumber, long descriptorNumber) {
    if (!isStreamCall(callNumber) || !hasHadOtherThread(thread)) {
      return false;
    }
    try {
      return FileKind.classifyDescriptor(thread, descriptorNumber) == FileKind.STORAGE;
    } catch (IOException e) {
      return e instanceof NoSuchFileException;
    }
  }

  /**
   * Returns whether descriptors are suspected, and another thread can have replaced this one. The
   * kernel keeps no trace of that.
   */
  boolean mayBeReplaced(TaskThread thread, int callNumber, long descriptorNumber) {
    return suspected
        && (isStreamCall(callNumber) || OTHER_CALL_NUMBERS.contains(callNumber))
        && hasHadOtherThread(thread)
        && !traits.keepsDescriptors(thread.pid())
        && !isTaskConnection(thread, descriptorNumber);
  }

  private static boolean isStreamCall(int callNumber) {
    return BlockingCall.findCall(callNumber).filter(STREAM_CALLS::contains).isPresent();
  }

  /** The CPU time and the page faults of a thread that has ended remain in its process's totals. */
  private boolean hasHadOtherThread(TaskThread thread) {
    return thread.readStatus(table).getNumber("Threads") > 1
        || hasCpuTimeOfOtherThread(thread)
        || !readFaultCount(thread.pid(), "stat")
            .equals(readFaultCount(thread.pid(), "task/" + thread.threadId() + "/stat"));
  }

  /**
   * The thread's time is read last, so that its own progress makes no difference. A kernel without
   * scheduler statistics shows none, or 0.
   */
  private boolean hasCpuTimeOfOtherThread(TaskThread thread) {
    long processNanos = ProcessCpuClock.readNanos(thread.pid()).orElse(0);
    String threadNanos =
        table.readText(thread.pid(), "task/" + thread.threadId() + "/schedstat").split(" ", -1)[0];
    return threadNanos.matches("[1-9]\\d*") && processNanos > Long.parseLong(threadNanos);
  }

  /** Returns an empty string if the process is gone. */
  private String readFaultCount(int pid, String fileName) {
    String stat = table.readText(pid, fileName);
    return stat.isEmpty()
        ? stat
        : stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[FAULT_FIELD_INDEX];
  }

  private static boolean isTaskConnection(TaskThread thread, long descriptorNumber) {
    try {
      return SocketProperties.readProperties(thread.pid(), (int) descriptorNumber).peerPid()
          == WORKER_PID;
    } catch (IOException _) {
      return false;
    }
  }
}
