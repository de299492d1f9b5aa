package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One attempt's sandbox on one worker incarnation. Every operation takes a random time. */
final class SimulatedAttempt implements TaskExecution {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /** The first third of a save stores the outputs locally. */
  private static final int SAVE_TIME_PER_STORE_TIME = 3;

  final AttemptId id;
  final Endpoint endpoint;
  final SimulatedWorker worker;
  final AttemptHistory history = new AttemptHistory();
  final SimulatedTask task;
  final TimeoutChecker timeouts;
  boolean isReplicationBlocked;
  int heldCallCount;

  private final Simulation simulation;

  private final Listener listener;
  private final Map<Integer, ByteString> sealedLogs = new HashMap<>();
  private EndpointState finalState = EndpointState.getDefaultInstance();
  private final long creationNanos;
  private long thawCount;
  private boolean commandStarted;
  private boolean destroyed;

  SimulatedAttempt(
      Simulation simulation, SimulatedWorker worker, Endpoint endpoint, Listener listener) {
    this.simulation = simulation;
    this.worker = worker;
    this.endpoint = endpoint;
    this.listener = listener;
    id = endpoint.getAttempt();
    task = new SimulatedTask(simulation, worker.getProcess(), this);
    timeouts = new TimeoutChecker(simulation, this);
    creationNanos = simulation.events.getNanoTime();
  }

  @Override
  public void prepareLaunch(Runnable onPrepared) {
    afterTransfer(countRemoteInputBytes(), () -> readInputs(onPrepared));
  }

  private long countRemoteInputBytes() {
    RunSnapshot run = simulation.state.getRun(id.getRun());
    Incarnation self = worker.getRegistration().getIncarnation();
    return run.getPlan().getTasks(id.getTask()).getDependenciesList().stream()
        .filter(
            producer -> {
              AttemptState attempt = run.getTasks(producer).getCurrent();
              return attempt.hasResult()
                  && !attempt.getResult().getSaved().getHoldersList().contains(self);
            })
        .mapToLong(producer -> simulation.outputBytes.getOrDefault(producer, 0L))
        .sum();
  }

  private void readInputs(Runnable onPrepared) {
    retryUntilDone(
        () -> {
          if (!simulation.state.isCurrentOrDuplicate(id)
              || TaskStates.isSuspended(simulation.state.getTask(id))
              || simulation.fetchBlockedTasks.contains(id.getTask())
              || simulation.log.getLeader().isEmpty()) {
            return false;
          }
          TaskGraph graph = simulation.state.getGraph(id.getRun());
          TaskPlan plan = graph.getTask(id.getTask());
          List<AttemptId> producers =
              plan.getDependenciesList().stream()
                  .filter(producer -> readsOutputs(graph, producer))
                  .map(producer -> simulation.state.getCurrentAttempt(id.getRun(), producer))
                  .filter(
                      producer ->
                          !simulation.state.getTask(producer).getCurrent().getResult().getSkipped())
                  .toList();
          if (producers.stream().anyMatch(producer -> !canFetchOutputs(producer))) {
            return false;
          }
          if (!simulation.sources.readSources(this, worker.getProcess())) {
            return false;
          }
          history.consumedAttempts.addAll(producers);
          history.earlierWriters.addAll(
              simulation.state.getGraph(id.getRun()).getTask(id.getTask()).getEarlierWritersList());
          simulation.files.readFiles(this);
          scheduleIo(
              () -> {
                endpoint.openChannels(
                    getNames(Arrays.stream(graph.getSenders(id.getTask())).boxed()),
                    getNames(plan.getReceiversList().stream()));
                onPrepared.run();
              });
          return true;
        });
  }

  @Override
  public void launchCommand(Runnable onLaunched) {
    scheduleIo(
        () -> {
          task.loadProgram(simulation.state.getWorkload(id.getRun()).scripts().apply(id));
          onLaunched.run();
        });
  }

  @Override
  public void stopProcesses(Runnable onStopped) {
    long expectedThawCount = thawCount;
    scheduleIo(
        () -> {
          if (thawCount == expectedThawCount && task.stop()) {
            onStopped.run();
          }
        });
  }

  @Override
  public void thawProcesses() {
    if (!commandStarted) {
      commandStarted = true;
      listener.onCommandStarted();
    }
    thawCount++;
    task.resume();
    worker.checkWatchdog();
    simulation.checker.checkProcesses(id.getRun());
  }

  @Override
  public void setCallHeld(boolean held) {
    if (held) {
      heldCallCount++;
      task.onCallHeld();
    }
  }

  /** Continues the task as a SIGCONT from outside the worker does. */
  void continueExternally() {
    history.continuedExternally = true;
    task.resume();
    scheduleIo(listener::onContinuedExternally);
  }

  @Override
  public void killProcesses() {
    scheduleIo(() -> terminate(Termination.Cause.SIGNAL));
  }

  void terminate(Termination.Cause cause) {
    if (task.kill()) {
      simulation.events.writeTrace(this, "terminates with", cause);
      history.succeeded = cause == Termination.Cause.SUCCESS;
      history.isLost = cause == Termination.Cause.LOST;
      scheduleIo(
          () -> {
            sealLogs();
            listener.onTerminated(Termination.newBuilder().setCause(cause).build());
          });
    }
  }

  @Override
  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
    if (termination.getCause() != Termination.Cause.SUCCESS) {
      replicateResult(termination, onSaved);
      return;
    }
    long sizeBytes = simulation.outputBytes.getOrDefault(id.getTask(), 0L);
    afterTransfer(
        sizeBytes / SAVE_TIME_PER_STORE_TIME,
        () -> {
          history.hasLocalOutputs = true;
          listener.onOutputsStored(listOutputs());
        });
    afterTransfer(sizeBytes, () -> replicateResult(termination, onSaved));
  }

  private void replicateResult(Termination termination, Consumer<AttemptResult> onSaved) {
    retryUntilDone(
        () -> {
          Optional<SimulatedWorker> peer = worker.findReachablePeer();
          if ((peer.isEmpty() || isReplicationBlocked)
              && termination.getCause() == Termination.Cause.SUCCESS) {
            return false;
          }
          AttemptResult.Builder result =
              AttemptResult.newBuilder().setTermination(termination).setEndpoint(finalState);
          result
              .getSavedBuilder()
              .getBundleBuilder()
              .setId(toString())
              .addAllEntries(listOutputs());
          if (termination.getCause() == Termination.Cause.SUCCESS) {
            simulation.files.describeSuccess(this, result);
          }
          for (SimulatedWorker holder : Stream.concat(Stream.of(worker), peer.stream()).toList()) {
            if (!simulation.disks.writeBundle(id, sealedLogs, holder)) {
              return false;
            }
            result.getSavedBuilder().addHolders(holder.getRegistration().getIncarnation());
          }
          scheduleIo(() -> onSaved.accept(result.build()));
          return true;
        });
  }

  @Override
  public void destroySandbox(Runnable onReaped) {
    destroyed = true;
    worker
        .getProcess()
        .schedule(
            simulation.drawIoDelay(),
            () -> {
              simulation.events.writeTrace(this, "is reaped", "");
              task.kill();
              worker.getHub().destroyEndpoint(endpoint);
              onReaped.run();
            });
  }

  /** Returns since when {@code sender} has existed and been cut off from this attempt. */
  OptionalLong findOutageStartNanos(SimulatedAttempt sender) {
    return simulation
        .network
        .findOutageStartNanos(worker.getProcess(), sender.worker.getProcess())
        .stream()
        .map(startNanos -> Math.max(startNanos, sender.creationNanos))
        .findAny();
  }

  boolean isDuplicate() {
    return TaskStates.isDuplicate(simulation.state.getTask(id), id.getNumber());
  }

  private boolean canConnectTo(SimulatedAttempt other) {
    return simulation.network.canConnect(worker.getProcess(), other.worker.getProcess());
  }

  @Override
  public String toString() {
    return Identifiers.toBundleId(id);
  }

  /** In a workflow with {@link FileProgram}s, a dependency without an input only orders tasks. */
  private boolean readsOutputs(TaskGraph graph, int producer) {
    return FileProgram.findProgram(graph.getTask(id.getTask())).isEmpty()
        || graph.hasSharedWorkspace()
        || graph.getInputPaths(id.getTask(), producer).findAny().isPresent();
  }

  /** Outputs that are not saved yet can be read only from the incarnation that wrote them. */
  private boolean canFetchOutputs(AttemptId producer) {
    if (simulation.state.getTask(producer).getPhase() != TaskState.Phase.ASSIGNED) {
      return simulation.disks.fetchBundle(producer, worker.getProcess()).isPresent();
    }
    return canConnectTo(simulation.checker.findAttempt(producer).orElseThrow());
  }

  private List<FileEntry> listOutputs() {
    TaskPlan plan = simulation.state.getGraph(id.getRun()).getTask(id.getTask());
    if (FileProgram.findProgram(plan).isPresent()) {
      return history.writtenFiles.entrySet().stream()
          .map(file -> SimulatedFiles.createEntry(file.getKey(), file.getValue()))
          .toList();
    }
    Digest.Builder digest =
        Digest.newBuilder()
            .setSizeBytes(
                simulation.outputBytes.getOrDefault(
                    id.getTask(), plan.getOutputsCount() * Workload.DECLARED_OUTPUT_BYTES));
    return List.of(FileEntry.newBuilder().setPath("output").setFile(digest).build());
  }

  private void sealLogs() {
    Endpoint.FinalState sealed = endpoint.sealLogs();
    worker.getLogStorage().writeChunks(id, sealed.unspilledChunks(), _ -> {});
    EndpointState.Builder state = sealed.state().toBuilder();
    for (OutboundState.Builder channel : state.getOutboundBuilderList()) {
      ByteString log = worker.getLogStorage().getLog(id, channel.getReceiver());
      sealedLogs.put(channel.getReceiver(), log);
      channel.getLogBuilder().setSizeBytes((long) LogFormat.FILE_HEADER.size() + log.size());
    }
    finalState = state.build();
  }

  private void afterTransfer(long sizeBytes, Runnable completion) {
    if (sizeBytes == 0) {
      completion.run();
    } else {
      scheduleUnlessDestroyed(worker.getTransferDuration(sizeBytes), completion);
    }
  }

  private void scheduleIo(Runnable completion) {
    scheduleUnlessDestroyed(simulation.drawIoDelay(), completion);
  }

  private void scheduleUnlessDestroyed(Duration delay, Runnable completion) {
    worker
        .getProcess()
        .schedule(
            delay,
            () -> {
              if (!destroyed) {
                completion.run();
              }
            });
  }

  private void retryUntilDone(BooleanSupplier operation) {
    scheduleIo(
        () -> {
          if (!operation.getAsBoolean()) {
            worker.getProcess().schedule(RETRY_INTERVAL, () -> retryUntilDone(operation));
          }
        });
  }

  private static Map<Integer, String> getNames(Stream<Integer> tasks) {
    return tasks.collect(Collectors.toMap(index -> index, Workload::getTaskName));
  }
}
