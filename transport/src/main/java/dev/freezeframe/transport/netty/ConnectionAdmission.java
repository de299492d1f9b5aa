package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.DescriptorBudget;
import dev.freezeframe.transport.TrafficClass;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds a node's accepted connections of each traffic class. Those of Raft are always admitted.
 * Thread-safe.
 */
final class ConnectionAdmission {
  enum Decision {
    ADMIT,
    /** The handshake tells the peer why it is refused. */
    REFUSE,
    /** Too many refusals are in progress. */
    CLOSE
  }

  private static final int MAX_REFUSAL_COUNT = 32;

  private final int maxWorkerCount;
  private final Semaphore controlPermits;

  /** Shared by both classes, so that as many workers can join at once as can have a session. */
  private final Semaphore connectionPermits;

  private final Semaphore refusalPermits = new Semaphore(MAX_REFUSAL_COUNT);

  private final AtomicInteger connectionCount = new AtomicInteger();

  ConnectionAdmission(int maxWorkerCount) {
    this.maxWorkerCount = maxWorkerCount;
    controlPermits = new Semaphore(maxWorkerCount);
    connectionPermits =
        new Semaphore(
            Math.clamp(
                (long) maxWorkerCount + DescriptorBudget.INBOUND_CALL_CONNECTION_COUNT,
                0,
                Integer.MAX_VALUE));
  }

  /** The channel counts until it is closed. */
  Decision admitChannel(Channel channel, TrafficClass trafficClass) {
    boolean isAdmitted =
        switch (trafficClass) {
          case CONSENSUS -> true;
          case CONTROL -> tryAcquire(channel, controlPermits, connectionPermits);
          case DATA -> tryAcquire(channel, connectionPermits);
        };
    if (isAdmitted) {
      return Decision.ADMIT;
    }
    return tryAcquire(channel, refusalPermits) ? Decision.REFUSE : Decision.CLOSE;
  }

  /** Returns the number of accepted connections, other than those of Raft. */
  int getConnectionCount() {
    return connectionCount.get();
  }

  String describeRefusal() {
    return "the replica is at its capacity of %d workers; raise its RLIMIT_NOFILE"
        .formatted(maxWorkerCount);
  }

  /** Takes a permit from each of {@code semaphores}, or from none. */
  private boolean tryAcquire(Channel channel, Semaphore... semaphores) {
    List<Semaphore> acquired = new ArrayList<>();
    for (Semaphore semaphore : semaphores) {
      if (!semaphore.tryAcquire()) {
        acquired.forEach(Semaphore::release);
        return false;
      }
      acquired.add(semaphore);
    }
    connectionCount.incrementAndGet();
    channel
        .closeFuture()
        .addListener(
            _ -> {
              connectionCount.decrementAndGet();
              acquired.forEach(Semaphore::release);
            });
    return true;
  }
}
