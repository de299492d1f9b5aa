package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ReadBuffer;
import java.io.IOException;
import java.util.List;

/** Finds and kills the processes of one sandbox that have lost their parent. */
interface ProcessScope extends AutoCloseable {
  /** Lists the sandbox's orphans, without their descendants. Thread-safe. */
  List<Integer> listOrphans(ReadBuffer buffer) throws IOException;

  /**
   * Kills at least {@code main}. If the sandbox is {@code stopped}, this orphans no live process
   * group, because the kernel would continue that.
   */
  void killProcesses(ChildProcess main, boolean stopped);

  /**
   * Kills what remains once the main process is reaped, and runs {@code listener} when it is gone.
   */
  void killRemainingProcesses(EventLoop.Action listener) throws IOException;

  @Override
  void close();
}
