package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A leader without followers or a network, whose log commits at once. Its clock does not advance.
 */
final class SingleReplica implements CoordinatorPorts {
  private final ManualControlThread thread = new ManualControlThread();
  private final Coordinator coordinator;
  private final Queue<Runnable> backgroundComputations = new ArrayDeque<>();

  SingleReplica(CoordinatorSettings settings) {
    coordinator = new Coordinator(settings, thread, this);
    coordinator.onLeadershipStarted(1);
  }

  Coordinator getCoordinator() {
    return coordinator;
  }

  /** Returns the computations that wait for the test to run them, once the leader is idle. */
  Queue<Runnable> getBackgroundComputations() {
    thread.runDueActions();
    return backgroundComputations;
  }

  void advanceTime(Duration duration) {
    thread.advanceTime(duration);
  }

  <T> T getResult(CompletableFuture<T> future) {
    thread.runDueActions();
    assertThat(future).isDone();
    return future.join();
  }

  @Override
  public void proposeBatch(RecordBatch batch) {
    thread.execute(() -> coordinator.onCommitted(batch));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    thread.execute(() -> onResult.accept(true));
  }

  @Override
  public void sendToWorker(WorkerId worker, CoordinatorFrame frame) {}

  @Override
  public void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached) {
    throw new IllegalStateException("a scripted result has no observations to revalidate");
  }

  @Override
  public void executeInBackground(Runnable computation) {
    backgroundComputations.add(computation);
  }

  @Override
  public long getWallTimeMs() {
    return Duration.ofNanos(thread.getNanoTime()).toMillis();
  }
}
