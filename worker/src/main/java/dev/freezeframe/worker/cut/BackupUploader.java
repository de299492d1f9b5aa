package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.worker.channel.log.LogFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies each recorded cut to a peer at once, and checks that a peer has it for as long as it is
 * current. Each run has its own {@link BackupRound}s, one at a time.
 */
final class BackupUploader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupUploader.class);

  /** How long an acknowledgement waits if no peer answers, and if one does. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(300);

  private static final Duration COPY_TIMEOUT = Duration.ofMillis(700);

  private static final Duration HEDGE_DELAY = Duration.ofMillis(80);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The backup of one recorded cut. */
  private static final class Backup {
    /** Completes when the acknowledgement waits no longer. */
    final CompletableFuture<Boolean> isCopied = new CompletableFuture<>();

    volatile boolean isAnswered;
    volatile boolean isNew = true;
  }

  private static final class RunProgress {
    volatile boolean hasRound;
    volatile long nextCheckNanos = System.nanoTime();
    volatile Optional<WorkerAddress> holder = Optional.empty();
    volatile boolean hasFailed;
  }

  private final RpcClient rpc;
  private final LogFiles logs;
  private final ControlThread timers;
  private final Map<LocalAttempt, Backup> backups = new ConcurrentHashMap<>();
  private final Semaphore wakeups = new Semaphore(0);

  /** Confined to the loop's thread. */
  private final Map<String, RunProgress> runs = new HashMap<>();

  /**
   * A platform thread, because the control thread wakes it. Waking a virtual thread can start a
   * carrier, and a freeze would then wait until that thread has had a CPU.
   */
  private final BackgroundLoop loop =
      new BackgroundLoop(Thread.ofPlatform().daemon().name("cut-backup"), this::startDueRounds);

  private volatile List<WorkerAddress> peers = List.of();

  BackupUploader(RpcClient rpc, LogFiles logs, ControlThread timers) {
    this.rpc = rpc;
    this.logs = logs;
    this.timers = timers;
    loop.start();
  }

  /**
   * Starts the backup of a newly recorded cut, without blocking. The result completes when a peer
   * has it, when none accepts it, or after a timeout that keeps a freeze within about a second.
   */
  CompletableFuture<Boolean> startBackup(LocalAttempt attempt) {
    Backup backup = new Backup();
    backups.put(attempt, backup);
    if (peers.isEmpty()) {
      backup.isCopied.complete(false);
      return backup.isCopied;
    }
    timers.schedule(COPY_TIMEOUT, () -> backup.isCopied.complete(false));
    timers.schedule(
        ANSWER_TIMEOUT,
        () -> {
          if (!backup.isAnswered) {
            backup.isCopied.complete(false);
          }
        });
    wakeups.release();
    return backup.isCopied;
  }

  /**
   * Stops checking the backup. The peer keeps it, since a lost attempt is still part of the cut.
   */
  void removeAttempt(LocalAttempt attempt) {
    backups.remove(attempt);
  }

  void setPeers(List<WorkerAddress> newPeers) {
    peers = newPeers.stream().limit(CutMethods.BACKUP_PEER_COUNT).toList();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void startDueRounds() throws InterruptedException {
    var _ = wakeups.tryAcquire(CHECK_INTERVAL.toMillis() / 4, TimeUnit.MILLISECONDS);
    wakeups.drainPermits();
    Map<String, Map<LocalAttempt, Backup>> backupsByRun = new HashMap<>();
    backups.forEach(
        (attempt, backup) ->
            backupsByRun
                .computeIfAbsent(attempt.getEndpoint().getAttempt().getRun(), _ -> new HashMap<>())
                .put(attempt, backup));
    runs.keySet().retainAll(backupsByRun.keySet());
    backupsByRun.forEach(
        (run, batch) -> {
          RunProgress progress = runs.computeIfAbsent(run, _ -> new RunProgress());
          if (progress.hasRound) {
            return;
          }
          boolean hasNew = batch.values().stream().anyMatch(backup -> backup.isNew);
          if (hasNew) {
            batch.values().removeIf(backup -> !backup.isNew);
          }
          if (hasNew || System.nanoTime() - progress.nextCheckNanos >= 0) {
            progress.hasRound = true;
            Thread.startVirtualThread(
                () -> runRound(run, progress, batch, hasNew ? HEDGE_DELAY : CHECK_INTERVAL));
          }
        });
  }

  private void runRound(
      String run, RunProgress progress, Map<LocalAttempt, Backup> batch, Duration hedgeDelay) {
    try {
      BackupRound round = new BackupRound(rpc, logs);
      boolean hasCut = false;
      for (Map.Entry<LocalAttempt, Backup> entry : batch.entrySet()) {
        entry.getValue().isNew = false;
        if (round.addAttempt(entry.getKey())) {
          hasCut = true;
        } else {
          backups.remove(entry.getKey(), entry.getValue());
        }
      }
      List<WorkerAddress> candidates = new ArrayList<>(peers);
      if (hasCut && !candidates.isEmpty()) {
        candidates.sort(Comparator.comparing(peer -> !progress.holder.equals(Optional.of(peer))));
        progress.holder =
            round.copyToAnyPeer(
                candidates,
                hedgeDelay,
                () -> batch.values().forEach(backup -> backup.isAnswered = true));
        reportOutcome(run, progress, round);
      }
      batch.values().forEach(backup -> backup.isCopied.complete(progress.holder.isPresent()));
    } catch (InterruptedException _) {
      // The worker is stopping.
    } finally {
      progress.nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
      progress.hasRound = false;
      wakeups.release();
    }
  }

  private static void reportOutcome(String run, RunProgress progress, BackupRound round) {
    if (progress.holder.isEmpty() && !progress.hasFailed) {
      LOGGER
          .atWarn()
          .addKeyValue("run", run)
          .addKeyValue("cause", round.getLastFailure())
          .log("cannot update a cut backup, retrying");
    }
    progress.hasFailed = progress.holder.isEmpty();
  }
}
