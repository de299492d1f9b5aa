package dev.freezeframe.task;

import java.util.concurrent.ThreadLocalRandom;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Gives each concurrent call its own connection, so one thread can send while another receives. */
final class ConnectionPool {
  private final Path socketPath;
  private final Safepoints safepoints;
  private final Queue<WorkerConnection> idleConnections = new ConcurrentLinkedQueue<>();
  private final Set<WorkerConnection> openConnections = ConcurrentHashMap.newKeySet();
  private final long groupId = ThreadLocalRandom.current().nextLong();
  private volatile boolean closed;

  /** Connects at once, because a pause waits for a cooperative task only after it connects. */
  ConnectionPool(Path socketPath, Safepoints safepoints) {
    this.socketPath = socketPath;
    this.safepoints = safepoints;
    WorkerConnection first = openConnection();
    // That of a cooperative group carries no call, so the group outlives interrupted calls.
    if (safepoints == Safepoints.PREEMPTIVE) {
      idleConnections.add(first);
    }
  }

  ByteBuffer call(ByteBuffer request) {
    if (closed) {
      throw new TaskException("the task is closed");
    }
    WorkerConnection idle = idleConnections.poll();
    WorkerConnection connection = idle == null ? openConnection() : idle;
    try {
      return connection.call(request);
    } finally {
      if (connection.isOpen()) {
        idleConnections.add(connection);
      } else {
        openConnections.remove(connection);
      }
    }
  }

  void close() {
    closed = true;
    openConnections.forEach(WorkerConnection::closeAfterCall);
  }

  private WorkerConnection openConnection() {
    WorkerConnection connection = new WorkerConnection(socketPath, Frames.encodeConnect(safepoints, groupId));
    openConnections.add(connection);
    if (closed) {
      connection.close();
    }
    return connection;
  }
}
