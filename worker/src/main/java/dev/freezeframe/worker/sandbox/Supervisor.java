package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.watchdog.Watchdog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The event loop on which all sandboxes of a worker are managed, and what they share on it. */
final class Supervisor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration ORPHAN_REAP_INTERVAL = Duration.ofMillis(200);
  private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration MIN_STALL = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private final ProcessSpawner spawner;
  private final ProcessTags tags;
  private final boolean namespaces;
  private final EventLoop loop = new EventLoop("sandbox-supervisor", /* favored= */ true);
  private final ReadBuffer buffer = new ReadBuffer();
  private final StopDetector stopDetector = new StopDetector();
  private final Watchdog watchdog;
  private final Set<LinuxSandbox> sandboxes = new HashSet<>();
  private final Set<LinuxSandbox> sandboxesAwaitingFeed = new HashSet<>();
  private final UntaggedOrphans untaggedOrphans;
  private final CompletableFuture<Boolean> shutdown = new CompletableFuture<>();
  private boolean reapScheduled;
  private boolean stallCheckScheduled;
  private volatile long stallCheckNanos;
  private boolean closing;

  Supervisor(ProcessSpawner spawner, ProcessTags tags, boolean namespaces) throws IOException {
    this.spawner = spawner;
    this.tags = tags;
    this.namespaces = namespaces;
    watchdog = new Watchdog(spawner, tags, loop);
    untaggedOrphans =
        new UntaggedOrphans(
            loop,
            this::listUntaggedOrphans,
            pids -> sandboxes.forEach(sandbox -> sandbox.getStops().recordStoppedOrphans(pids)));
  }

  EventLoop getLoop() {
    return loop;
  }

  ProcessSpawner getSpawner() {
    return spawner;
  }

  ProcessTags getTags() {
    return tags;
  }

  Watchdog getWatchdog() {
    return watchdog;
  }

  ReadBuffer getBuffer() {
    return buffer;
  }

  UntaggedOrphans getUntaggedOrphans() {
    return untaggedOrphans;
  }

  /** Thread-safe. */
  List<Integer> listUntaggedOrphans() throws IOException {
    return namespaces
        ? List.of()
        : new SubreaperScope(this, tag -> !ProcessTags.isWellFormed(tag))
            .listOrphans(new ReadBuffer());
  }

  /** Moves the watchdog's deadline. Thread-safe. */
  void feedWatchdog(long deadlineNanos) throws IOException {
    watchdog.extendDeadline(deadlineNanos);
    loop.submitAction(
        () -> {
          sandboxesAwaitingFeed.forEach(
              sandbox -> loop.submitAction(sandbox.getStops()::executeIfPermitted));
          sandboxesAwaitingFeed.clear();
        });
  }

  void retryAfterFeed(LinuxSandbox sandbox) {
    sandboxesAwaitingFeed.add(sandbox);
  }

  void addSandbox(LinuxSandbox sandbox) throws IOException {
    if (sandboxes.isEmpty()) {
      stopDetector.wasStoppedSinceLastCall();
    }
    sandboxes.add(sandbox);
    sandbox.getLifecycle().watchSetup();
    scheduleOrphanReaping();
    scheduleStallCheck();
    if (closing) {
      sandbox.kill();
    }
  }

  void removeSandbox(LinuxSandbox sandbox) throws IOException {
    sandboxes.remove(sandbox);
    sandboxesAwaitingFeed.remove(sandbox);
    untaggedOrphans.releaseOrphans(sandbox);
    cleanUpIfIdle();
  }

  private void cleanUpIfIdle() throws IOException {
    if (!namespaces && sandboxes.isEmpty()) {
      // Whichever sandbox owned an untagged orphan has now exited.
      new SubreaperScope(this, tag -> sandboxes.isEmpty() && !ProcessTags.isWellFormed(tag))
          .killRemainingProcesses(this::finishShutdownIfIdle);
    } else {
      finishShutdownIfIdle();
    }
  }

  /**
   * A task waits for a stopped worker in its log writes, its calls and its trapped system calls. A
   * worker that is only slow is part of a slow machine, which disturbs no task.
   */
  void detectStall() throws IOException {
    long nowNanos = System.nanoTime();
    Duration gap = Duration.ofNanos(nowNanos - stallCheckNanos);
    // A freeze calls this for every task, which may not cost a procfs read each.
    if (gap.compareTo(STALL_CHECK_INTERVAL) < 0) {
      return;
    }
    if (stopDetector.wasStoppedSinceLastCall() && isStall(gap)) {
      sandboxes.forEach(sandbox -> sandbox.recordStall(gap));
    }
    stallCheckNanos = nowNanos;
  }

  /** Returns whether there is a stall that {@link #detectStall} has yet to record. Thread-safe. */
  boolean isStalled() {
    return isStall(Duration.ofNanos(System.nanoTime() - stallCheckNanos));
  }

  private static boolean isStall(Duration gap) {
    return gap.minus(STALL_CHECK_INTERVAL).compareTo(MIN_STALL) > 0;
  }

  private void scheduleStallCheck() {
    if (stallCheckScheduled || sandboxes.isEmpty()) {
      return;
    }
    stallCheckScheduled = true;
    stallCheckNanos = System.nanoTime();
    loop.scheduleAction(
        STALL_CHECK_INTERVAL.toNanos(),
        () -> {
          stallCheckScheduled = false;
          detectStall();
          scheduleStallCheck();
        });
  }

  /** The worker gets no event when it inherits an orphan, so it polls while that can happen. */
  private void scheduleOrphanReaping() {
    if (namespaces || reapScheduled || sandboxes.isEmpty()) {
      return;
    }
    reapScheduled = true;
    loop.scheduleAction(
        ORPHAN_REAP_INTERVAL.toNanos(),
        () -> {
          reapScheduled = false;
          scheduleOrphanReaping();
          spawner.listOrphans(buffer);
        });
  }

  private void finishShutdownIfIdle() {
    if (closing && sandboxes.isEmpty()) {
      untaggedOrphans.close();
      shutdown.complete(true);
    }
  }

  @Override
  public void close() {
    loop.submitAction(
        () -> {
          closing = true;
          sandboxes.forEach(LinuxSandbox::kill);
          cleanUpIfIdle();
        });
    if (!shutdown.completeOnTimeout(false, SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join()) {
      LOGGER.warn("Task processes still exist {} s after SIGKILL", SHUTDOWN_TIMEOUT.toSeconds());
    }
    watchdog.close();
    loop.close();
    stopDetector.close();
  }
}
