package dev.freezeframe.transport.netty;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;

/** Creates executors, and submits tasks that may race with the shutdown of the transport. */
public final class EventLoops {
  private EventLoops() {}

  /**
   * Returns a single daemon thread without I/O. Unlike the JDK's scheduled executor, it keeps tasks
   * without a delay out of its heap of timers.
   */
  public static ScheduledExecutorService createExecutor(String threadName) {
    return new DefaultEventExecutor(Thread.ofPlatform().name(threadName).daemon().factory());
  }

  /** Drops the task after a shutdown, which has closed every channel of the event loop. */
  static void executeUnlessShutDown(EventLoop eventLoop, Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      if (!eventLoop.isShuttingDown()) {
        throw e;
      }
    }
  }
}
