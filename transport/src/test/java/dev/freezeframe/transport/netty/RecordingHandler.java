package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/** Queues the events of connections for a test to take. */
final class RecordingHandler implements FrameHandler {
  final BlockingQueue<FrameConnection> opened = new LinkedBlockingQueue<>();
  final BlockingQueue<Thread> threads = new LinkedBlockingQueue<>();
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<IOException> closed = new LinkedBlockingQueue<>();
  final Semaphore writable = new Semaphore(0);
  volatile Duration handshakeDelay = Duration.ZERO;

  @Override
  public Duration getHandshakeDelay() {
    return handshakeDelay;
  }

  @Override
  public void onOpen(FrameConnection connection) {
    threads.add(Thread.currentThread());
    opened.add(connection);
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] frame) {
    frames.add(frame);
  }

  @Override
  public void onWritable(FrameConnection connection) {
    writable.release();
  }

  @Override
  public void onClosed(FrameConnection connection, IOException cause) {
    closed.add(cause);
  }
}
