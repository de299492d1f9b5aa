package dev.freezeframe.simulator;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * One start of a node, with a drifting clock and a control thread. Each action takes some time, so
 * other events fall between two queued actions.
 */
final class SimulatedProcess implements ControlThread {
  private static final int MAX_DRIFT_PERCENT = 5;
  private static final int MAX_ACTION_NANOS = 100_000;

  private final EventQueue events;
  private final String nodeId;
  private final long clockOriginNanos;
  private final double clockRate;
  private final Queue<Runnable> actions = new ArrayDeque<>();
  private final Queue<Runnable> urgentActions = new ArrayDeque<>();
  private boolean alive = true;
  private long stallEndNanos;
  private long outageStartNanos;

  SimulatedProcess(EventQueue events, String nodeId) {
    this.events = events;
    this.nodeId = nodeId;
    clockOriginNanos = events.drawLong();
    clockRate = 1 + events.drawInt(-MAX_DRIFT_PERCENT, MAX_DRIFT_PERCENT) / 100.0;
  }

  String getNodeId() {
    return nodeId;
  }

  @Override
  public long getNanoTime() {
    return clockOriginNanos + (long) (events.getNanoTime() * clockRate);
  }

  @Override
  public void execute(Runnable action) {
    addAction(actions, action);
  }

  @Override
  public void executeUrgently(Runnable action) {
    addAction(urgentActions, action);
  }

  private void addAction(Queue<Runnable> queue, Runnable action) {
    if (alive) {
      queue.add(action);
      if (countActions() == 1) {
        scheduleNextAction();
      }
    }
  }

  private int countActions() {
    return actions.size() + urgentActions.size();
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    scheduleOutside(delay, () -> execute(action));
  }

  /** Runs {@code action} after {@code delay} on this clock, even if the process is stalled. */
  void scheduleOutside(Duration delay, Runnable action) {
    events.schedule(Duration.ofNanos((long) (delay.toNanos() / clockRate) + 2), action);
  }

  /** Runs no action for {@code duration}, as under SIGSTOP. The clock continues. */
  void stall(Duration duration) {
    events.writeTrace(nodeId, "stalls for", duration);
    beginOutage();
    stallEndNanos = Math.max(stallEndNanos, events.getNanoTime() + duration.toNanos());
  }

  void kill() {
    events.writeTrace(nodeId, "crashes", "");
    beginOutage();
    alive = false;
  }

  private void beginOutage() {
    if (isResponsive()) {
      outageStartNanos = events.getNanoTime();
    }
  }

  OptionalLong findOutageStartNanos() {
    return isResponsive() ? OptionalLong.empty() : OptionalLong.of(outageStartNanos);
  }

  boolean isAlive() {
    return alive;
  }

  boolean isResponsive() {
    return alive && events.getNanoTime() >= stallEndNanos;
  }

  private void scheduleNextAction() {
    long delayNanos =
        Math.max(stallEndNanos - events.getNanoTime(), events.drawInt(1, MAX_ACTION_NANOS));
    events.schedule(Duration.ofNanos(delayNanos), this::runNextAction);
  }

  private void runNextAction() {
    if (isResponsive()) {
      Queue<Runnable> queue = urgentActions.isEmpty() ? actions : urgentActions;
      queue.element().run();
      queue.remove();
    }
    if (alive && countActions() > 0) {
      scheduleNextAction();
    }
  }
}
