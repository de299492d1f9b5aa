package dev.freezeframe.transport.netty;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;

/** Submits tasks that may race with the shutdown of the transport. */
final class EventLoops {
  private EventLoops() {}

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
