package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides what follows when an attempt has lacked disk space. Thread-safe.
 *
 * <ul>
 *   <li>If other attempts hold space, the task's next attempt on this worker waits for some of it.
 *   <li>If several attempts are lost together, the task that held the most runs again first.
 *   <li>If the task held more than all others, the shortage counts toward a limit.
 *   <li>If the holders belong to its run and wait for messages, they may be waiting for this task.
 *       It starts first next time, and fails if that does not help either.
 * </ul>
 */
final class DiskContention {
  /** What the monitor knows. See {@link DiskMonitor#measureFreeBytes}. */
  interface Disk {
    long measureFreeBytes();

    /** Returns what a file counts as at least, which is much if inodes are scarcer than blocks. */
    long getMinFileBytes();

    /** Deletes what the worker keeps only to save time. Blocks. */
    default void reclaimSpace() {}
  }

  /** After this time the attempt is lost, so that the scheduler can try another worker. */
  static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Lets the task that should run first take the space first. */
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  /**
   * The coordinator has the same limit, but only for consecutive attempts. Tasks on a cycle of
   * channels interrupt each other's sequences.
   */
  private static final int MAX_RETRY_COUNT = 10;

  private static final int MAX_DEADLOCK_COUNT = 3;
  private static final int MAX_HISTORY_COUNT = 10_000;

  private record TaskId(String run, int task) {
    TaskId(AttemptId attempt) {
      this(attempt.getRun(), attempt.getTask());
    }
  }

  /** The next attempt waits for {@code awaitedBytes} from the holders, or from anywhere else. */
  private record Wait(Map<AttemptId, Long> holders, long awaitedBytes, long sufficientFreeBytes) {
    static final Wait NONE = new Wait(Map.of(), 0, 0);
  }

  /** The shortages of one task on this worker since it last succeeded or failed for them. */
  private static final class History {
    volatile Wait wait = Wait.NONE;
    volatile Duration startDelay = Duration.ZERO;
    volatile Optional<AttemptId> largerUser = Optional.empty();
    volatile boolean isWaiting;
    volatile boolean hasWaitTimedOut;
    int retryCount;
  }

  private final Disk disk;
  private final Duration waitTimeout;
  private final Map<AttemptId, DiskUser> users = new ConcurrentHashMap<>();
  private final SequencedMap<TaskId, History> histories = new LinkedHashMap<>();

  /** By run, since its last success on this worker. */
  private final SequencedMap<String, Integer> deadlockCounts = new LinkedHashMap<>();

  DiskContention(Disk disk, Duration waitTimeout) {
    this.disk = disk;
    this.waitTimeout = waitTimeout;
  }

  void addUser(DiskUser user) {
    users.put(user.attempt, user);
  }

  /** Records that the attempt's files have been deleted. */
  void removeUser(DiskUser user) {
    users.remove(user.attempt, user);
  }

  boolean hasUsers() {
    return !users.isEmpty();
  }

  /** The disk has become nearly full, or full. Does not block. */
  void onShortageBegun() {
    // The attempt that fills a disk often deletes its files before it ends.
    Thread.startVirtualThread(this::measureUsers);
  }

  /** The disk may have been full at any time after {@code startNanos}. */
  void onDiskFull(long startNanos) {
    users.values().forEach(user -> user.recordFullDisk(startNanos));
  }

  /**
   * Waits for the space that the task's last attempt lacked. Time for which {@code isHeld} is true
   * does not count toward the timeout.
   */
  void awaitSpace(DiskUser user, BooleanSupplier isHeld, Consumer<Boolean> onWaiting)
      throws IOException, InterruptedException {
    History history;
    synchronized (this) {
      history = histories.get(new TaskId(user.attempt));
    }
    if (history == null) {
      return;
    }
    onWaiting.accept(true);
    history.isWaiting = true;
    Thread.sleep(history.startDelay);
    Duration remainingWait = waitTimeout;
    while (hasEarlierAttempt(user.attempt)
        || !isOver(history.wait)
        || history.largerUser.filter(this::isBeingRetried).isPresent()) {
      if (!remainingWait.isPositive()) {
        history.hasWaitTimedOut = true;
        throw new IOException("No space left on device after a wait of " + waitTimeout);
      }
      Thread.sleep(POLL_INTERVAL);
      if (!isHeld.getAsBoolean()) {
        remainingWait = remainingWait.minus(POLL_INTERVAL);
      }
    }
    history.isWaiting = false;
    onWaiting.accept(false);
  }

  /** A retry that itself waits, for space or for a message, may be waiting for the caller. */
  private synchronized boolean isBeingRetried(AttemptId lost) {
    History history = histories.get(new TaskId(lost));
    return history != null
        && !history.isWaiting
        && users.values().stream()
            .anyMatch(
                user ->
                    isSameTask(user.attempt, lost)
                        && user.attempt.getNumber() > lost.getNumber()
                        && !user.isAwaitingMessage.getAsBoolean());
  }

  private boolean hasEarlierAttempt(AttemptId attempt) {
    return users.keySet().stream()
        .anyMatch(other -> isSameTask(other, attempt) && other.getNumber() < attempt.getNumber());
  }

  private boolean isOver(Wait wait) {
    long releasedBytes =
        wait.holders().entrySet().stream()
            .filter(holder -> !users.containsKey(holder.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return releasedBytes >= wait.awaitedBytes()
        || disk.measureFreeBytes() >= wait.sufficientFreeBytes();
  }

  /** Records that the attempt has had enough space. */
  synchronized void forgetShortages(AttemptId attempt) {
    histories.remove(new TaskId(attempt));
    deadlockCounts.remove(attempt.getRun());
  }

  /**
   * Returns how the attempt ends, given that {@code reported} is due to the disk.
   *
   * @param refusedBytes what it is known to need beyond the files that it has written, or 0
   * @param isSender whether other tasks receive messages from it
   */
  Termination concludeShortage(
      DiskUser user, Termination reported, long refusedBytes, boolean isSender) {
    disk.reclaimSpace();
    Map<AttemptId, Long> holders = measureUsers();
    long unclaimedBytes = disk.measureFreeBytes() + holders.getOrDefault(user.attempt, 0L);
    holders
        .entrySet()
        .removeIf(
            holder ->
                isSameTask(holder.getKey(), user.attempt)
                    || holder.getValue() < DiskMonitor.FULL_DISK_BYTES);
    boolean exceedsDisk = refusedBytes > unclaimedBytes + sumBytes(holders);
    if (exceedsDisk) {
      holders.clear();
    }
    Termination.Builder termination =
        reported.toBuilder().setCause(Termination.Cause.LOST).clearDiskFull();
    synchronized (this) {
      History history = getHistory(user.attempt);
      boolean hasTimedOut = history.hasWaitTimedOut;
      history.hasWaitTimedOut = false;
      history.startDelay = Duration.ZERO;
      if (!hasTimedOut) {
        history.wait = createWait(user, holders, unclaimedBytes);
        history.largerUser =
            Optional.of(user.getLargestUser())
                .filter(largest -> !isSameTask(largest, user.attempt));
      }
      if ((isSender || hasTimedOut) && areAwaitingMessages(holders, user.attempt.getRun())) {
        return concludeDeadlock(user.attempt, holders, termination);
      }
      history.largerUser.ifPresent(_ -> history.startDelay = START_DELAY);
      termination.setMessage(describeShortage(holders, refusedBytes));
      if (hasTimedOut || (!exceedsDisk && isMinorUser(user))) {
        return termination.build();
      }
      return ++history.retryCount > MAX_RETRY_COUNT
          ? failAttempt(user.attempt, termination)
          : termination.setDiskFull(true).build();
    }
  }

  /** Each wait doubles the space that the task has had, or takes half of what the others hold. */
  private static Wait createWait(DiskUser user, Map<AttemptId, Long> holders, long unclaimedBytes) {
    long awaitedBytes =
        Math.min(
            sumBytes(holders) / 2,
            Math.max(user.getPeakBytes(), DiskMonitor.NEARLY_FULL_DISK_BYTES));
    return new Wait(holders, awaitedBytes, unclaimedBytes + awaitedBytes);
  }

  private static boolean isMinorUser(DiskUser user) {
    return user.getPeakOthersBytes() > Math.max(user.getPeakBytes(), DiskMonitor.FULL_DISK_BYTES);
  }

  private boolean areAwaitingMessages(Map<AttemptId, Long> holders, String run) {
    return !holders.isEmpty()
        && holders.keySet().stream()
            .map(users::get)
            .allMatch(
                holder ->
                    holder != null
                        && holder.attempt.getRun().equals(run)
                        && holder.isAwaitingMessage.getAsBoolean());
  }

  private Termination concludeDeadlock(
      AttemptId attempt, Map<AttemptId, Long> holders, Termination.Builder termination) {
    termination.setMessage(
        "the worker's disk is full: tasks of this run hold %d MiB of it while they wait for messages"
            .formatted(sumBytes(holders) >> 20));
    holders.keySet().forEach(holder -> getHistory(holder).startDelay = START_DELAY);
    int deadlockCount = deadlockCounts.merge(attempt.getRun(), 1, Integer::sum);
    trimOldest(deadlockCounts);
    return deadlockCount < MAX_DEADLOCK_COUNT
        ? termination.setBlockedByReceivers(true).build()
        : failAttempt(attempt, termination);
  }

  private Termination failAttempt(AttemptId attempt, Termination.Builder termination) {
    forgetShortages(attempt);
    return termination.setCause(Termination.Cause.SETUP_FAILED).setDiskFull(true).build();
  }

  private static String describeShortage(Map<AttemptId, Long> holders, long refusedBytes) {
    return "the worker's disk is full"
        + (refusedBytes > 0 ? ": %d MiB of inputs do not fit".formatted(refusedBytes >> 20) : "")
        + findLargest(holders)
            .map(largest -> ", and a task of run %s holds the most".formatted(largest.getRun()))
            .orElse("");
  }

  private Map<AttemptId, Long> measureUsers() {
    long minFileBytes = disk.getMinFileBytes();
    Map<AttemptId, Long> usage = new HashMap<>();
    users.values().forEach(user -> usage.put(user.attempt, user.measureBytes(minFileBytes)));
    long totalBytes = sumBytes(usage);
    Optional<AttemptId> largestUser = findLargest(usage);
    for (DiskUser user : users.values()) {
      long ownBytes = usage.getOrDefault(user.attempt, 0L);
      user.recordUsage(ownBytes, totalBytes - ownBytes, largestUser.orElse(user.attempt));
    }
    return usage;
  }

  private History getHistory(AttemptId attempt) {
    History history = histories.computeIfAbsent(new TaskId(attempt), _ -> new History());
    trimOldest(histories);
    return history;
  }

  private static void trimOldest(SequencedMap<?, ?> entries) {
    if (entries.size() > MAX_HISTORY_COUNT) {
      entries.pollFirstEntry();
    }
  }

  private static Optional<AttemptId> findLargest(Map<AttemptId, Long> usage) {
    return usage.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }

  private static long sumBytes(Map<AttemptId, Long> usage) {
    return usage.values().stream().mapToLong(Long::longValue).sum();
  }

  private static boolean isSameTask(AttemptId first, AttemptId second) {
    return new TaskId(first).equals(new TaskId(second));
  }
}
