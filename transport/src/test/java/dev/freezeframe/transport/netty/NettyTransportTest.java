package dev.freezeframe.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.ConnectionRequest;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TestCluster;
import dev.freezeframe.transport.TrafficClass;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyTransportTest {
  private static final FrameService CONTROL =
      FrameService.of("control", TrafficClass.CONTROL, NodeRole.WORKER);
  private static final FrameService DATA =
      FrameService.of("data", TrafficClass.DATA, NodeRole.WORKER);

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final RecordingHandler serverEvents = new RecordingHandler();
  private final RecordingHandler clientEvents = new RecordingHandler();
  private Transport server;
  private Transport client;
  private NodeAddress address;

  @BeforeEach
  void startNodes() throws IOException {
    startServer(0);
    client = cluster.createTransport(NodeIdentity.ofWorker("client"));
  }

  @Test
  void deliversFramesInOrderWithAuthenticatedIdentities() throws Exception {
    client.connect(address, DATA, clientEvents);
    FrameConnection connection = clientEvents.opened.take();
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int length : new int[] {0, 1, 16_380, 0, 70_000, 5_000_000, 3}) {
      frames.add(new byte[length]);
      random.nextBytes(frames.getLast());
      connection.send(frames.getLast());
    }

    for (byte[] expected : frames) {
      assertThat(serverEvents.frames.take()).isEqualTo(expected);
    }
    assertThat(serverEvents.opened.take().getPeer()).isEqualTo(client.getIdentity());
  }

  @Test
  void runsOnlyControlHandlersOnTheControlExecutor() throws Exception {
    Thread controlThread = server.getControlExecutor().submit(Thread::currentThread).get();

    client.connect(address, CONTROL, clientEvents);
    assertThat(serverEvents.threads.take()).isSameAs(controlThread);
    client.connect(address, DATA, clientEvents);
    assertThat(serverEvents.threads.take()).isNotSameAs(controlThread);
  }

  @Test
  void refusesRoleThatTheServiceDoesNotAllow() throws Exception {
    FrameService raft = FrameService.of("raft", TrafficClass.CONSENSUS, NodeRole.COORDINATOR);
    server.registerService(raft, () -> serverEvents);

    client.connect(address, raft, clientEvents);

    assertThat(clientEvents.closed.take())
        .hasMessageContaining("WORKER may not use service 'raft'");
    assertThat(serverEvents.opened).isEmpty();
  }

  @Test
  void refusesWorkerThatAnswersAtACoordinatorAddress() throws Exception {
    var expected =
        new NodeAddress(NodeIdentity.ofCoordinator("server"), "localhost", address.port());

    client.connect(expected, CONTROL, clientEvents);

    assertThat(clientEvents.closed.take())
        .hasMessage("expected COORDINATOR server but reached WORKER server");
    assertThat(clientEvents.opened).isEmpty();
  }

  @Test
  void refusesCertificateOfAnotherCluster() throws Exception {
    NodeCredentials foreign =
        CertificateAuthority.create("other").issueCredentials(client.getIdentity(), List.of());
    var credentials =
        new NodeCredentials(
            foreign.privateKey(), foreign.certificate(), cluster.getAuthority().getCertificate());

    cluster.createTransport(credentials).connect(address, CONTROL, clientEvents);

    clientEvents.closed.take();
    assertThat(clientEvents.opened).isEmpty();
    assertThat(serverEvents.opened).isEmpty();
  }

  @Test
  void raftHandshakeDoesNotWaitForThoseOfWorkers() throws Exception {
    FrameService raft = FrameService.of("raft", TrafficClass.CONSENSUS, NodeRole.values());
    server.registerService(raft, () -> serverEvents);
    Semaphore gate = new Semaphore(0);
    int blockedCount = Runtime.getRuntime().availableProcessors();
    for (int index = 0; index < blockedCount; index++) {
      TlsContexts.getVerificationExecutor(TrafficClass.CONTROL)
          .execute(gate::acquireUninterruptibly);
    }
    try {
      client.connect(address, raft, clientEvents);

      assertThat(clientEvents.opened.poll(1, TimeUnit.MINUTES)).isNotNull();
    } finally {
      gate.release(blockedCount);
    }
  }

  @Test
  void replicaAtItsCapacityRefusesWorkersButNotRaft() throws Exception {
    FrameService raft = FrameService.of("raft", TrafficClass.CONSENSUS, NodeRole.values());
    NodeCredentials credentials =
        cluster.getAuthority().issueCredentials(NodeIdentity.ofCoordinator("full"), List.of());
    try (Transport replica = NettyTransport.create(credentials, /* maxWorkerCount= */ 1)) {
      replica.registerService(CONTROL, () -> serverEvents);
      replica.registerService(raft, () -> serverEvents);
      NodeAddress replicaAddress = TestCluster.listenOnPort(replica, 0);
      client.connect(replicaAddress, CONTROL, clientEvents);
      FrameConnection admitted = clientEvents.opened.take();

      client.connect(replicaAddress, CONTROL, clientEvents);
      assertThat(clientEvents.closed.take()).hasMessageContaining("capacity of 1 workers");
      client.connect(replicaAddress, raft, clientEvents);
      clientEvents.opened.take();

      admitted.close();
      serverEvents.closed.take();
      client.connectPersistently(replicaAddress, CONTROL, clientEvents);
      assertThat(clientEvents.opened.take().isWritable()).isTrue();
    }
  }

  @Test
  void refusesAnotherProtocolVersion() {
    var request = ConnectionRequest.newBuilder().setProtocolVersion(99).build();

    assertThatThrownBy(
            () -> new InboundHandshake(Map.of()).selectService(request, client.getIdentity()))
        .hasMessageContaining("wire protocol version 99");
  }

  @Test
  void refusesOversizedFrameBeforeAllocatingIt() {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());

    assertThatThrownBy(() -> channel.writeInbound(Unpooled.copyInt(-1)))
        .hasMessageContaining("frame of 4294967295 bytes exceeds the limit");
  }

  @Test
  void reportsWritabilityAfterThePeerResumesReading() throws Exception {
    client.connect(address, CONTROL, clientEvents);
    FrameConnection connection = clientEvents.opened.take();
    Semaphore serverBlock = blockServer();
    for (int index = 0; index < 32; index++) {
      connection.send(new byte[1 << 20]);
    }
    assertThat(connection.isWritable()).isFalse();
    client.getControlExecutor().submit(clientEvents.writable::drainPermits).get();

    serverBlock.release();

    clientEvents.writable.acquire();
    assertThat(connection.isWritable()).isTrue();
  }

  @Test
  void peerThatStopsReadingKeepsItsConnectionBeyondTheUserTimeout() throws Exception {
    client.connect(address, CONTROL, clientEvents);
    FrameConnection connection = clientEvents.opened.take();
    Semaphore serverBlock = blockServer();
    for (int index = 0; index < 32; index++) {
      connection.send(new byte[1 << 20]);
    }

    var failure = clientEvents.closed.poll(4, TimeUnit.SECONDS);
    serverBlock.release();

    assertThat(failure).isNull();
    for (int index = 0; index < 32; index++) {
      assertThat(serverEvents.frames.take()).hasSize(1 << 20);
    }
  }

  @Test
  void closesConnectionWhoseQueueOverflows() throws Exception {
    client.connect(address, CONTROL, clientEvents);
    FrameConnection connection = clientEvents.opened.take();
    byte[] frame = new byte[1 << 20];

    // Nothing is flushed while the event loop runs this task.
    client
        .getControlExecutor()
        .execute(
            () -> {
              for (int index = 0;
                  index <= FrameConnection.MAX_QUEUED_BYTES / frame.length;
                  index++) {
                connection.send(frame);
              }
            });

    assertThat(clientEvents.closed.take()).hasMessageContaining("send queue exceeds");
    assertThat(connection.send(frame)).isFalse();
  }

  @Test
  void reconnectsAfterThePeerRestarts() throws Exception {
    FrameConnection connection = client.connectPersistently(address, CONTROL, clientEvents);
    clientEvents.opened.take();

    server.close();
    clientEvents.closed.take();
    assertThat(connection.send(new byte[] {1})).isFalse();
    startServer(address.port());

    clientEvents.opened.take();
    assertThat(connection.send(new byte[] {2})).isTrue();
    assertThat(serverEvents.frames.take()).containsExactly(2);
    assertThat(clientEvents.closed).isEmpty();
  }

  @Test
  void delaysHandshakeAsTheHandlerRequests() throws Exception {
    clientEvents.handshakeDelay = Duration.ofSeconds(1);
    long startNanos = System.nanoTime();

    client.connectPersistently(address, CONTROL, clientEvents);
    serverEvents.opened.take();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(clientEvents.handshakeDelay);
  }

  private void startServer(int port) throws IOException {
    server = cluster.createTransport(NodeIdentity.ofWorker("server"));
    server.registerService(CONTROL, () -> serverEvents);
    server.registerService(DATA, () -> serverEvents);
    address = TestCluster.listenOnPort(server, port);
  }

  private Semaphore blockServer() {
    Semaphore semaphore = new Semaphore(0);
    server.getControlExecutor().execute(semaphore::acquireUninterruptibly);
    return semaphore;
  }
}
