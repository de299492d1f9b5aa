package dev.freezeframe.coordinator.node;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.raft.ReplicatedStateMachine;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Parses log entries and snapshots on Raft's apply thread and passes them to the control thread.
 */
final class CoordinatorStateMachine implements ReplicatedStateMachine {
  /** Bounds the parsed entries in memory while a long log is replayed. */
  private static final int MAX_QUEUED_BATCHES = 256;

  private final Coordinator coordinator;
  private final ControlThread thread;
  private final Consumer<List<CoordinatorEndpoint>> membershipListener;

  private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BATCHES);
  private final AtomicReference<CountDownLatch> nextTermStart =
      new AtomicReference<>(new CountDownLatch(1));
  private volatile long lastLeadingTerm;

  /** The term in which the apply thread leads, or 0. The control thread follows it with a delay. */
  private volatile long raftLeadingTerm;

  private volatile boolean hasAppliedLog;

  CoordinatorStateMachine(
      Coordinator coordinator,
      ControlThread thread,
      Consumer<List<CoordinatorEndpoint>> membershipListener) {
    this.coordinator = coordinator;
    this.thread = thread;
    this.membershipListener = membershipListener;
  }

  /** Returns the last term in which the control thread began to lead. */
  long getLastLeadingTerm() {
    return lastLeadingTerm;
  }

  /** Returns whether the control thread leads, and so has applied the entries of earlier terms. */
  boolean isLeading() {
    long term = raftLeadingTerm;
    return term != 0 && term == lastLeadingTerm;
  }

  boolean hasAppliedLog() {
    return hasAppliedLog;
  }

  /** Returns a latch that opens when the control thread next begins to lead. */
  CountDownLatch getNextTermStart() {
    return requireNonNull(nextTermStart.get());
  }

  @Override
  public void applyEntry(long index, ByteBuffer entry) throws IOException {
    RecordBatch batch = RecordBatch.parseFrom(entry);
    queueCapacity.acquireUninterruptibly();
    thread.execute(
        () -> {
          coordinator.onCommitted(batch);
          hasAppliedLog = true;
          queueCapacity.release();
        });
  }

  @Override
  public void onLeadershipStarted(long term) {
    raftLeadingTerm = term;
    thread.execute(
        () -> {
          lastLeadingTerm = term;
          coordinator.onLeadershipStarted(term);
          requireNonNull(nextTermStart.getAndSet(new CountDownLatch(1))).countDown();
        });
  }

  @Override
  public void onLeadershipStopped() {
    raftLeadingTerm = 0;
    thread.execute(coordinator::onLeadershipStopped);
  }

  @Override
  public void onMembersChanged(List<CoordinatorEndpoint> members) {
    membershipListener.accept(members);
  }

  @Override
  public CompletableFuture<SnapshotContent> captureSnapshot() {
    var captured = new CompletableFuture<StateSnapshot>();
    thread.execute(() -> captured.complete(coordinator.takeSnapshot()));
    return captured.thenApply(snapshot -> output -> SnapshotCodec.writeSnapshot(snapshot, output));
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    StateSnapshot snapshot = SnapshotCodec.readSnapshot(input);
    thread.execute(() -> coordinator.restoreSnapshot(snapshot));
  }

  @Override
  public void onFailure(Throwable cause) {
    // An exception on the control thread halts the process, so that another replica takes over.
    thread.execute(
        () -> {
          throw new IllegalStateException(cause.getMessage(), cause);
        });
  }
}
