package dev.freezeframe.worker.watchdog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.DeadlineTimer;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.DescriptorKeeper;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.ShellScripts;
import dev.freezeframe.worker.linux.SpawnActions;
import dev.freezeframe.worker.linux.SpawnOperation;
import dev.freezeframe.worker.linux.WaitStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's side of {@code watchdog.sh}, with which it shares a timer, a table of the sandboxes
 * that may be executing, and a log of those that the script has killed.
 *
 * <p>The worker enters a sandbox in the table <em>before</em> it checks the deadline, and the
 * script reads the table <em>after</em> the deadline. However long the JVM stalls between its check
 * and the start or thaw, the script therefore sees that sandbox.
 *
 * <p>Only {@link #extendDeadline}, {@link #getKeeper} and {@link #close} may be called outside the
 * event loop.
 */
public final class Watchdog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Watchdog.class);
  private static final String SCRIPT = ShellScripts.loadScript(Watchdog.class, "watchdog.sh");
  private static final Duration RESTART_DELAY = Duration.ofMillis(100);

  /** Holds a tag and a separator, and divides the page size. */
  private static final int ROW_BYTES = 32;

  private static final byte[] EMPTY_ROW = "\n".repeat(ROW_BYTES).getBytes(UTF_8);

  /** Holds the script's descriptors, so that a restart needs only the one that the exit frees. */
  private final SpawnOperation spawnOperation;

  private final ProcessTags tags;
  private final EventLoop loop;
  private final DeadlineTimer timer = new DeadlineTimer();
  private final Descriptor armedTable = Descriptor.createMemoryFile("watchdog-armed", "");
  private final Descriptor killLog = Descriptor.createMemoryFile("watchdog-killed", "");
  private final Descriptor.Pipe livenessPipe = Descriptor.createPipe();
  private final Descriptor.Pipe expiryPipe = Descriptor.createPipe();
  private final DescriptorKeeper keeper = new DescriptorKeeper();
  private final ReadBuffer buffer = new ReadBuffer();
  private final Map<Long, Integer> rowByTag = new HashMap<>();
  private final BitSet usedRows = new BitSet();
  private final Set<Long> killedTags = new HashSet<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private long killLogOffset;
  private volatile long deadlineNanos = Long.MIN_VALUE;
  private volatile boolean closed;

  public Watchdog(ProcessSpawner spawner, ProcessTags tags, EventLoop loop) throws IOException {
    this.tags = tags;
    this.loop = loop;
    try (Descriptor nullDevice = Descriptor.openNullDevice()) {
      spawnOperation =
          new SpawnOperation(
              spawner,
              List.of(
                  livenessPipe.readEnd(),
                  nullDevice,
                  nullDevice,
                  timer.getDescriptor(),
                  armedTable,
                  killLog,
                  keeper.getSocket(),
                  expiryPipe.readEnd(),
                  expiryPipe.writeEnd()));
    }
    startScript();
  }

  /** Returns what keeps files open until the script has killed a dead worker's sandboxes. */
  public DescriptorKeeper getKeeper() {
    return keeper;
  }

  /** Moves the deadline to a value of {@link System#nanoTime}, with one system call. */
  public synchronized void extendDeadline(long newDeadlineNanos) throws IOException {
    if (!closed) {
      timer.setDeadline(newDeadlineNanos);
      deadlineNanos = newDeadlineNanos;
    }
  }

  /**
   * Returns whether the sandbox may execute. If so, it is killed at the deadline until disarmed.
   */
  public boolean tryArm(long tag) throws IOException {
    if (isExpired()) {
      return false;
    }
    if (rowByTag.containsKey(tag)) {
      return true;
    }
    int row = usedRows.nextClearBit(0);
    byte[] digits = Long.toString(tag).getBytes(UTF_8);
    armedTable.writeAt(
        (long) row * ROW_BYTES, ByteBuffer.wrap(EMPTY_ROW.clone()).put(digits).array());
    usedRows.set(row);
    rowByTag.put(tag, row);
    if (isExpired()) {
      disarmSandbox(tag);
      return false;
    }
    return true;
  }

  /** Returns whether the script is due to kill the sandbox within {@code delayNanos}. */
  public boolean isKillDueWithin(long tag, long delayNanos) {
    return System.nanoTime() + delayNanos >= deadlineNanos && rowByTag.containsKey(tag);
  }

  /** Exempts a sandbox that cannot execute before its thaw, or has exited. */
  public void disarmSandbox(long tag) throws IOException {
    Integer row = rowByTag.remove(tag);
    if (row != null) {
      usedRows.clear(row);
      armedTable.writeAt((long) row * ROW_BYTES, EMPTY_ROW);
    }
  }

  /** Returns whether the script has killed the sandbox, and clears that record. */
  public boolean takeKillRecord(long tag) throws IOException {
    String text = buffer.readText(killLog, killLogOffset);
    String completeLines = text.substring(0, text.lastIndexOf('\n') + 1);
    killLogOffset += completeLines.length();
    completeLines.lines().map(Long::valueOf).forEach(killedTags::add);
    return killedTags.remove(tag);
  }

  private boolean isExpired() {
    return System.nanoTime() >= deadlineNanos;
  }

  /** Waits for no sandbox's setup, since the script executes no file that the worker writes. */
  private void startScript() throws IOException {
    ChildProcess script =
        spawnOperation.startPrograms(_ -> {}, List.of(this::addScriptActions)).getFirst();
    loop.submitAction(() -> loop.watchExit(script, () -> handleScriptExit(script)));
    // The script waits for this line, so a failed start leaves no descendants to reap.
    livenessPipe.writeEnd().writeFully(new byte[] {'\n'});
  }

  private void addScriptActions(SpawnActions actions) throws IOException {
    actions.setTag(tags.getWatchdogTag());
    actions.createSession();
    actions.executeProgram(
        List.of("/bin/sh", "-c", SCRIPT, "freezeframe-watchdog", tags.getSandboxTagPattern()),
        List.of("PATH=" + ProcessSpawner.SEARCH_PATH));
  }

  private void handleScriptExit(ChildProcess script) throws IOException {
    script.killProcessGroup();
    WaitStatus status = script.reap();
    if (closed) {
      termination.complete(true);
    } else {
      LOGGER.warn("The watchdog exited with code {}; restarting it", status.getExitCode());
      loop.scheduleAction(RESTART_DELAY.toNanos(), this::restartScript);
    }
  }

  private synchronized void restartScript() throws IOException {
    if (closed) {
      termination.complete(true);
      return;
    }

    try {
      startScript();
    } catch (IOException e) {
      loop.scheduleAction(RESTART_DELAY.toNanos(), this::restartScript);
      throw e;
    }
  }

  /** Makes the script kill every sandbox, as if the worker had died, and waits for it. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      livenessPipe.close();
    }
    termination.join();
    spawnOperation.close();
    timer.close();
    armedTable.close();
    killLog.close();
    expiryPipe.close();
    keeper.close();
  }
}
