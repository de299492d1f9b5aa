package dev.freezeframe.worker.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.task.Message;
import dev.freezeframe.task.Safepoints;
import dev.freezeframe.task.Task;
import dev.freezeframe.task.TaskException;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives real sockets, log files and TLS connections through the task libraries. */
@Timeout(120)
class ChannelServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int COPY_BYTES = 256 << 10;
  private static final int QUEUE_LENGTH = 50_000;

  @TempDir Path directory;
  private WorkerPair workers;

  @BeforeEach
  void startWorkers() throws IOException {
    workers = new WorkerPair(directory);
  }

  @AfterEach
  void stopWorkers() {
    workers.close();
  }

  @Test
  void deliversEmptyAndLargestPayloads() {
    byte[] largestPayload = new byte[TaskLimits.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(largestPayload);
    try (Task sender = workers.sender.connect();
        Task receiver = workers.receiver.connect()) {
      assertThatThrownBy(() -> receiver.receive(Duration.ofMillis(5)))
          .isInstanceOf(TimeoutException.class);
      sender.send("receiver", new byte[0]);
      assertThatThrownBy(() -> sender.send("receiver", new byte[largestPayload.length + 1]))
          .hasMessage("payload of 4194305 bytes exceeds the limit of 4194304 bytes");
      sender.send("receiver", largestPayload);
      sender.closeChannel("receiver");

      assertThat(receiver.receive()).contains(new Message("sender", 1, 1, new byte[0]));
      assertThat(receiver.receive()).contains(new Message("sender", 1, 2, largestPayload));
      assertThat(receiver.receive()).isEmpty();
    }
  }

  @Test
  void publishesStateWhileAnotherThreadWaitsAtCooperativeSafepoint() throws Exception {
    TaskEndpoint endpoint = workers.receiver.endpoint().getTaskEndpoint();
    try (Task task = Task.connect(Safepoints.COOPERATIVE, workers.receiver.socketPath())) {
      CompletableFuture<Boolean> atSafepoint = new CompletableFuture<>();
      endpoint.closeGate();
      endpoint.awaitSafepoint(() -> atSafepoint.complete(true));
      assertThat(atSafepoint).isNotDone();
      Thread waitingThread = Thread.ofPlatform().start(() -> task.safepoint("loop"));
      assertThat(atSafepoint).succeedsWithin(TIMEOUT);

      task.setState("value", Map.of("é\"", Arrays.asList(1, 2.5, true, null)));
      assertThatThrownBy(() -> task.setState("value", Double.NaN))
          .hasMessageContaining("invalid JSON");

      assertThat(endpoint.getVariables())
          .containsEntry("value", "{\"é\\u0022\":[1,2.5,true,null]}");
      endpoint.openGate(new TaskEndpoint.Gate(new Epoch(3), Set.of(), false));
      assertThat(waitingThread.join(TIMEOUT)).isTrue();
    }
  }

  @Test
  void interruptsOfReceiveLoseNoMessage() throws Exception {
    List<String> expectedPayloads = createPayloads(1, 3000);
    try (Task sender = workers.sender.connect();
        Task receiver = workers.receiver.connect()) {
      expectedPayloads.forEach(payload -> sender.send("receiver", payload.getBytes(UTF_8)));
      sender.closeChannel("receiver");
      List<String> payloads = new ArrayList<>();
      AtomicInteger callCount = new AtomicInteger();
      Runnable receiveAll =
          () -> {
            while (true) {
              Thread.interrupted();
              callCount.incrementAndGet();
              try {
                Optional<Message> message = receiver.receive();
                if (message.isEmpty()) {
                  return;
                }
                payloads.add(new String(message.get().payload(), UTF_8));
              } catch (TaskException _) {
                // The interrupt has cancelled the call.
              }
            }
          };
      Thread thread = Thread.ofPlatform().daemon().start(receiveAll);
      for (int nextCallCount = 0; thread.isAlive(); Thread.sleep(Duration.ofNanos(100_000))) {
        if (callCount.get() >= nextCallCount) {
          thread.interrupt();
          nextCallCount = callCount.get() + 3;
        }
      }
      thread.join();
      assertThat(payloads).hasSameSizeAs(expectedPayloads).isEqualTo(expectedPayloads);
    }
  }

  @Test
  void interruptedSendTakesEffectOnlyIfItReturns() throws Exception {
    int messageCount = 1000;
    try (Task sender = workers.sender.connect();
        Task receiver = workers.receiver.connect()) {
      AtomicInteger callCount = new AtomicInteger();
      Runnable sendAll =
          () -> {
            int index = 0;
            while (index < messageCount) {
              Thread.interrupted();
              callCount.incrementAndGet();
              // The larger payload exceeds the socket's buffer.
              ByteBuffer payload = ByteBuffer.allocate(index % 10 == 0 ? 500_000 : Integer.BYTES);
              try {
                sender.send("receiver", payload.putInt(index).array());
                index++;
              } catch (TaskException _) {
                // The interrupt has cancelled the call.
              }
            }
          };
      Thread thread = Thread.ofPlatform().daemon().start(sendAll);
      for (int nextCallCount = 0; thread.isAlive(); Thread.sleep(Duration.ofNanos(100_000))) {
        if (callCount.get() >= nextCallCount) {
          thread.interrupt();
          nextCallCount = callCount.get() + 3;
        }
      }
      sender.closeChannel("receiver");

      List<Integer> indexes =
          Stream.generate(receiver::receive)
              .takeWhile(Optional::isPresent)
              .map(message -> ByteBuffer.wrap(message.orElseThrow().payload()).getInt())
              .toList();
      assertThat(indexes)
          .hasSize(messageCount)
          .isEqualTo(IntStream.range(0, messageCount).boxed().toList());
    }
  }

  @Test
  void closeDuringReceiveLosesNoMessage() throws Exception {
    int messageCount = 300;
    try (Task sender = workers.sender.connect()) {
      for (int index = 0; index < messageCount; index++) {
        sender.send("receiver", new byte[100_000]);
      }
      sender.closeChannel("receiver");
    }
    List<Long> sequences = new ArrayList<>();
    for (boolean hasEnded = false; !hasEnded; ) {
      Task receiver = workers.receiver.connect();
      CountDownLatch hasReturned = new CountDownLatch(1);
      var receiveAll = new FutureTask<>(() -> receiveUntilClosed(receiver, sequences, hasReturned));
      Thread.ofPlatform().daemon().start(receiveAll);
      hasReturned.await();
      receiver.close();
      hasEnded = receiveAll.get();
    }

    assertThat(sequences).hasSize(messageCount).isSorted().doesNotHaveDuplicates();
  }

  /** Returns whether the stream has ended. */
  private static boolean receiveUntilClosed(
      Task receiver, List<Long> sequences, CountDownLatch hasReturned) {
    try {
      while (true) {
        Optional<Message> message = receiver.receive();
        hasReturned.countDown();
        if (message.isEmpty()) {
          return true;
        }
        sequences.add(message.get().sequence());
      }
    } catch (TaskException _) {
      return false;
    }
  }

  @Test
  void refusesAVariableBeyondTheJsonLimitsAndNamesThem() {
    try (Task task = workers.sender.connect()) {
      assertThatThrownBy(() -> task.setState("value", BigInteger.TEN.pow(10_000)))
          .hasMessageContaining("numbers of 10000 digits");
      assertThatThrownBy(() -> task.setState("value", Map.of("k".repeat(50_001), 1)))
          .hasMessageContaining("keys of 50000 characters");
    }
  }

  @Test
  void cooperativeTaskHonorsTimeoutAndStaysCooperativeAfterInterrupt() throws Exception {
    Endpoint endpoint = (Endpoint) workers.receiver.endpoint().getTaskEndpoint();
    try (Task task = Task.connect(Safepoints.COOPERATIVE, workers.receiver.socketPath())) {
      var receive = new FutureTask<>(() -> task.receive());
      Thread thread = Thread.ofPlatform().daemon().start(receive);
      await().atMost(TIMEOUT).until(endpoint::isAwaitingMessage);
      var timedReceive = new FutureTask<>(() -> task.receive(Duration.ofMillis(5)));
      Thread.ofPlatform().daemon().start(timedReceive);
      assertThatThrownBy(() -> timedReceive.get(30, TimeUnit.SECONDS))
          .hasCauseInstanceOf(TimeoutException.class);

      thread.interrupt();
      assertThatThrownBy(receive::get).hasCauseInstanceOf(TaskException.class);
      await().atMost(TIMEOUT).until(() -> endpoint.getLivePart().getWaitingCallsCount() == 0);
      CompletableFuture<Boolean> atSafepoint = new CompletableFuture<>();
      endpoint.closeGate();
      endpoint.awaitSafepoint(() -> atSafepoint.complete(true));
      assertThat(atSafepoint).isNotDone();

      Thread.ofPlatform().daemon().start(new FutureTask<>(() -> task.safepoint("next"), true));
      assertThat(atSafepoint).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void movesFromLiveLogToSavedLog() throws IOException {
    sendNumberedMessages();
    try (Task receiver = workers.receiver.connect()) {
      List<Message> messages = new ArrayList<>(receiver.receiveBatch(10));
      AttemptEndpoint.Sealed sealed = workers.sender.endpoint().seal();
      Files.copy(sealed.logFiles().get(1), workers.savedLogFile);
      workers.sender.endpoint().destroy();
      OutboundState.Builder state = sealed.state().getOutbound(0).toBuilder();
      state.getLogBuilder().setSizeBytes(Files.size(workers.savedLogFile));
      workers.updateSource(
          ChannelSource.newBuilder()
              .setSaved(SavedChannel.newBuilder().setState(state).setSenderSucceeded(true)));

      Stream.generate(() -> receiver.receiveBatch(1000))
          .takeWhile(batch -> !batch.isEmpty())
          .forEach(messages::addAll);

      assertThat(messages)
          .extracting(message -> new String(message.payload(), UTF_8))
          .isEqualTo(createPayloads(1, QUEUE_LENGTH));
      await().atMost(TIMEOUT).until(() -> Files.notExists(sealed.logFiles().get(1)));
    }
  }

  @Test
  void backupServesSameCutAsStoppedWorker() throws IOException {
    sendNumberedMessages();
    workers.sender.freeze(new Epoch(2));
    List<CutPart> parts = getParts(workers.sender, new Epoch(2));
    assertThat(parts.getFirst().getEndpoint().getOutbound(0).getSentCount())
        .isEqualTo(QUEUE_LENGTH);
    assertThat(parts.getFirst().getProcessesList()).hasSize(1);
    assertThat(getParts(workers.sender, new Epoch(1))).isEmpty();
    assertThat(readQueueFrom(workers.sender, 30_001))
        .isEqualTo(createPayloads(30_001, QUEUE_LENGTH));

    await()
        .atMost(TIMEOUT)
        .ignoreException(RpcException.class)
        .until(() -> readQueueFrom(workers.receiver, QUEUE_LENGTH).size() == 1);
    await().atMost(TIMEOUT).until(() -> getParts(workers.receiver, new Epoch(2)).size() == 1);
    workers.sender.stop();

    assertThat(getParts(workers.receiver, new Epoch(2)))
        .containsExactly(parts.getFirst().toBuilder().clearProcesses().setIsCopy(true).build());
    assertThat(readQueueFrom(workers.receiver, 1)).isEqualTo(createPayloads(1, QUEUE_LENGTH));
  }

  @Test
  void backupIsRepeatedAfterItsLossAndOutlivesItsAttempt() throws IOException {
    workers.sender.freeze(new Epoch(2));
    await().atMost(TIMEOUT).until(() -> getParts(workers.receiver, new Epoch(2)).size() == 1);

    try (Stream<Path> files = Files.list(directory.resolve("worker-1/backups"))) {
      files.forEach(ScratchDirectory::deleteFile);
    }
    await().atMost(TIMEOUT).until(() -> getParts(workers.receiver, new Epoch(2)).size() == 1);
    workers.sender.endpoint().destroy();

    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(2))
        .until(() -> getParts(workers.receiver, new Epoch(2)).size() == 1);
  }

  @Test
  void acknowledgementCarriesWhatNoSilentPeerHasTakenAndAnotherGetsItLater() throws IOException {
    try (ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      setSenderPeer(
          workers.receiver.address().toBuilder().setPort(silentPeer.getLocalPort()).build());
      try (Task sender = workers.sender.connect()) {
        sender.setState("value", 7);
        sender.send("receiver", new byte[] {1, 2});
      }

      workers.sender.freeze(new Epoch(2));

      Acknowledgement acknowledgement = workers.sender.describeCut(COPY_BYTES);
      PartCopy copy = PartCopy.parseFrom(acknowledgement.getPartCopy());
      assertThat(acknowledgement.getCopyPending()).isFalse();
      assertThat(copy.getPart().getEndpoint().getVariablesMap()).containsEntry("value", "7");
      assertThat(copy.getTails(0).getPayloadsList())
          .containsExactly(ByteString.copyFrom(new byte[] {1, 2}));
      assertThat(workers.sender.describeCut(0).getCopyPending()).isTrue();
      setSenderPeer(workers.receiver.address());
      waitUntilPeerHasTheCut();
      assertThat(getParts(workers.receiver, new Epoch(2))).hasSize(1);
    }
  }

  @Test
  void queueIsCopiedBeforeTheFreezeAndNeverAgain() throws IOException {
    sendNumberedMessages();
    await()
        .atMost(TIMEOUT)
        .ignoreException(RpcException.class)
        .until(() -> readQueueFrom(workers.receiver, QUEUE_LENGTH).size() == 1);
    try (Task sender = workers.sender.connect()) {
      sender.setState("large", "x".repeat(1 << 20));
    }
    workers.sender.freeze(new Epoch(2));
    waitUntilPeerHasTheCut();
    Map<Path, Long> sizes = listBackupSizes();

    workers.sender.freeze(new Epoch(3));
    waitUntilPeerHasTheCut();

    assertThat(getParts(workers.receiver, new Epoch(3))).hasSize(1);
    assertThat(listBackupSizes())
        .containsOnlyKeys(sizes.keySet())
        .allSatisfy(
            (path, size) -> assertThat(size).isCloseTo(sizes.get(path), Offset.offset(100L)));
  }

  /** The larger disk has room for the part, but not for the messages. */
  @ParameterizedTest
  @CsvSource({"0,0", "20,1"})
  void copyIsPendingUntilAPeerHasSpace(long availableMebibytes, int expectedPartCount)
      throws IOException {
    workers.receiver.backupHost().setAvailableBytes(availableMebibytes << 20);
    sendNumberedMessages();

    workers.sender.freeze(new Epoch(2));

    await()
        .atMost(TIMEOUT)
        .until(() -> getParts(workers.receiver, new Epoch(2)).size() == expectedPartCount);
    assertThat(workers.sender.describeCut(COPY_BYTES).getCopyPending()).isTrue();
    workers.receiver.backupHost().setAvailableBytes(1L << 40);
    waitUntilPeerHasTheCut();
    assertThat(readQueueFrom(workers.receiver, 1)).isEqualTo(createPayloads(1, QUEUE_LENGTH));
  }

  @Test
  void copyIsPendingAgainWhenItsHolderLeavesThePeers() {
    sendNumberedMessages();
    workers.sender.freeze(new Epoch(2));
    waitUntilPeerHasTheCut();

    workers.sender.service().applyTopology(Topology.getDefaultInstance());

    await().atMost(TIMEOUT).until(() -> workers.sender.describeCut(COPY_BYTES).getCopyPending());
  }

  @Test
  void backupSkipsWhatHasBeenConsumedUntilTheReceiverIsSuperseded() throws IOException {
    workers.sender.service().applyTopology(Topology.getDefaultInstance());
    sendNumberedMessages();
    try (Task receiver = workers.receiver.connect()) {
      for (int receivedCount = 0; receivedCount < QUEUE_LENGTH; ) {
        receivedCount += receiver.receiveBatch(QUEUE_LENGTH).size();
      }
    }
    setSenderPeer(workers.receiver.address());
    workers.sender.freeze(new Epoch(2));
    waitUntilPeerHasTheCut();
    assertThatThrownBy(() -> readQueueFrom(workers.receiver, 1)).hasMessageContaining("no copy");

    workers
        .sender
        .endpoint()
        .getTaskEndpoint()
        .updateReceiver(workers.receiver.attempt().toBuilder().setNumber(2).build());

    waitUntilPeerHasTheCut();
    assertThat(readQueueFrom(workers.receiver, 1)).isEqualTo(createPayloads(1, QUEUE_LENGTH));
  }

  @Test
  void replyWithLargePartsNamesTheRemainingAttempts() throws IOException {
    try (Task sender = workers.sender.connect()) {
      sender.setState("first", "x".repeat(3 << 20));
      sender.setState("second", "x".repeat(3 << 20));
    }
    AttemptId attempt = workers.sender.attempt();
    var request = CutPartsRequest.newBuilder().addAllAttempts(Collections.nCopies(20, attempt));

    CutParts reply =
        workers
            .coordinator
            .getRpcClient()
            .call(
                NodeAddress.of(workers.sender.address()),
                CutMethods.GET_PARTS,
                request.build(),
                TIMEOUT);

    assertThat(reply.getPartsCount()).isOne();
    assertThat(reply.getRemainingAttemptsCount()).isEqualTo(19);
  }

  /** The offsets are those of the file's header, a record's length and a payload. */
  @ParameterizedTest
  @CsvSource({"0,true", "8,true", "100000,true", "0,false", "100000,false"})
  void corruptLiveLogIsNeitherDeliveredNorSaved(int fileOffset, boolean isPulled) throws Exception {
    workers.updateSource(ChannelSource.newBuilder());
    CompletableFuture<Boolean> failure = new CompletableFuture<>();
    workers.sender.endpoint().setLogFailureListener(() -> failure.complete(true));
    Path log = workers.sender.endpoint().listLogFiles().getFirst();
    try (Task sender = workers.sender.connect()) {
      sender.send("receiver", new byte[2 << 20]);
      // This waits until the first message has left the memory.
      sender.send("receiver", new byte[1]);
    }
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
      file.seek(fileOffset);
      file.write(0x7f);
    }

    if (isPulled) {
      workers.updateSource(ChannelSource.newBuilder().setLive(workers.sender.address()));
      try (Task receiver = workers.receiver.connect()) {
        var receive = new FutureTask<>(() -> receiver.receive());
        Thread.ofPlatform().daemon().start(receive);
        assertThat(failure).succeedsWithin(Duration.ofSeconds(30));
        assertThat(receive.isDone()).isFalse();
      }
    }
    assertThatThrownBy(() -> workers.sender.endpoint().seal()).hasMessageContaining("is corrupt");
  }

  @Test
  void malformedRequestsGetErrorsAndLeaveOtherConnectionsWorking() throws IOException {
    Map<String, String> expectedErrors =
        Map.of(
            "ffffffff", "request of 4294967295 bytes exceeds the limit",
            "00000000", "request of 0 bytes ends inside a field",
            "0000000163", "unknown request type 99",
            "00000003010900", "task protocol version 9 is not supported",
            "0000000401010000", "request has 1 bytes after its last field",
            "000000060600000001ff", "label is not valid UTF-8",
            "00000006060000000161", "CONNECT must be the first request",
            "000000090200000000ffffffff", "batch of 4294967295 messages exceeds the limit",
            "0000000301010000", "a request arrived before the reply to the previous one");
    try (Task sender = workers.sender.connect();
        Task receiver = workers.receiver.connect()) {
      for (var expected : expectedErrors.entrySet()) {
        assertThat(readError(HexFormat.of().parseHex(expected.getKey())))
            .startsWith(expected.getValue());
      }
      sender.send("receiver", new byte[1]);
      assertThat(receiver.receive()).contains(new Message("sender", 1, 1, new byte[1]));
    }
  }

  @Test
  void stopsReadingRequestsOfATaskThatHasTooManyBytesInProgress() throws Exception {
    int admittedCount = TaskLimits.MAX_CONCURRENT_REQUEST_BYTES / TaskLimits.MAX_PAYLOAD_BYTES;
    int requestCount = 3 * admittedCount;
    AtomicInteger readCount = new AtomicInteger();
    CountDownLatch disconnect = new CountDownLatch(1);
    Callable<Boolean> sendAllButTheEnd =
        () -> {
          try (SocketChannel socket =
              SocketChannel.open(UnixDomainSocketAddress.of(workers.sender.socketPath()))) {
            socket.write(
                ByteBuffer.allocate(TaskLimits.MAX_PAYLOAD_BYTES)
                    .putInt(0, TaskLimits.MAX_PAYLOAD_BYTES));
            readCount.incrementAndGet();
            return disconnect.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
          }
        };
    for (int index = 0; index < requestCount; index++) {
      Thread.ofPlatform().daemon().start(new FutureTask<>(sendAllButTheEnd));
    }

    try {
      await()
          .atMost(TIMEOUT)
          .during(Duration.ofMillis(300))
          .until(() -> readCount.get() == admittedCount);
    } finally {
      disconnect.countDown();
    }
    await().atMost(TIMEOUT).until(() -> readCount.get() == requestCount);
  }

  @Test
  void bundledPythonLibraryPassesItsTests() throws Exception {
    PythonSdk.installPackage(directory.resolve("python"));
    ProcessBuilder builder =
        new ProcessBuilder("python3", "../sdk/python/tests/test_task.py").redirectErrorStream(true);
    builder.environment().put("PYTHONPATH", directory.resolve("python").toString());
    builder.environment().put("SENDER_SOCKET", workers.sender.socketPath().toString());
    builder.environment().put("RECEIVER_SOCKET", workers.receiver.socketPath().toString());
    Process python = builder.redirectOutput(directory.resolve("output").toFile()).start();
    try {
      assertThat(python.waitFor()).as(Files.readString(directory.resolve("output"))).isZero();
    } finally {
      python.destroyForcibly();
    }
    assertThat(workers.sender.endpoint().getTaskEndpoint().getVariables())
        .containsEntry("account", "{\"balance\":10}");
  }

  private void setSenderPeer(WorkerAddress peer) {
    workers.sender.service().applyTopology(Topology.newBuilder().addPeers(peer).build());
  }

  private void waitUntilPeerHasTheCut() {
    await().atMost(TIMEOUT).until(() -> !workers.sender.describeCut(0).getCopyPending());
  }

  private Map<Path, Long> listBackupSizes() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("worker-1/backups"))) {
      return files.collect(Collectors.toMap(file -> file, file -> file.toFile().length()));
    }
  }

  private String readError(byte[] request) throws IOException {
    try (SocketChannel socket =
        SocketChannel.open(UnixDomainSocketAddress.of(workers.sender.socketPath()))) {
      socket.write(ByteBuffer.wrap(request));
      DataInputStream reply = new DataInputStream(Channels.newInputStream(socket));
      reply.skipNBytes(Integer.BYTES);
      assertThat(reply.readUnsignedByte()).isEqualTo(132);
      return new String(reply.readNBytes(reply.readInt()), UTF_8);
    }
  }

  private void sendNumberedMessages() {
    try (Task sender = workers.sender.connect()) {
      createPayloads(1, QUEUE_LENGTH).stream()
          .map(payload -> payload.getBytes(UTF_8))
          .gather(Gatherers.windowFixed(700))
          .forEach(batch -> sender.sendBatch("receiver", batch));
    }
  }

  private static List<String> createPayloads(int firstSequence, int lastSequence) {
    return IntStream.rangeClosed(firstSequence, lastSequence)
        .mapToObj(sequence -> "x".repeat(95) + sequence)
        .toList();
  }

  private List<CutPart> getParts(WorkerPair.Node node, Epoch epoch) throws RpcException {
    var request =
        CutPartsRequest.newBuilder()
            .addAttempts(workers.sender.attempt())
            .putOwnerNonces(0, 1)
            .setEpoch(epoch.value())
            .build();
    return workers
        .coordinator
        .getRpcClient()
        .call(NodeAddress.of(node.address()), CutMethods.GET_PARTS, request, TIMEOUT)
        .getPartsList();
  }

  private List<String> readQueueFrom(WorkerPair.Node node, int firstSequence) throws IOException {
    int messageCount = QUEUE_LENGTH - firstSequence + 1;
    MessagesRequest.Builder request = MessagesRequest.newBuilder().setOwnerNonce(1);
    request
        .getRangeBuilder()
        .setSender(workers.sender.attempt())
        .setReceiver(1)
        .setFirstSequence(firstSequence)
        .setMessageCount(messageCount);
    try (RpcStream stream =
        workers
            .coordinator
            .getRpcClient()
            .openStream(
                NodeAddress.of(node.address()),
                CutMethods.READ_MESSAGES,
                request.build(),
                TIMEOUT)) {
      DataInputStream input = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
      List<String> payloads = new ArrayList<>();
      for (byte[] prefix = input.readNBytes(Integer.BYTES);
          prefix.length > 0;
          prefix = input.readNBytes(Integer.BYTES)) {
        payloads.add(new String(input.readNBytes(ByteBuffer.wrap(prefix).getInt()), UTF_8));
      }
      if (payloads.size() < messageCount) {
        // A backup yields a bounded prefix.
        payloads.addAll(readQueueFrom(node, firstSequence + payloads.size()));
      }
      return payloads;
    }
  }
}
