package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.TrafficClass;
import io.netty.channel.Channel;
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

  /** Other replicas, and workers that are joining, make calls without having a session. */
  private static final int EXTRA_DATA_CONNECTION_COUNT = 64;

  private final int maxWorkerCount;
  private final Semaphore controlPermits;
  private final Semaphore dataPermits;
  private final Semaphore refusalPermits = new Semaphore(MAX_REFUSAL_COUNT);

  private final AtomicInteger connectionCount = new AtomicInteger();

  ConnectionAdmission(int maxWorkerCount) {
    this.maxWorkerCount = maxWorkerCount;
    controlPermits = new Semaphore(maxWorkerCount);
    dataPermits =
        new Semaphore(
            Math.clamp((long) maxWorkerCount + EXTRA_DATA_CONNECTION_COUNT, 0, Integer.MAX_VALUE));
  }

  /** The channel counts until it is closed. */
  Decision admitChannel(Channel channel, TrafficClass trafficClass) {
    boolean isAdmitted =
        switch (trafficClass) {
          case CONSENSUS -> true;
          case CONTROL -> tryAcquire(controlPermits, channel);
          case DATA -> tryAcquire(dataPermits, channel);
        };
    if (isAdmitted) {
      return Decision.ADMIT;
    }
    return tryAcquire(refusalPermits, channel) ? Decision.REFUSE : Decision.CLOSE;
  }

  /** Returns the number of accepted connections, other than those of Raft. */
  int getConnectionCount() {
    return connectionCount.get();
  }

  String describeRefusal() {
    return "the replica is at its capacity of %d workers; raise its RLIMIT_NOFILE"
        .formatted(maxWorkerCount);
  }

  private boolean tryAcquire(Semaphore permits, Channel channel) {
    boolean isAcquired = permits.tryAcquire();
    if (isAcquired) {
      connectionCount.incrementAndGet();
      channel
          .closeFuture()
          .addListener(
              _ -> {
                connectionCount.decrementAndGet();
                permits.release();
              });
    }
    return isAcquired;
  }
}
