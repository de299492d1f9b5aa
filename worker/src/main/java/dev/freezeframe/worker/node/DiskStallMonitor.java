package dev.freezeframe.worker.node;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.transport.BackgroundLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the worker's file system blocks writes. The probe sets a modification time, which
 * needs no space and waits for no data, so a disk that is merely full or busy passes it.
 */
final class DiskStallMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskStallMonitor.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final ControlThread thread;

  /** A platform thread, because a blocked call would hold the carrier of a virtual one. */
  private final BackgroundLoop loop =
      new BackgroundLoop(Thread.ofPlatform().daemon().name("disk-probe"), this::probeDisk);

  private Consumer<Boolean> listener = _ -> {};

  /** Confined to {@link #thread}. */
  private boolean isStalled;

  DiskStallMonitor(Path directory, ControlThread thread) {
    this.directory = directory;
    this.thread = thread;
  }

  /**
   * Calls {@code stallListener} on the control thread when a stall is detected and when it ends.
   */
  void start(Consumer<Boolean> stallListener) {
    listener = stallListener;
    loop.start();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void probeDisk() throws InterruptedException {
    Thread.sleep(PROBE_INTERVAL);
    AtomicBoolean isPending = new AtomicBoolean(true);
    thread.execute(
        () ->
            thread.schedule(
                STALL_TIMEOUT,
                () -> {
                  if (isPending.get()) {
                    setStalled(true);
                  }
                }));
    try {
      Files.setLastModifiedTime(directory, FileTime.from(Instant.now()));
    } catch (IOException _) {
      // An error is no stall: the attempts that get one end by themselves.
    }
    isPending.set(false);
    thread.execute(() -> setStalled(false));
  }

  private void setStalled(boolean stalled) {
    if (stalled != isStalled) {
      isStalled = stalled;
      listener.accept(stalled);
      LOGGER
          .atWarn()
          .addKeyValue("directory", directory)
          .log(stalled ? "the disk is stalled, giving up the lease" : "the disk answers again");
    }
  }
}
