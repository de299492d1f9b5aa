package dev.freezeframe.faults.load;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Interval;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;

/**
 * Records outages on a cluster whose faults the driver does not apply: a machine has one while the
 * cluster lists a worker on it as unreachable, fenced or with a new pid, or does not answer.
 */
public final class OutageMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A worker can be lost and return unnoticed between two answers that are this far apart. */
  private static final long MAX_POLL_GAP_MS = 10_000;

  /** The poll interval, and 1 s for each of two replies, which wait that long for a replica. */
  private static final long MAX_HEALTHY_POLL_GAP_MS = 3000;

  private final Driver driver;
  private final Thread thread;
  private final Map<String, NodeInfo> previousWorkers = new HashMap<>();
  private volatile boolean closed;

  public OutageMonitor(Driver driver) {
    this.driver = driver;
    this.thread = Thread.ofPlatform().daemon().start(this::pollNodes);
  }

  private void pollNodes() {
    long previousStartMs = ClockAnchor.readMonotonicMs();
    while (!closed) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      long startMs = ClockAnchor.readMonotonicMs();
      recordOutages(driver.listNodes(), Interval.since(previousStartMs));
      previousStartMs = startMs;
    }
  }

  private void recordOutages(List<NodeInfo> nodes, Interval time) {
    if (time.measureLengthMs() > MAX_HEALTHY_POLL_GAP_MS) {
      driver.getLog().appendEvent(new CoordinatorOutage(time));
    }
    Set<String> machines = new TreeSet<>();
    for (NodeInfo node : nodes) {
      if (node.role() == NodeInfo.Role.WORKER) {
        NodeInfo previous = Objects.requireNonNullElse(previousWorkers.put(node.id(), node), node);
        if (!isReachable(node)
            || !isReachable(previous)
            || !Objects.equals(previous.pid(), node.pid())
            || time.measureLengthMs() > MAX_POLL_GAP_MS) {
          machines.add(node.machine());
        }
      }
    }
    machines.forEach(machine -> driver.getLog().appendEvent(new Outage(machine, time)));
  }

  public static boolean isReachable(NodeInfo node) {
    return node.state() == NodeInfo.State.READY || node.state() == NodeInfo.State.DRAINING;
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    thread.join();
  }
}
