package dev.freezeframe.coordinator.node;

import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.control.CoordinatorPorts;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.raft.RaftReplica;
import dev.freezeframe.coordinator.raft.ReplicaOptions;
import dev.freezeframe.coordinator.storage.StorageService;
import dev.freezeframe.coordinator.warmup.ProtocolWarmUp;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerContacts;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.ControlServices;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.netty.EventLoops;
import dev.freezeframe.transport.rpc.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * Runs a {@link Coordinator} between Raft and the workers' connections. Its control thread is not
 * an event loop, so a long action delays neither Raft's heartbeats nor TLS.
 */
final class ReplicatedCoordinator implements Closeable {
  /** Enough to load every class. */
  private static final int START_UP_WARM_UP_WORKER_COUNT = 4;

  /** Compiling the leader's code takes seconds of CPU time, which only a large cluster repays. */
  private static final int FULL_WARM_UP_WORKER_COUNT = 64;

  private static final int FULL_WARM_UP_ROUND_COUNT = 40;

  private final ScheduledExecutorService executor =
      EventLoops.createExecutor("coordinator-control");
  private final ControlThread thread = new HaltingControlThread(executor);
  private final ScheduledExecutorService proposalExecutor =
      EventLoops.createExecutor("coordinator-proposals");

  /** Serializes log entries for the control thread, and proposes them in order. */
  private final Executor proposalThread = new HaltingControlThread(proposalExecutor);

  private final WorkerConnections workers;
  private final Revalidator revalidator;
  private final Coordinator coordinator;
  private final CoordinatorStateMachine stateMachine;
  private final RaftReplica replica;
  private boolean fullWarmUpStarted;

  ReplicatedCoordinator(ReplicaOptions options, CoordinatorSettings settings, Transport transport)
      throws IOException {
    coordinator = new Coordinator(settings, thread, new Ports());
    workers = new WorkerConnections(thread, this::onWorkerCountGrown, coordinator::onFrameBacklog);
    revalidator = StorageService.createRevalidator(transport, coordinator.getService());
    stateMachine = new CoordinatorStateMachine(coordinator, thread, workers::announceCoordinators);
    replica = RaftReplica.open(options, transport, stateMachine);
    workers.announceCoordinators(replica.getMembers());
    transport.registerService(
        ControlServices.COORDINATOR, () -> workers.createHandler(coordinator));
    replica.start();
    ProtocolWarmUp.start(START_UP_WARM_UP_WORKER_COUNT, /* roundCount= */ 1);
  }

  CoordinatorService getService() {
    return coordinator.getService();
  }

  RaftReplica getReplica() {
    return replica;
  }

  WorkerContacts getWorkerContacts(Duration window) {
    return workers.getContacts(window);
  }

  boolean isLeading() {
    return stateMachine.isLeading();
  }

  boolean hasAppliedLog() {
    return stateMachine.hasAppliedLog();
  }

  CountDownLatch getNextTermStart() {
    return stateMachine.getNextTermStart();
  }

  @Override
  public void close() throws IOException {
    replica.close();
    proposalExecutor.execute(proposalExecutor::shutdownNow);
    // Queued behind the end of leadership, which fails the requests that are still waiting.
    executor.execute(executor::shutdownNow);
  }

  private void onWorkerCountGrown(int workerCount) {
    if (workerCount >= FULL_WARM_UP_WORKER_COUNT && !fullWarmUpStarted) {
      fullWarmUpStarted = true;
      ProtocolWarmUp.start(FULL_WARM_UP_WORKER_COUNT, FULL_WARM_UP_ROUND_COUNT);
    }
  }

  private final class Ports implements CoordinatorPorts {
    @Override
    public void proposeBatch(RecordBatch batch) {
      proposalThread.execute(() -> replica.proposeEntry(batch.getTerm(), batch.toByteArray()));
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> onResult) {
      var _ =
          replica
              .confirmLeadership(stateMachine.getLastLeadingTerm())
              .thenAccept(confirmed -> thread.execute(() -> onResult.accept(confirmed)));
    }

    @Override
    public void sendToWorker(WorkerId worker, CoordinatorFrame frame) {
      workers.sendFrame(worker, frame);
    }

    @Override
    public void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached) {
      revalidator.reachVerdicts(request, onReached);
    }

    @Override
    public void executeInBackground(Runnable computation) {
      Thread.ofPlatform()
          .name("coordinator-fork")
          .daemon()
          .uncaughtExceptionHandler(HaltingControlThread::haltNode)
          .start(computation);
    }

    @Override
    public long getWallTimeMs() {
      return System.currentTimeMillis();
    }
  }
}
