package dev.freezeframe.worker.channel.socket;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.DescriptorTable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lends listening sockets to attempts. Most tasks never connect, and renaming a socket's file costs
 * less than creating one. Thread-safe.
 */
public final class SocketPool {
  private static final int MAX_IDLE_COUNT = 64;

  /** What a task could have changed about the file, or by which it could reach it later. */
  private static final String COMPARED_ATTRIBUTES = "unix:ino,mode,uid,nlink";

  /**
   * A registered socket.
   *
   * @param idleFile where its file is while no attempt has it
   * @param attributes those of the new file
   */
  record Listener(
      ServerSocketChannel server,
      SelectionKey key,
      Path idleFile,
      Map<String, Object> attributes) {}

  private final SocketLoop loop;
  private final Path idleDirectory;
  private final ConnectionBudget connectionBudget =
      new ConnectionBudget(DescriptorTable.getDescriptorLimit());
  private final AtomicLong createdCount = new AtomicLong();
  private final Queue<Listener> idleListeners = new ArrayBlockingQueue<>(MAX_IDLE_COUNT);

  /** {@code idleDirectory} must be empty. */
  public SocketPool(SocketLoop loop, Path idleDirectory) {
    this.loop = loop;
    this.idleDirectory = idleDirectory;
  }

  ConnectionBudget getConnectionBudget() {
    return connectionBudget;
  }

  SocketLoop getLoop() {
    return loop;
  }

  /** Returns a socket that listens on {@code file}. */
  Listener acquireListener(Path file) throws IOException {
    Listener idle = idleListeners.poll();
    if (idle != null) {
      try {
        Files.move(idle.idleFile(), file, ATOMIC_MOVE);
        return idle;
      } catch (IOException _) {
        closeListener(idle);
      }
    }
    return createListener(file);
  }

  /**
   * Takes back a socket that listens on {@code file}, and closes it unless it is as new. Its
   * attempt must have stopped accepting connections.
   */
  void releaseListener(Listener listener, Path file) {
    try {
      Files.move(file, listener.idleFile(), ATOMIC_MOVE);
      if (isUnused(listener) && idleListeners.offer(listener)) {
        return;
      }
      LocalFiles.deleteRecursively(listener.idleFile());
    } catch (IOException _) {
      // The task may have deleted the file.
    }
    closeListener(listener);
  }

  private void closeListener(Listener listener) {
    loop.execute(() -> SocketLoop.closeSocket(listener.server()));
  }

  private static boolean isUnused(Listener listener) throws IOException {
    if (!readAttributes(listener.idleFile()).equals(listener.attributes())) {
      return false;
    }
    try (SocketChannel pending = listener.server().accept()) {
      return pending == null;
    }
  }

  private Listener createListener(Path file) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    // A socket address holds 108 bytes, so the directory is named through a descriptor.
    try (Descriptor directory =
        Descriptor.openFile(file.resolveSibling(""), Descriptor.Access.READ)) {
      server.bind(
          UnixDomainSocketAddress.of(directory.getProcPath().resolve(file.getFileName())),
          TaskLimits.MAX_CONNECTION_COUNT);
      return new Listener(
          server,
          loop.registerSocket(server),
          idleDirectory.resolve(Long.toString(createdCount.incrementAndGet())),
          readAttributes(file));
    } catch (IOException e) {
      server.close();
      throw new IOException("cannot listen on " + file + ": " + e.getMessage(), e);
    }
  }

  private static Map<String, Object> readAttributes(Path file) throws IOException {
    return Files.readAttributes(file, COMPARED_ATTRIBUTES, NOFOLLOW_LINKS);
  }
}
