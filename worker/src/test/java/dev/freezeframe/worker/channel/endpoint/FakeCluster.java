package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Hubs on virtual time, whose frames and disk operations wait until the test runs them. */
final class FakeCluster {

  final ManualControlThread thread = new ManualControlThread();
  final List<Runnable> frames = new ArrayList<>();
  final FakeLogStorage storage = new FakeLogStorage();
  final Set<WorkerAddress> unreachableWorkers = new HashSet<>();
  long transferredBytes;

  /** Whether bytes arrive from each reachable worker all the time, so that no probe is needed. */
  boolean hasBackgroundTraffic = true;

  private final Map<WorkerAddress, ChannelHub> hubs = new LinkedHashMap<>();

  static WorkerAddress getAddress(int workerIndex) {
    return WorkerAddress.newBuilder().setWorker("worker-" + workerIndex).build();
  }

  ChannelHub getHub(WorkerAddress worker) {
    return hubs.computeIfAbsent(
        worker,
        _ -> {
          ChannelHub hub = new ChannelHub(thread, new FakeNetwork(worker), storage);
          hub.extendLease(Duration.ofDays(1).toNanos());
          return hub;
        });
  }

  WorkerContext createContext() {
    return new WorkerContext(thread, new FakeNetwork(getAddress(0)), storage);
  }

  boolean isIdle() {
    return frames.isEmpty() && storage.operations.isEmpty() && thread.isIdle();
  }

  /** Runs frames and disk operations until there are none. Time does not advance. */
  void runPendingEvents() {
    while (!frames.isEmpty() || !storage.operations.isEmpty()) {
      (frames.isEmpty() ? storage.operations : frames).removeFirst().run();
    }
  }

  /** Runs the timers that fall due, and leaves the frames that they send pending. */
  void advanceTime(Duration duration) {
    thread.advanceTime(duration);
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
    public OptionalLong findLastReadNanos(WorkerAddress worker) {
      return hasBackgroundTraffic && !unreachableWorkers.contains(worker)
          ? OptionalLong.of(thread.getNanoTime())
          : OptionalLong.empty();
    }

    @Override
    public void releaseWorker(WorkerAddress worker) {}

    @Override
    public void sendData(ChannelData data) {
      transferredBytes += data.getRecords().size();
      frames.add(() -> getHub(self).handleData(data));
    }
  }
}
