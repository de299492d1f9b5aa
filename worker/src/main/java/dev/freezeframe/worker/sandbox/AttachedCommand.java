package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.linux.WaitStatus;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A command that runs in a task's sandbox without being part of the task. Its methods block in
 * system calls, so long waits belong on a platform thread.
 */
public final class AttachedCommand implements Closeable {
  private final SandboxSetup.Result processes;
  private final ProcessTags tags;
  private final long tag;
  private final List<WaitStatus> statuses = new CopyOnWriteArrayList<>();
  private volatile boolean closed;
  private boolean isChildless;

  AttachedCommand(SandboxSetup.Result processes, ProcessTags tags, long tag) {
    this.processes = processes;
    this.tags = tags;
    this.tag = tag;
  }

  /** Waits for the command, kills it after {@code timeout}, and kills whatever it left behind. */
  public WaitStatus waitForExit(Duration timeout) throws IOException {
    processes.main().getDescriptor().waitUntilReadable(timeout);
    close();
    return statuses.getFirst();
  }

  /**
   * Declares that the command starts no process. Its end then needs no search of the machine's
   * processes, which takes 20 ms with 2,000 live tasks.
   */
  public void declareChildless() {
    isChildless = true;
  }

  /**
   * Makes {@link #waitForExit} return. Other threads may call only this, {@link #terminate}, {@link
   * #tryKillDescendants}, {@link #mayHaveBeenKilled} and {@link #isClosed}.
   */
  public void kill() {
    processes.listProcesses().forEach(ChildProcess::kill);
  }

  /** Asks the command to exit. */
  public void terminate() {
    processes.main().terminate();
  }

  /** Returns false if the command has been closed, after which its PID can be reused. */
  public synchronized boolean tryKillDescendants() {
    if (!closed) {
      var table = new ProcessTable();
      table.listTrees(table.listChildren(getPid())).forEach(Signal.KILL::sendToPid);
    }
    return !closed;
  }

  /** Returns whether the command has ended, and is not known to have exited by itself. */
  public boolean mayHaveBeenKilled() {
    return statuses.isEmpty()
        ? ThreadStatus.readStatus(new ProcessTable(), getPid(), getPid()).hasExited()
        : statuses.getFirst().isSignaled();
  }

  int getPid() {
    return processes.main().getPid();
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
    }
    kill();
    for (ChildProcess process : processes.listProcesses()) {
      statuses.add(process.reap());
    }
    processes.parent().close();
    if (processes.init().isEmpty() && !isChildless) {
      ProcessTags.killProcesses(otherTag -> otherTag == tag);
    }
    tags.releaseTag(tag);
  }
}
