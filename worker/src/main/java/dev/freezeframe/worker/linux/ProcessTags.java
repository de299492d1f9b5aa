package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;

/**
 * Marks processes with a number that all their descendants inherit.
 *
 * <p>The tag is stored as {@code RLIMIT_LOCKS}, which Linux does not enforce. Unlike a process
 * group or an environment variable, it survives {@code setsid} and {@code env -i}; unlike a PID
 * file, it cannot name an unrelated process. Its first 12 decimal digits identify the worker's data
 * directory and its last 6 the sandbox.
 */
public final class ProcessTags {
  static final int RLIMIT_LOCKS = 10;

  private static final long MINIMUM_PREFIX = 100_000_000_000L;
  private static final int SUFFIX_LIMIT = 1_000_000;
  private static final int MINIMUM_SUFFIX = 100_000;
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration KILL_POLL_INTERVAL = Duration.ofMillis(5);

  private final long prefix;
  private final Set<Long> allocatedTags = new HashSet<>();
  private int nextSuffix = MINIMUM_SUFFIX;

  /** Derives the prefix from the path, so that it is the same after the directory is wiped. */
  public ProcessTags(Path dataDirectory) throws IOException {
    String identity =
        Files.readSymbolicLink(Path.of("/proc/self/ns/pid")) + ":" + dataDirectory.toRealPath();
    long hash = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getLeastSignificantBits();
    prefix = MINIMUM_PREFIX + Math.floorMod(hash, 9 * MINIMUM_PREFIX);
  }

  /** Returns the tag of {@code pid}, or 0 if that process is gone or belongs to another user. */
  public static long readTag(int pid) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limits = arena.allocate(JAVA_LONG, 2);
      SystemCall.PRLIMIT64.tryInvoke(pid, RLIMIT_LOCKS, 0, limits.address());
      return limits.getAtIndex(JAVA_LONG, 1);
    }
  }

  /** Returns whether {@code tag} has the form of a tag, and so was not overwritten by a task. */
  public static boolean isWellFormed(long tag) {
    long tagPrefix = tag / SUFFIX_LIMIT;
    return tagPrefix >= MINIMUM_PREFIX && tagPrefix < 10 * MINIMUM_PREFIX;
  }

  /** Kills every process on the machine whose tag matches, and waits until they have exited. */
  public static void killProcesses(LongPredicate tagFilter) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      List<Integer> livePids = new ArrayList<>();
      for (int pid : ProcessTable.listAllPids()) {
        if (tagFilter.test(readTag(pid)) && killIfAlive(pid, tagFilter)) {
          livePids.add(pid);
        }
      }
      if (livePids.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > KILL_TIMEOUT.toNanos()) {
        throw new IOException(
            "Task processes %s still exist %d s after SIGKILL"
                .formatted(livePids, KILL_TIMEOUT.toSeconds()));
      }
      LockSupport.parkNanos(KILL_POLL_INTERVAL.toNanos());
    }
  }

  private static boolean killIfAlive(int pid, LongPredicate tagFilter) {
    // Reading the tag again after opening the pidfd rules out PID reuse.
    try (var process = new Descriptor(Math.max(-1, SystemCall.PIDFD_OPEN.tryInvoke(pid)))) {
      if (!tagFilter.test(readTag(pid))) {
        return false;
      }
      Signal.KILL.sendToGroup(ProcessTable.readGroupId(pid));
      Signal.KILL.sendToProcess(process);
    }
    // A thread loses its exe link when it exits. The state would not do: the init process of a PID
    // namespace sleeps in exit until some other process has reaped the namespace's zombies.
    return ProcessTable.listThreadIds(pid).stream()
        .anyMatch(threadId -> Files.exists(Path.of("/proc/" + pid + "/task/" + threadId + "/exe")));
  }

  /** Returns a tag that no other sandbox of this worker has until {@link #releaseTag}. */
  public synchronized long allocateTag() {
    while (true) {
      long tag = prefix * SUFFIX_LIMIT + nextSuffix;
      nextSuffix = Math.max(MINIMUM_SUFFIX, (nextSuffix + 1) % SUFFIX_LIMIT);
      if (allocatedTags.add(tag)) {
        return tag;
      }
    }
  }

  public synchronized void releaseTag(long tag) {
    allocatedTags.remove(tag);
  }

  /** Returns whether any incarnation of this worker could have written {@code tag}. */
  public boolean isWorkerTag(long tag) {
    return tag / SUFFIX_LIMIT == prefix;
  }

  /** Returns the watchdog's tag, which {@link #getSandboxTagPattern} does not match. */
  public long getWatchdogTag() {
    return prefix * SUFFIX_LIMIT;
  }

  /** Returns a basic regular expression that matches every result of {@link #allocateTag}. */
  public String getSandboxTagPattern() {
    return prefix + "[1-9][0-9]\\{5\\}";
  }
}
