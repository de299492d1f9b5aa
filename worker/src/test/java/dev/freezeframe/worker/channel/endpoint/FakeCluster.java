package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/** Hubs on virtual time, whose frames and disk operations wait until the test runs them. */
final class FakeCluster implements ControlThread {
  private record Timer(long dueNanos, long order, Runnable action) {}

  final List<Runnable> frames = new ArrayList<>();
  final FakeLogStorage storage = new FakeLogStorage();
  final Set<WorkerAddress> unreachableWorkers = new HashSet<>();
  long transferredBytes;

  private final Map<WorkerAddress, ChannelHub> hubs = new LinkedHashMap<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
  private long nowNanos;
  private long timerCount;

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable action) {
    schedule(Duration.ZERO, action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    timers.add(new Timer(nowNanos + delay.toNanos(), timerCount++, action));
  }

  static WorkerAddress getAddress(int workerIndex) {
    return WorkerAddress.newBuilder().setWorker("worker-" + workerIndex).build();
  }

  ChannelHub getHub(WorkerAddress worker) {
    return hubs.computeIfAbsent(
        worker,
        _ -> {
          ChannelHub hub = new ChannelHub(this, new FakeNetwork(worker), storage);
          hub.extendLease(Duration.ofDays(1).toNanos());
          return hub;
        });
  }

  boolean isIdle() {
    return frames.isEmpty() && storage.operations.isEmpty() && timers.isEmpty();
  }

  /** Runs frames and disk operations until there are none. Time does not advance. */
  void runPendingEvents() {
    while (!frames.isEmpty() || !storage.operations.isEmpty()) {
      (frames.isEmpty() ? storage.operations : frames).removeFirst().run();
    }
  }

  /** Runs the timers that fall due, and leaves the frames that they send pending. */
  void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      nowNanos = timers.element().dueNanos();
      timers.remove().action().run();
    }
    nowNanos = endNanos;
  }

  void reconnectWorkers() {
    hubs.values().forEach(hub -> hubs.keySet().forEach(hub::handleConnected));
  }

  private final class FakeNetwork implements PeerNetwork, PeerNetwork.PullOrigin {
    private final WorkerAddress self;

    FakeNetwork(WorkerAddress self) {
      this.self = self;
    }

    @Override
    public void sendPull(WorkerAddress worker, ChannelPull pull) {
      if (!unreachableWorkers.contains(worker)) {
        frames.add(() -> getHub(worker).handlePull(this, pull));
      }
    }

    @Override
    public void releaseWorker(WorkerAddress worker) {}

    @Override
    public void sendData(ChannelData data) {
      transferredBytes += data.getRecords().size();
      frames.add(() -> getHub(self).handleData(data));
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }
}
