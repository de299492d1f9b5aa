package dev.freezeframe.worker.linux;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives each PID namespace on a machine its own range of PIDs, because programs derive the names of
 * files, shared memory objects and sockets from their PID. Thread-safe.
 *
 * <p>A range is marked by a lock on the byte of {@code /dev/full} whose offset is its first PID,
 * and extends to the next mark. Every user can lock that device, and no crash leaves a lock behind.
 * A new mark keeps a distance from all others, which shrinks as the machine gets more of them.
 */
public final class PidRanges {
  private static final Path LOCK_FILE = Path.of("/dev/full");
  private static final int PID_MAX_LIMIT = 1 << 22;

  /** From this version on, a new namespace may use every PID below {@link #PID_MAX_LIMIT}. */
  private static final String NAMESPACED_PID_MAX_VERSION = "6.14";

  private static final int MAX_DISTANCE = 1 << 17;
  private static final int TRIES_PER_DISTANCE = 4;
  private static final int MAX_TRY_COUNT = 64;
  private static final double INVERSE_GOLDEN_RATIO = (Math.sqrt(5) - 1) / 2;

  private final int minPid;
  private final int pidCount;

  /** Multiplication by this prime permutes the PIDs, and maps close numbers to distant ones. */
  private final long stride;

  /** Allocates from {@code minPid} up to, but excluding, {@code pidLimit}. */
  PidRanges(int minPid, int pidLimit) {
    this.minPid = minPid;
    pidCount = pidLimit - minPid;
    stride =
        BigInteger.valueOf((long) (pidCount * INVERSE_GOLDEN_RATIO))
            .nextProbablePrime()
            .longValue();
  }

  /** Uses the PIDs above those of the host if there are enough, and otherwise shares the host's. */
  public static PidRanges create() throws IOException {
    int hostLimit =
        Integer.parseInt(Files.readAllLines(Path.of("/proc/sys/kernel/pid_max")).getFirst());
    return KernelVersion.isAtLeast(NAMESPACED_PID_MAX_VERSION) && hostLimit <= PID_MAX_LIMIT / 2
        ? new PidRanges(hostLimit, PID_MAX_LIMIT)
        // The programs that start at boot have low PIDs.
        : new PidRanges(hostLimit / 8, hostLimit);
  }

  /** Returns a lock for one call of {@link #allocateRange}. */
  public static Descriptor openLock() throws ErrnoException {
    return Descriptor.openFile(LOCK_FILE, Descriptor.Access.WRITE);
  }

  /**
   * Reserves a range until {@code lock} and its duplicates are closed, and returns its first PID.
   *
   * <p>Must be called on a new platform thread, whose ID determines the candidates. A first PID
   * thus recurs as rarely as a PID of the host, so a task does not find the files of an earlier
   * one.
   */
  public int allocateRange(Descriptor lock) throws IOException {
    long firstIndex = SystemCall.GETTID.invoke() * MAX_TRY_COUNT;
    for (int tryIndex = 0; tryIndex < MAX_TRY_COUNT; tryIndex++) {
      int distance = MAX_DISTANCE >> (tryIndex / TRIES_PER_DISTANCE);
      int offset = (int) ((firstIndex + tryIndex) * stride % pidCount);
      int firstPid = minPid + offset;
      if (offset + distance <= pidCount
          && !isHostPid(firstPid)
          && tryMark(lock, firstPid, distance)) {
        return firstPid;
      }
    }
    throw new IOException("no range of PIDs is free, or another program has locked " + LOCK_FILE);
  }

  /** Marks {@code pid} unless another mark is closer than {@code distance}. */
  private static boolean tryMark(Descriptor lock, int pid, int distance) {
    int start = Math.max(0, pid - distance);
    if (!lock.tryLockRange(start, pid + distance)) {
      return false;
    }
    lock.unlockRange(start, pid);
    lock.unlockRange(pid + 1, pid + distance);
    return true;
  }

  private static boolean isHostPid(int pid) {
    return ProcessTable.readGroupId(pid) >= 0;
  }
}
