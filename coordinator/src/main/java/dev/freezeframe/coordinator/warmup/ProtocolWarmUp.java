package dev.freezeframe.coordinator.warmup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.control.CoordinatorPorts;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RelayTarget;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.WorkflowPlanner;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a private {@link Coordinator} through debug cycles and failovers, in memory. A follower
 * never executes the leader's code, so it would otherwise handle a failover in the interpreter.
 */
public final class ProtocolWarmUp implements CoordinatorPorts {
  /** The log events of this thread describe synthetic runs and workers. */
  public static final String THREAD_NAME = "protocol-warm-up";

  private static final Logger LOGGER = LoggerFactory.getLogger(ProtocolWarmUp.class);
  private static final int TASKS_PER_WORKER = 15;
  private static final int PAUSES_PER_ROUND = 4;
  private static final int RELAY_GROUP_SIZE = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Longer timers repeat or end a wait, and never fire here. */
  private static final Duration MAX_TIMER_DELAY = Duration.ofMillis(100);

  private final ManualControlThread thread = new ManualControlThread(MAX_TIMER_DELAY);
  private final Map<WorkerId, ScriptedWorker> workers = new HashMap<>();
  private final Coordinator coordinator =
      new Coordinator(
          new CoordinatorSettings(TIMEOUT, RELAY_GROUP_SIZE, RELAY_GROUP_SIZE), thread, this);
  private long term;

  ProtocolWarmUp(int workerCount) {
    for (int index = 0; index < workerCount; index++) {
      WorkerDescriptor registration = createRegistration(index);
      WorkerId worker = WorkerId.of(registration.getIncarnation());
      List<Incarnation> holders =
          List.of(
              registration.getIncarnation(),
              createRegistration((index + 1) % workerCount).getIncarnation());
      workers.put(
          worker,
          new ScriptedWorker(
              registration,
              new ScriptedPlan.WorkerScript(holders),
              frame -> deliverFrame(worker, frame)));
      coordinator.onWorkerConnected(worker);
    }
  }

  /** Runs {@code roundCount} runs on {@code workerCount} workers, on a thread of its own. */
  public static void start(int workerCount, int roundCount) {
    Thread.ofPlatform()
        .name(THREAD_NAME)
        .daemon()
        .uncaughtExceptionHandler((_, cause) -> LOGGER.warn("the protocol warm-up failed", cause))
        .start(() -> new ProtocolWarmUp(workerCount).runRounds(roundCount));
  }

  /** Throws {@link IllegalStateException} if a command does not take effect. */
  void runRounds(int roundCount) {
    CoordinatorService service = coordinator.getService();
    startNextTerm();
    for (int round = 0; round < roundCount; round++) {
      String run = getResult(service.submitRun(createPlan(), RunCreated.getDefaultInstance()));
      for (int pause = 0; pause < PAUSES_PER_ROUND; pause++) {
        executeCommand(run, EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance()));
        if (pause == 0) {
          startNextTerm();
          executeCommand(
              run, EpochCommand.newBuilder().setRestart(RestartCommand.getDefaultInstance()));
        }
        executeCommand(
            run, EpochCommand.newBuilder().setResume(ResumeCommand.getDefaultInstance()));
      }
      LogRecord.Builder record = LogRecord.newBuilder().setRun(run);
      getResult(
          service.commitRecord(record.setRunCancelled(RunCancelled.getDefaultInstance()).build()));
      getResult(
          service.commitRecord(record.setRunDeleted(RunDeleted.getDefaultInstance()).build()));
    }
  }

  private static WorkerDescriptor createRegistration(int index) {
    String name = "worker-" + index;
    return WorkerDescriptor.newBuilder()
        .setIncarnation(Incarnation.newBuilder().setWorker(name).setNonce(1))
        .setAddress(
            WorkerAddress.newBuilder().setWorker(name).setMachine(name).setHost(name).setPort(1))
        .setSlots(1)
        .build();
  }

  private WorkflowPlan createPlan() {
    return WorkflowPlanner.planWorkflow(
        reparseMessage(
            ScriptedPlan.createPlan(workers.size() * TASKS_PER_WORKER), WorkflowPlan.parser()));
  }

  private void startNextTerm() {
    coordinator.onLeadershipStarted(++term);
    thread.runUntilIdle();
  }

  private void executeCommand(String run, EpochCommand.Builder command) {
    getResult(coordinator.getService().executeCommand(run, command.build(), TIMEOUT));
  }

  private <T> T getResult(CompletableFuture<T> future) {
    thread.runUntilIdle();
    return future.resultNow();
  }

  private void deliverFrame(WorkerId worker, WorkerFrame.Builder frame) {
    WorkerFrame parsed = reparseMessage(frame.build(), WorkerFrame.parser());
    thread.execute(() -> coordinator.onWorkerFrame(worker, parsed));
  }

  private static <T extends MessageLite> T reparseMessage(T message, Parser<T> parser) {
    try {
      return parser.parseFrom(message.toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void sendToWorker(WorkerId worker, CoordinatorFrame frame) {
    // Serialization is part of the code to compile.
    var _ = frame.toByteArray();
    for (RelayTarget target : frame.getRelayed().getTargetsList()) {
      requireNonNull(workers.get(new WorkerId(target.getWorker())))
          .answerRelayed(frame.getRelayed().getDirective());
    }
    requireNonNull(workers.get(worker)).answerFrame(frame);
  }

  @Override
  public void proposeBatch(RecordBatch batch) {
    thread.execute(() -> coordinator.onCommitted(reparseMessage(batch, RecordBatch.parser())));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    thread.execute(() -> onResult.accept(true));
  }

  @Override
  public void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached) {
    throw new IllegalStateException("a scripted result has no observations to revalidate");
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }
}
