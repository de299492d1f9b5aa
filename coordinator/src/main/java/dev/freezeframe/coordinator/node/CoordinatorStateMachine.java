package dev.freezeframe.coordinator.node;

import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.raft.ReplicatedStateMachine;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RunSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Parses log entries and snapshots on Raft's apply thread and passes them to the control thread.
 */
final class CoordinatorStateMachine implements ReplicatedStateMachine {
  /** Bounds the parsed entries in memory while a long log is replayed. */
  private static final int MAX_QUEUED_BATCHES = 256;

  private final Coordinator coordinator;
  private final ControlThread thread;
  private final Runnable membershipListener;
  private final CompletableFuture<Throwable> failure;
  private final Queue<CompletableFuture<Void>> queuedBatches = new ArrayDeque<>();
  private long lastLeadingTerm;

  CoordinatorStateMachine(
      Coordinator coordinator,
      ControlThread thread,
      Runnable membershipListener,
      CompletableFuture<Throwable> failure) {
    this.coordinator = coordinator;
    this.thread = thread;
    this.membershipListener = membershipListener;
    this.failure = failure;
  }

  /** Returns, on the control thread, the last term in which that thread began to lead. */
  long getLastLeadingTerm() {
    return lastLeadingTerm;
  }

  @Override
  public void applyEntry(long index, ByteBuffer entry) throws IOException {
    RecordBatch batch = RecordBatch.parseFrom(entry);
    if (queuedBatches.size() == MAX_QUEUED_BATCHES) {
      CompletableFuture.anyOf(queuedBatches.remove(), failure).join();
    }
    var applied = new CompletableFuture<Void>();
    queuedBatches.add(applied);
    thread.execute(
        () -> {
          coordinator.onCommitted(batch);
          applied.complete(null);
        });
  }

  @Override
  public void onLeadershipStarted(long term) {
    thread.execute(
        () -> {
          lastLeadingTerm = term;
          coordinator.onLeadershipStarted(term);
        });
  }

  @Override
  public void onLeadershipStopped() {
    thread.execute(coordinator::onLeadershipStopped);
  }

  @Override
  public void onMembersChanged() {
    membershipListener.run();
  }

  @Override
  public CompletableFuture<SnapshotContent> captureSnapshot() {
    var captured = new CompletableFuture<StateSnapshot>();
    thread.execute(() -> captured.complete(coordinator.takeSnapshot()));
    // A failed control thread runs nothing, and resultNow then fails the snapshot.
    return CompletableFuture.anyOf(captured, failure)
        .thenApply(_ -> output -> writeSnapshot(captured.resultNow(), output));
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    ClusterSnapshot cluster = ClusterSnapshot.parseDelimitedFrom(input);
    StateSnapshot.checkFormatVersion(cluster.getFormatVersion());
    List<Supplier<RunSnapshot>> runs = new ArrayList<>();
    RunSnapshot.Builder builder = RunSnapshot.newBuilder();
    while (builder.clear().mergeDelimitedFrom(input)) {
      RunSnapshot run = builder.build();
      runs.add(() -> run);
    }
    thread.execute(() -> coordinator.restoreSnapshot(new StateSnapshot(cluster, runs)));
  }

  @Override
  public void onFailure(Throwable cause) {
    failure.complete(cause);
  }

  /** Writes one message per run, so that no message approaches protobuf's limit of 2 GiB. */
  private static void writeSnapshot(StateSnapshot snapshot, OutputStream output)
      throws IOException {
    snapshot.cluster().writeDelimitedTo(output);
    for (Supplier<RunSnapshot> run : snapshot.runs()) {
      run.get().writeDelimitedTo(output);
    }
  }
}
