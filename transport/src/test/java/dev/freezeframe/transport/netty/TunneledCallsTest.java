package dev.freezeframe.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.freezeframe.transport.ControlServices;
import dev.freezeframe.transport.DescriptorBudget;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TestCluster;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcDispatcher;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.transport.rpc.StreamMethod;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker's calls to a replica, inside its control connection. */
@Timeout(120)
class TunneledCallsTest {
  private static final int WORKER_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(100);
  private static final RpcMethod<BytesValue, BytesValue> ECHO =
      RpcMethod.of("echo", BytesValue.parser(), BytesValue.parser(), NodeRole.WORKER);
  private static final StreamMethod<BytesValue> STREAM =
      new StreamMethod<>("stream", BytesValue.parser(), Set.of(NodeRole.WORKER));
  private static final BytesValue REQUEST = createRequest(1_000);

  // Of /proc/net/tcp, split at spaces and colons.
  private static final int LOCAL_PORT_COLUMN = 2;
  private static final int REMOTE_PORT_COLUMN = 4;
  private static final int STATE_COLUMN = 5;
  private static final int RECEIVE_QUEUE_COLUMN = 7;
  private static final int INODE_COLUMN = 13;

  private final CertificateAuthority authority = CertificateAuthority.create("test");
  private final RecordingHandler replicaEvents = new RecordingHandler();
  private final RecordingHandler workerEvents = new RecordingHandler();

  @AutoClose("shutdownNow")
  private final ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();

  @AutoClose private NettyTransport replica;
  @AutoClose private NettyTransport worker;
  private NodeAddress address;

  @BeforeEach
  void startNodes() throws IOException {
    startReplica(0);
    worker = NettyTransport.create(issueCredentials(NodeIdentity.ofWorker("worker")));
  }

  @Test
  void eachWorkerTakesOneDescriptorAlsoAfterTheReplicaRestarts() throws Exception {
    List<Callable<BytesValue>> calls = new ArrayList<>();
    List<Transport> workers = new ArrayList<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      Transport transport =
          worker.createOnSameThreads(issueCredentials(NodeIdentity.ofWorker("worker-" + index)));
      workers.add(transport);
      calls.add(() -> transport.getRpcClient().call(address, ECHO, REQUEST, TIMEOUT));
    }

    workers.forEach(
        transport ->
            transport.connectPersistently(address, ControlServices.COORDINATOR, workerEvents));
    assertAllCallsSucceed(calls);
    assertThat(countAcceptedDescriptors(address)).isEqualTo(WORKER_COUNT);

    replica.close();
    for (int index = 0; index < WORKER_COUNT; index++) {
      workerEvents.closed.take();
    }
    startReplica(address.port());
    assertAllCallsSucceed(calls);
    assertThat(countAcceptedDescriptors(address)).isEqualTo(WORKER_COUNT);
  }

  @Test
  void carriesLargeRequestsAndReplies() throws Exception {
    worker.connectPersistently(address, ControlServices.COORDINATOR, workerEvents);
    BytesValue request = createRequest(9_000_000);

    assertThat(worker.getRpcClient().call(address, ECHO, request, TIMEOUT)).isEqualTo(request);
    assertThat(countAcceptedDescriptors(address)).isOne();
    assertThat(workerEvents.frames).isEmpty();
    assertThat(replicaEvents.frames).isEmpty();
  }

  @Test
  void directiveOvertakesAReplyThatWasWrittenBeforeIt() throws Exception {
    Semaphore replyGate = new Semaphore(0);
    CompletableFuture<Boolean> handlerStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> replyWritten = new CompletableFuture<>();
    // One chunk, which the stream queues without waiting.
    byte[] reply = new byte[256 << 10];
    replica
        .getRpcServer()
        .registerStream(
            STREAM,
            (_, _, stream) -> {
              handlerStarted.complete(true);
              replyGate.acquire();
              stream.getOutputStream().write(reply);
              replyWritten.complete(true);
            });
    Semaphore directiveGate = new Semaphore(0);
    CompletableFuture<Boolean> directiveReceived = new CompletableFuture<>();
    FrameHandler blockingHandler =
        (_, _) -> {
          directiveReceived.complete(true);
          directiveGate.acquireUninterruptibly();
        };
    worker.connectPersistently(address, ControlServices.COORDINATOR, blockingHandler);
    FrameConnection session = replicaEvents.opened.take();
    RpcStream stream = worker.getRpcClient().openStream(address, STREAM, REQUEST, TIMEOUT);
    handlerStarted.get();

    // The worker reads nothing until both the reply and the directive have been sent.
    Semaphore readGate = new Semaphore(0);
    CompletableFuture<Boolean> readingStopped = new CompletableFuture<>();
    worker
        .getControlExecutor()
        .execute(
            () -> {
              readingStopped.complete(true);
              readGate.acquireUninterruptibly();
            });
    readingStopped.get();
    try {
      replyGate.release();
      replyWritten.get();
      await().atMost(TIMEOUT).until(() -> countUnreadBytesOfWorker() > 32 << 10);
      session.send(REQUEST);
    } finally {
      readGate.release();
    }
    directiveReceived.get();

    // The rest of the reply is behind the directive, whose handler is blocked.
    Future<byte[]> received =
        callers.submit(() -> stream.getInputStream().readNBytes(reply.length));
    try {
      assertThatThrownBy(() -> received.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      directiveGate.release();
    }
    assertThat(received.get()).isEqualTo(reply);
  }

  @Test
  void openStreamFailsWithTheConnectionAndTheNextCallUsesItsSuccessor() throws Exception {
    replica.getRpcServer().registerStream(STREAM, (_, _, stream) -> stream.getInputStream().read());
    worker.connectPersistently(address, ControlServices.COORDINATOR, workerEvents);
    RpcStream stream = worker.getRpcClient().openStream(address, STREAM, REQUEST, TIMEOUT);

    replicaEvents.opened.take().close();

    assertThat(catchThrowableOfType(RpcException.class, stream.getInputStream()::read).getCode())
        .isEqualTo(RpcErrorCode.UNAVAILABLE);
    assertThat(worker.getRpcClient().call(address, ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
    assertThat(countAcceptedDescriptors(address)).isOne();
  }

  @Test
  void callsUseAPooledConnectionOnceThePersistentOneIsClosed() throws Exception {
    worker.connectPersistently(address, ControlServices.COORDINATOR, workerEvents).close();

    assertThat(worker.getRpcClient().call(address, ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
  }

  @Test
  void replicaCallsAWorkerOnANewConnectionOnceThatHasReconnected() throws Exception {
    var echo = RpcMethod.of("echo", BytesValue.parser(), BytesValue.parser(), NodeRole.COORDINATOR);
    var relay = StreamMethod.of("relay", BytesValue.parser(), NodeRole.COORDINATOR);
    worker.getRpcServer().registerMethod(echo, (_, request) -> request);
    worker
        .getRpcServer()
        .registerStream(
            relay,
            (_, _, stream) -> stream.getOutputStream().write(stream.getInputStream().read()));
    NodeAddress workerAddress = TestCluster.listenOnPort(worker, 0);
    RpcClient client = replica.getRpcClient();
    try (RpcStream oldStream = client.openStream(workerAddress, relay, REQUEST, TIMEOUT)) {
      client.call(workerAddress, echo, REQUEST, TIMEOUT);
      assertThat(countAcceptedDescriptors(workerAddress)).isOne();

      worker.connectPersistently(address, ControlServices.COORDINATOR, workerEvents);
      replicaEvents.opened.take();
      client.call(workerAddress, echo, REQUEST, TIMEOUT);

      assertThat(countAcceptedDescriptors(workerAddress)).isEqualTo(2);
      oldStream.getOutputStream().write(7);
      assertThat(oldStream.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void joiningWorkersShareTheDescriptorsOfTheSessions() throws Exception {
    for (int index = 0;
        index < WORKER_COUNT + DescriptorBudget.INBOUND_CALL_CONNECTION_COUNT;
        index++) {
      worker.connect(address, RpcDispatcher.SERVICE, workerEvents);
      workerEvents.opened.take();
    }

    worker.connect(address, ControlServices.COORDINATOR, workerEvents);

    assertThat(workerEvents.closed.take()).hasMessageContaining("at its capacity");
  }

  private void assertAllCallsSucceed(List<Callable<BytesValue>> calls) throws Exception {
    for (Future<BytesValue> reply : callers.invokeAll(calls)) {
      assertThat(reply.get()).isEqualTo(REQUEST);
    }
  }

  private void startReplica(int port) throws IOException {
    replica =
        NettyTransport.create(issueCredentials(NodeIdentity.ofCoordinator("leader")), WORKER_COUNT);
    replica.registerService(ControlServices.COORDINATOR, () -> replicaEvents);
    replica.getRpcServer().registerMethod(ECHO, (_, request) -> request);
    address = TestCluster.listenOnPort(replica, port);
  }

  private NodeCredentials issueCredentials(NodeIdentity identity) {
    return authority.issueCredentials(identity, List.of());
  }

  /** Counts this process's descriptors of established sockets whose local port is the node's. */
  private static long countAcceptedDescriptors(NodeAddress node) throws IOException {
    Set<String> openFiles = new HashSet<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          openFiles.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It has been closed since the listing.
        }
      }
    }
    return listSockets(LOCAL_PORT_COLUMN, node)
        .map(columns -> "socket:[" + columns[INODE_COLUMN] + "]")
        .distinct()
        .filter(openFiles::contains)
        .count();
  }

  private long countUnreadBytesOfWorker() throws IOException {
    return listSockets(REMOTE_PORT_COLUMN, address)
        .mapToLong(columns -> Long.parseLong(columns[RECEIVE_QUEUE_COLUMN], 16))
        .sum();
  }

  /** Lists the established sockets that have the port of {@code node} in {@code portColumn}. */
  private static Stream<String[]> listSockets(int portColumn, NodeAddress node) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/self/net/tcp"), Path.of("/proc/self/net/tcp6"))) {
      if (Files.exists(table)) {
        lines.addAll(Files.readAllLines(table));
      }
    }
    return lines.stream()
        .map(line -> line.trim().split("[ :]+"))
        .filter(columns -> columns[portColumn].equals("%04X".formatted(node.port())))
        .filter(columns -> columns[STATE_COLUMN].equals("01"));
  }

  private static BytesValue createRequest(int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);
    return BytesValue.of(ByteString.copyFrom(content));
  }
}
