package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ThreadWait.Timeout;
import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SocketProperties;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What can wake a process whose threads all sleep. The process need not be stopped. */
public final class IdleProcess {
  private static final Pattern EPOLL_ENTRY = Pattern.compile("(?m)^tfd: +(\\d+) ");

  private static final int SIGALRM = 14;

  private final StoppedProcess process;
  private final WaitDecoder decoder;

  public IdleProcess(int pid, ProcessTable table) {
    long nowNanos = System.nanoTime();
    process = new StoppedProcess(pid, table, nowNanos, /* stopConfirmed= */ false);
    decoder = new WaitDecoder(process, nowNanos);
  }

  /** Returns an upper bound of the remaining time of each thread's timeout. */
  public List<Duration> listTimeouts() {
    return process.getWaits().stream()
        .flatMap(wait -> wait.timeout().stream())
        .map(Timeout::maxRemaining)
        .toList();
  }

  /**
   * Returns whether a thread or an epoll instance waits for one of {@code sockets}, which are names
   * such as {@code socket:[INODE]}. A wait that cannot be decoded counts for every open socket.
   */
  public boolean isWaitingOnSocket(Set<Path> sockets) {
    return process.listDescriptors("socket:").stream()
        .filter(number -> sockets.contains(Path.of(process.readDescriptorTarget(number))))
        .anyMatch(number -> isInEpollSet(number) || decoder.mayWaitOnDescriptor(number));
  }

  /**
   * Returns whether no thread has a timeout and the process has no timer. The kernel does not show
   * that of {@code alarm}, so a process that can receive SIGALRM counts as having one.
   */
  public boolean isBlockedWithoutTimer() {
    var status = new ThreadStatus(process.readText("status"));
    return process.getWaits().stream()
            .allMatch(
                wait ->
                    wait.kind() == ThreadWait.Kind.BLOCKED
                        && !wait.callName().equals(BlockingCall.RT_SIGTIMEDWAIT.getName()))
        && !status.hasSignal("SigCgt", SIGALRM)
        && !status.hasSignal("SigBlk", SIGALRM)
        && process.readText("timers").isEmpty()
        && process.listDescriptors("anon_inode:[timerfd]").isEmpty()
        && process.listDescriptors("anon_inode:[io_uring]").isEmpty();
  }

  /** Returns whether a socket other than {@code serverSockets} may lead outside {@code pids}. */
  public boolean mayHaveOutsidePeer(Set<Path> serverSockets, List<Integer> pids) {
    try {
      for (int number : process.listDescriptors("socket:")) {
        if (!serverSockets.contains(Path.of(process.readDescriptorTarget(number)))) {
          SocketProperties socket = process.readSocket(number);
          if (socket.networkConnection() || !pids.contains(socket.peerPid())) {
            return true;
          }
        }
      }
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private boolean isInEpollSet(int descriptorNumber) {
    return process.listDescriptors("anon_inode:[eventpoll]").stream()
        .flatMap(number -> EPOLL_ENTRY.matcher(process.readText("fdinfo/" + number)).results())
        .anyMatch(entry -> Integer.parseInt(entry.group(1)) == descriptorNumber);
  }
}
