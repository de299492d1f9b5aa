package dev.freezeframe.worker.cut;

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
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies each recorded cut to a peer at once, and checks that a peer has it for as long as it is
 * current. Each run has at most one {@link BackupRound} of either kind in progress, so that a slow
 * check delays no freeze.
 */
final class BackupUploader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupUploader.class);

  private static final Duration HEDGE_DELAY = Duration.ofMillis(80);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** A slow peer or a long queue must not keep a freeze from taking about a second. */
  private static final Duration MAX_WAIT = Duration.ofMillis(700);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The backup of one recorded cut. */
  private static final class Backup {
    /** Completes when a peer has it, or waiting cannot help. */
    final CompletableFuture<Boolean> isCopied = new CompletableFuture<>();

    /** When the next round that includes this backup is due. */
    volatile long dueNanos = System.nanoTime();
  }

  private static final class RunProgress {
    final AtomicBoolean hasCopyRound = new AtomicBoolean();
    final AtomicBoolean hasCheckRound = new AtomicBoolean();
    volatile Optional<WorkerAddress> holder = Optional.empty();
    volatile boolean hasFailed;
  }

  private final RpcClient rpc;
  private final LogFiles logs;
  private final long ownerNonce;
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

  /** Unknown until the leader has announced them. */
  private volatile Optional<List<WorkerAddress>> peers = Optional.empty();

  BackupUploader(RpcClient rpc, LogFiles logs, long ownerNonce) {
    this.ownerNonce = ownerNonce;
    this.rpc = rpc;
    this.logs = logs;
    loop.start();
  }

  /**
   * Starts the backup of a newly recorded cut, without blocking. The result completes when a peer
   * has it, when there is no peer or none can store it, or after {@link #MAX_WAIT}.
   */
  CompletableFuture<Boolean> startBackup(LocalAttempt attempt) {
    Backup backup = new Backup();
    if (peers.filter(List::isEmpty).isPresent()) {
      backup.isCopied.complete(false);
    }
    backups.put(attempt, backup);
    wakeups.release();
    return backup
        .isCopied
        .copy()
        .completeOnTimeout(false, MAX_WAIT.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Stops checking the backup. The peer keeps it, since a lost attempt is still part of the cut.
   */
  void removeAttempt(LocalAttempt attempt) {
    backups.remove(attempt);
  }

  void setPeers(List<WorkerAddress> newPeers) {
    peers = Optional.of(newPeers.stream().limit(CutMethods.BACKUP_PEER_COUNT).toList());
    wakeups.release();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void startDueRounds() throws InterruptedException {
    var _ = wakeups.tryAcquire(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    wakeups.drainPermits();
    if (peers.isEmpty()) {
      return;
    }
    List<WorkerAddress> knownPeers = peers.get();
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
          Map<LocalAttempt, Backup> pending = new HashMap<>(batch);
          pending.values().removeIf(backup -> backup.isCopied.isDone());
          batch.keySet().removeAll(pending.keySet());
          startRoundIfDue(
              pending,
              progress.hasCopyRound,
              () -> runRound(run, progress, pending, knownPeers, HEDGE_DELAY));
          startRoundIfDue(
              batch,
              progress.hasCheckRound,
              () -> runRound(run, progress, batch, knownPeers, CHECK_INTERVAL));
        });
  }

  private void startRoundIfDue(
      Map<LocalAttempt, Backup> batch, AtomicBoolean hasRound, Runnable round) {
    long nowNanos = System.nanoTime();
    if (!hasRound.get()
        && batch.values().stream().anyMatch(backup -> nowNanos - backup.dueNanos >= 0)) {
      hasRound.set(true);
      Thread.startVirtualThread(
          () -> {
            round.run();
            hasRound.set(false);
            wakeups.release();
          });
    }
  }

  private void runRound(
      String run,
      RunProgress progress,
      Map<LocalAttempt, Backup> batch,
      List<WorkerAddress> knownPeers,
      Duration hedgeDelay) {
    BackupRound round = new BackupRound(rpc, logs, ownerNonce);
    List<Backup> current = new ArrayList<>();
    batch.forEach(
        (attempt, backup) -> {
          if (round.addAttempt(attempt)) {
            current.add(backup);
          } else {
            backups.remove(attempt, backup);
          }
        });
    Optional<WorkerAddress> holder = Optional.empty();
    if (!current.isEmpty() && !knownPeers.isEmpty()) {
      Optional<WorkerAddress> lastHolder = progress.holder;
      List<WorkerAddress> candidates = new ArrayList<>(knownPeers);
      candidates.sort(Comparator.comparing(peer -> !lastHolder.equals(Optional.of(peer))));
      try {
        holder = round.copyToAnyPeer(candidates, hedgeDelay);
      } catch (InterruptedException _) {
        // The worker is stopping.
        return;
      }
      if (holder.isPresent() || round.areCutsCurrent()) {
        progress.holder = holder;
        reportOutcome(run, progress, round);
      }
    }
    boolean isSettled = holder.isPresent() || round.isCopyImpossible();
    for (Backup backup : current) {
      Duration delay = isSettled || backup.isCopied.isDone() ? CHECK_INTERVAL : RETRY_DELAY;
      backup.dueNanos = System.nanoTime() + delay.toNanos();
      if (isSettled) {
        backup.isCopied.complete(holder.isPresent());
      }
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
