package dev.freezeframe.coordinator.inspection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.MessageRange;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.Acknowledgements;
import dev.freezeframe.coordinator.epoch.FreezeStatus;
import dev.freezeframe.coordinator.epoch.MissingTask;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.StoredBackups;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.transport.rpc.StreamMethod;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inspects a ring of tasks, each on its own worker, that have sent 5 messages and received 3. */
class InspectorTest {
  private static final String RUN = "r-1";
  private static final int TASK_COUNT = 2000;

  private final Map<WorkerId, WorkerState> workers = new HashMap<>();
  private final List<TaskState> tasks = new ArrayList<>();
  private final WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
  private final List<MissingTask> missingTasks = new ArrayList<>();
  private final Set<WorkerId> failingWorkers = new HashSet<>();

  /** How many messages each stream from worker-0 yields before its connection breaks. */
  private final List<Integer> streamLengths = new ArrayList<>();

  private final Set<String> workersWithBrokenConnection = ConcurrentHashMap.newKeySet();
  private final Acknowledgements acknowledgements = new Acknowledgements(0);
  private final List<EpochEvent> laterEvents = new ArrayList<>();
  private final AtomicLong epoch = new AtomicLong(2);
  private final Inspector inspector =
      new Inspector(
          createService(),
          new FakeWorkers(),
          () ->
              _ ->
                  (_, _) -> {
                    throw new IOException("no blob is saved");
                  });
  private volatile RunHeader.State stateWithoutMissingTasks = RunHeader.State.FROZEN;
  private volatile Runnable onWorkerCalled = () -> {};

  @BeforeEach
  void createRing() {
    for (int task = 0; task < TASK_COUNT; task++) {
      WorkerId worker = new WorkerId("worker-" + task);
      WorkerState.Builder workerState = WorkerState.newBuilder();
      workerState
          .getRegistrationBuilder()
          .getAddressBuilder()
          .setWorker(worker.value())
          .setMachine(worker.value());
      workerState.getRegistrationBuilder().getIncarnationBuilder().setWorker(worker.value());
      workers.put(worker, workerState.build());
      TaskState.Builder taskState = TaskState.newBuilder().setPhase(TaskState.Phase.ASSIGNED);
      taskState.getCurrentBuilder().setNumber(1).getWorkerBuilder().setWorker(worker.value());
      tasks.add(taskState.build());
      plan.addTasksBuilder().setName("task-" + task).addReceivers((task + 1) % TASK_COUNT);
    }
  }

  @Test
  void joinsPartsFromOwnersAndBackups() throws InterruptedException {
    failingWorkers.add(new WorkerId("worker-7"));

    ChannelList list = inspector.listChannels(RUN, Optional.empty());

    assertThat(list.complete()).isTrue();
    assertThat(list.channels())
        .hasSize(TASK_COUNT)
        .extracting(ChannelInfo::inFlight)
        .containsOnly(2L);
  }

  @Test
  void findsBackupAnywhereOnTheRing() throws InterruptedException {
    failingWorkers.addAll(workers.keySet());
    failingWorkers.remove(new WorkerId("worker-1000"));

    for (String task : List.of("task-1", "task-2", "task-3")) {
      assertThat(inspector.inspectTask(RUN, task).complete()).isTrue();
    }
  }

  @Test
  void reconnectsToReachableWorkerWhosePooledConnectionBroke() throws InterruptedException {
    failingWorkers.addAll(workers.keySet());
    failingWorkers.remove(new WorkerId("worker-1"));
    workersWithBrokenConnection.add("worker-1");

    assertThat(inspector.inspectTask(RUN, "task-1").complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readsAllMessagesOfAReachableSenderWhoseConnectionBreaks(int messagesBeforeBreak)
      throws InterruptedException {
    streamLengths.addAll(List.of(messagesBeforeBreak, 2 - messagesBeforeBreak));

    MessagePage page =
        inspector.listMessages(
            RUN, new Inspector.MessageQuery("task-0", "task-1", 0, 10, OptionalLong.empty()));

    assertThat(page.complete()).isTrue();
    assertThat(page.messages())
        .extracting(message -> Base64.getDecoder().decode(message.payloadBase64())[0])
        .containsExactly((byte) 4, (byte) 5);
  }

  @Test
  void taskWithoutAWorkerIsLiveInARunningRun() throws InterruptedException {
    tasks.set(1, TaskStates.NEW_TASK);
    assertThat(inspector.inspectTask(RUN, "task-1").live()).isFalse();

    stateWithoutMissingTasks = RunHeader.State.RUNNING;

    assertThat(inspector.inspectTask(RUN, "task-1").live()).isTrue();
  }

  @Test
  @Timeout(60)
  void describesEachOfTheMostOutputsThatATaskMayHave() throws InterruptedException {
    TaskState.Builder producer =
        TaskStates.NEW_TASK.toBuilder().setPhase(TaskState.Phase.SUCCEEDED);
    var outputs =
        producer.getCurrentBuilder().getResultBuilder().getSavedBuilder().getBundleBuilder();
    for (int index = 0; index < 200_000; index++) {
      outputs.addEntriesBuilder().setPath("object-" + index).getFileBuilder().setSizeBytes(index);
      plan.getTasksBuilder(1).addArtifactInputsBuilder().setPath("object-" + index);
    }
    tasks.set(0, producer.build());

    assertThat(inspector.inspectTask(RUN, "task-1").inputs().getLast().size()).isEqualTo(199_999);
  }

  @Test
  void readsPartsAndLastMessagesFromTheAcknowledgements() throws InterruptedException {
    acknowledgeFirstTasks(/* omitsVariables= */ false);

    MessagePage page =
        inspector.listMessages(
            RUN, new Inspector.MessageQuery("task-0", "task-1", 0, 10, OptionalLong.empty()));

    assertThat(page.complete()).isTrue();
    assertThat(page.messages()).extracting(MessageInfo::sequence).containsExactly(4L, 5L);
    assertThat(inspector.inspectTask(RUN, "task-0"))
        .returns(true, TaskInspection::complete)
        .returns(true, TaskInspection::fromCopy);
  }

  @Test
  void copyWithoutItsVariablesSuppliesOnlyCounters() throws InterruptedException {
    acknowledgeFirstTasks(/* omitsVariables= */ true);

    assertThat(inspector.listChannels(RUN, Optional.of("task-1")).complete()).isTrue();
    assertThat(inspector.inspectTask(RUN, "task-1").complete()).isFalse();
  }

  @Test
  void copyOfAnEarlierEpochIsValidUntilItsTaskIsStepped() throws InterruptedException {
    acknowledgeFirstTasks(/* omitsVariables= */ false);
    stepSecondTask();

    assertThat(inspector.inspectTask(RUN, "task-0").complete()).isTrue();
    assertThat(inspector.inspectTask(RUN, "task-1").complete()).isFalse();
  }

  @Test
  void backupIsObsoleteOnceItsTaskMayHaveExecutedOrItsAttemptHasEnded() throws Exception {
    stepSecondTask();
    tasks.set(2, TaskStates.NEW_TASK);
    StoredBackups.Builder stored = StoredBackups.newBuilder();
    for (int task = 0; task < 3; task++) {
      BackupId.Builder id =
          BackupId.newBuilder().setAttempt(Identifiers.createAttemptId(RUN, task, 1));
      stored.addBackupsBuilder().setId(id.build());
      stored.addBackupsBuilder().setId(id.setIsPart(true)).setEpoch(2);
    }

    StoredBackups obsolete =
        new BackupRetention(createService()).findObsoleteBackups(stored.build());

    assertThat(obsolete.getBackupsList()).isEqualTo(stored.getBackupsList().subList(3, 6));
  }

  private void stepSecondTask() {
    laterEvents.add(
        EpochEvent.newBuilder().setEpoch(3).setKind(EpochEvent.Kind.STEP).setTask(1).build());
    laterEvents.add(EpochEvent.newBuilder().setEpoch(4).setKind(EpochEvent.Kind.STEP_END).build());
    epoch.set(4);
  }

  /** Gives the leader the parts of three tasks in epoch 2, and makes every worker fail. */
  private void acknowledgeFirstTasks(boolean omitsVariables) {
    failingWorkers.addAll(workers.keySet());
    EpochReport.Builder report = EpochReport.newBuilder().setEpoch(2);
    for (int task = 0; task < 3; task++) {
      var request =
          CutPartsRequest.newBuilder().addAttempts(Identifiers.createAttemptId(RUN, task, 1));
      PartCopy.Builder copy =
          PartCopy.newBuilder()
              .setPart(FakeWorkers.createParts(request.build()).getParts(0))
              .setOmitsVariables(omitsVariables);
      copy.addTailsBuilder()
          .setReceiver(task + 1)
          .setFirstSequence(3)
          .addAllPayloads(Collections.nCopies(3, ByteString.EMPTY));
      report
          .addAcknowledgementsBuilder()
          .setTask(task)
          .setAttempt(1)
          .setPartCopy(copy.build().toByteString());
    }
    acknowledgements.addReport(report.build());
  }

  @Test
  void namesPartThatNoWorkerSupplies() throws InterruptedException {
    failingWorkers.addAll(workers.keySet());

    MessagePage page =
        inspector.listMessages(
            RUN, new Inspector.MessageQuery("task-0", "task-1", 0, 10, OptionalLong.empty()));

    assertThat(page.complete()).isFalse();
    assertThat(page.unavailable())
        .contains(new UnavailablePart("task-1", 1, "worker-1", "part_unreadable"));
    assertThat(inspector.inspectTask(RUN, "task-1").complete()).isFalse();
  }

  @Test
  void missingTaskWithoutChannelsMakesChannelListIncomplete() throws InterruptedException {
    plan.getTasksBuilder(0).clearReceivers();
    plan.getTasksBuilder(1).clearReceivers();
    addMissingTask(1);

    ChannelList list = inspector.listChannels(RUN, Optional.empty());

    assertThat(list.complete()).isFalse();
    assertThat(list.unavailable()).extracting(UnavailablePart::task).containsExactly("task-1");
  }

  private void addMissingTask(int task) {
    missingTasks.add(
        new MissingTask(
            Identifiers.createAttemptId(RUN, task, 1),
            new WorkerId("worker-" + task),
            MissingAttempt.Reason.NOT_AT_SAFEPOINT));
  }

  @Test
  void taskMissingFromFreezeIsUnavailableInCutButInspectedLive() throws InterruptedException {
    addMissingTask(1);

    ChannelList list = inspector.listChannels(RUN, Optional.of("task-1"));

    assertThat(list.complete()).isFalse();
    assertThat(list.unavailable())
        .containsExactly(new UnavailablePart("task-1", 1, "worker-1", "not_at_safepoint"));
    assertThat(list.channels())
        .containsExactly(
            new ChannelInfo("task-0", 1, "task-1", 1, 5L, null, null, null),
            new ChannelInfo("task-1", 1, "task-2", 1, null, 3L, null, null));
    assertThat(inspector.inspectTask(RUN, "task-1"))
        .returns(true, TaskInspection::live)
        .returns(TaskStatus.RUNNING, TaskInspection::state);
  }

  @Test
  void readOvertakenByNewEpochIsStale() {
    onWorkerCalled = () -> epoch.set(3);

    assertThatThrownBy(() -> inspector.listChannels(RUN, Optional.empty()))
        .isInstanceOfSatisfying(
            RefusalException.class, refusal -> assertThat(refusal.getCurrentEpoch()).hasValue(3));
  }

  @Test
  void snapshotNamesUnreadableMessages() throws IOException, InterruptedException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    inspector.readSnapshot(RUN).writeJson(output);

    JsonNode snapshot = Json.read(output.toByteArray(), JsonNode.class);
    assertThat(snapshot.path("complete").asBoolean(true)).isFalse();
    assertThat(snapshot.path("channels")).hasSize(TASK_COUNT);
    assertThat(snapshot.at("/unavailable/0/reason").asText()).isEqualTo("messages_unreadable");
  }

  @Test
  void restartReplaysReceivedMessagesAndDiscardsSentOnes() {
    List<AttemptId> superseded = List.of(Identifiers.createAttemptId(RUN, 1, 1));

    // One read may miss its deadline on a loaded machine.
    await()
        .untilAsserted(
            () ->
                assertThat(inspector.findMessageRanges(getRun(), superseded))
                    .containsExactly(
                        new MessageRange("task-0", 1, "task-1", 1, 3, MessageRange.Action.REPLAYED),
                        new MessageRange(
                            "task-1", 1, "task-2", 1, 5, MessageRange.Action.DISCARDED)));
  }

  @Test
  @Timeout(15)
  void restartDoesNotWaitForSilentWorker() throws InterruptedException {
    Semaphore answerPermits = new Semaphore(0);
    onWorkerCalled = answerPermits::acquireUninterruptibly;

    assertThat(
            inspector.findMessageRanges(getRun(), List.of(Identifiers.createAttemptId(RUN, 1, 1))))
        .isEmpty();
    answerPermits.release();
  }

  private RunView getRun() {
    RunHeader.State state =
        missingTasks.isEmpty() ? stateWithoutMissingTasks : RunHeader.State.PARTIALLY_FROZEN;
    RunHeader header =
        RunHeader.newBuilder()
            .setId(RUN)
            .setEpoch(epoch.get())
            .setState(state)
            .setPause(PauseDetails.newBuilder().setFirstEpoch(2))
            .build();
    List<EpochEvent> history = new ArrayList<>(laterEvents);
    history.addFirst(
        EpochEvent.newBuilder().setEpoch(laterEvents.isEmpty() ? header.getEpoch() : 2).build());
    return new RunView(header, new TaskGraph(plan.build()), tasks, history);
  }

  /** Implements the reads that an inspection uses. */
  private CoordinatorService createService() {
    return (CoordinatorService)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {CoordinatorService.class},
            (_, method, _) -> CompletableFuture.completedFuture(answerRead(method.getName())));
  }

  private Object answerRead(String methodName) {
    return switch (methodName) {
      case "getRun" -> getRun();
      case "confirmLeadership" -> true;

      case "getCluster" -> new ClusterView(workers, workers.keySet(), Set.of(), List.of());
      case "getReport" ->
          new RunReport(
              getRun(),
              Map.of(),
              List.of(),
              List.of(),
              null,
              new FreezeStatus(
                  missingTasks,
                  Set.of(),
                  List.of(),
                  List.of(),
                  false,
                  Optional.empty(),
                  acknowledgements),
              Optional.empty());
      default -> throw new UnsupportedOperationException(methodName);
    };
  }

  /** Every worker that answers has every part. Only worker-0 can have messages. */
  private final class FakeWorkers implements RpcClient {
    @Override
    public <Q extends MessageLite, R extends MessageLite> R call(
        NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout)
        throws RpcException {
      onWorkerCalled.run();
      if (workersWithBrokenConnection.remove(address.identity().nodeId())) {
        throw new RpcException(RpcErrorCode.UNAVAILABLE, "connection timed out");
      }
      if (failingWorkers.contains(new WorkerId(address.identity().nodeId()))) {
        throw new RpcException(RpcErrorCode.UNAVAILABLE, "connection refused");
      }
      @SuppressWarnings("unchecked") // GET_PARTS is the only method.
      R response = (R) createParts((CutPartsRequest) request);
      return response;
    }

    @Override
    public <Q extends MessageLite> RpcStream openStream(
        NodeAddress address, StreamMethod<Q> method, Q request, Duration idleTimeout)
        throws RpcException {
      if (!address.identity().nodeId().equals("worker-0") || streamLengths.isEmpty()) {
        throw new RpcException(RpcErrorCode.NOT_FOUND, "no messages");
      }
      long firstSequence = ((MessagesRequest) request).getRange().getFirstSequence();
      InputStream input = createBreakingInput(firstSequence, streamLengths.removeFirst());
      return (RpcStream)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {RpcStream.class},
              (_, called, _) -> called.getName().equals("getInputStream") ? input : null);
    }

    /** Yields messages whose payload is their sequence number, and then fails. */
    private static InputStream createBreakingInput(long firstSequence, int messageCount) {
      ByteBuffer content = ByteBuffer.allocate(messageCount * (Integer.BYTES + 1));
      for (int index = 0; index < messageCount; index++) {
        content.putInt(1).put((byte) (firstSequence + index));
      }
      return new FilterInputStream(new ByteArrayInputStream(content.array())) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          if (available() == 0) {
            throw new RpcException(RpcErrorCode.UNAVAILABLE, "connection reset by peer");
          }
          return super.read(buffer, offset, length);
        }
      };
    }

    private static CutParts createParts(CutPartsRequest request) {
      AttemptId attempt = request.getAttempts(0);
      CutPart.Builder part = CutPart.newBuilder().setAttempt(attempt);
      if (request.hasEpoch()) {
        part.setEpoch(request.getEpoch());
      }
      EndpointState.Builder endpoint = part.getEndpointBuilder();
      endpoint
          .addOutboundBuilder()
          .setReceiver((attempt.getTask() + 1) % TASK_COUNT)
          .setSentCount(5);
      endpoint
          .addInboundBuilder()
          .setSender(Math.floorMod(attempt.getTask() - 1, TASK_COUNT))
          .setSenderAttempt(1)
          .setReceivedCount(3);
      return CutParts.newBuilder().addParts(part).build();
    }
  }
}
