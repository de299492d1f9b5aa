package dev.freezeframe.worker.node;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.transport.BackgroundLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that the worker's file system blocks writes or syncs. */
final class DiskStallMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskStallMonitor.class);

  private enum Probe {
    /**
     * Sets a modification time, which needs no space and waits for no data, so a disk that is
     * merely full or busy passes it.
     */
    WRITE(Duration.ofSeconds(5), Duration.ofSeconds(30)),
    /**
     * Syncs that time. This can wait for the data of other files, so it has the timeout of the
     * kernel's own detector of hung tasks.
     */
    SYNC(Duration.ofSeconds(10), Duration.ofMinutes(2));

    final Duration interval;
    final Duration timeout;

    Probe(Duration interval, Duration timeout) {
      this.interval = interval;
      this.timeout = timeout;
    }
  }

  private final Path directory;
  private final ControlThread thread;

  /** Platform threads, because a blocked call would hold the carrier of a virtual one. */
  private final List<BackgroundLoop> loops =
      Stream.of(Probe.values())
          .map(
              probe ->
                  new BackgroundLoop(
                      Thread.ofPlatform().daemon().name("disk-probe"), () -> probeDisk(probe)))
          .toList();

  /** Confined to {@link #thread}. */
  private final Set<Probe> stalledProbes = EnumSet.noneOf(Probe.class);

  private Consumer<Boolean> listener = _ -> {};

  DiskStallMonitor(Path directory, ControlThread thread) {
    this.directory = directory;
    this.thread = thread;
  }

  /**
   * Calls {@code stallListener} on the control thread when a stall is detected and when it ends.
   */
  void start(Consumer<Boolean> stallListener) {
    listener = stallListener;
    loops.forEach(BackgroundLoop::start);
  }

  @Override
  public void close() {
    loops.forEach(BackgroundLoop::close);
  }

  private void probeDisk(Probe probe) throws InterruptedException {
    Thread.sleep(probe.interval);
    AtomicBoolean isPending = new AtomicBoolean(true);
    thread.execute(
        () ->
            thread.schedule(
                probe.timeout,
                () -> {
                  if (isPending.get()) {
                    setStalled(probe, true);
                  }
                }));
    try {
      switch (probe) {
        case WRITE -> Files.setLastModifiedTime(directory, FileTime.from(Instant.now()));
        case SYNC -> LocalFiles.syncFile(directory);
      }
    } catch (IOException _) {
      // An error is no stall: the attempts that get one end by themselves.
    }
    isPending.set(false);
    thread.execute(() -> setStalled(probe, false));
  }

  private void setStalled(Probe probe, boolean isProbeStalled) {
    boolean wasStalled = !stalledProbes.isEmpty();
    if (isProbeStalled) {
      stalledProbes.add(probe);
    } else {
      stalledProbes.remove(probe);
    }
    boolean isStalled = !stalledProbes.isEmpty();
    if (isStalled != wasStalled) {
      listener.accept(isStalled);
      LOGGER
          .atWarn()
          .addKeyValue("directory", directory)
          .log(isStalled ? "the disk is stalled, giving up the lease" : "the disk answers again");
    }
  }
}
