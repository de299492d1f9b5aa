package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ThreadWait.Timeout;
import dev.freezeframe.worker.linux.ProcessTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What can wake a process whose threads all sleep. The process need not be stopped. */
public final class IdleProcess {
  private static final Pattern EPOLL_ENTRY = Pattern.compile("(?m)^tfd: +(\\d+) ");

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

  private boolean isInEpollSet(int descriptorNumber) {
    return process.listDescriptors("anon_inode:[eventpoll]").stream()
        .flatMap(number -> EPOLL_ENTRY.matcher(process.readText("fdinfo/" + number)).results())
        .anyMatch(entry -> Integer.parseInt(entry.group(1)) == descriptorNumber);
  }
}
