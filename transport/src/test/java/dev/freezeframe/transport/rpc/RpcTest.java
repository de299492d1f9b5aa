package dev.freezeframe.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TestCluster;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RpcTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final StringValue REQUEST = StringValue.of("request");
  private static final RpcMethod<StringValue, StringValue> ECHO =
      createMethod("echo", NodeRole.WORKER);
  private static final RpcMethod<StringValue, StringValue> CUSTOM =
      createMethod("custom", NodeRole.WORKER);
  private static final StreamMethod<StringValue> STREAM =
      StreamMethod.of("stream", StringValue.parser(), NodeRole.WORKER);

  private final TestCluster cluster = new TestCluster();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private Transport serverTransport;
  private Transport clientTransport;
  private RpcServer server;
  private RpcClient client;
  private NodeAddress address;

  @BeforeEach
  void startNodes() throws IOException {
    serverTransport = cluster.createTransport(NodeIdentity.ofCoordinator("server"));
    clientTransport = cluster.createTransport(NodeIdentity.ofWorker("client"));
    server = serverTransport.getRpcServer();
    client = clientTransport.getRpcClient();
    server.registerMethod(ECHO, (_, request) -> request);
    address = TestCluster.listenOnPort(serverTransport, 0);
  }

  @AfterEach
  void stopNodes() {
    cluster.close();
    executor.close();
  }

  @Test
  void matchesConcurrentCallsWithTheirResponses() throws Exception {
    List<Future<StringValue>> responses = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      StringValue request = StringValue.of("x".repeat(index));
      responses.add(executor.submit(() -> client.call(address, ECHO, request, TIMEOUT)));
    }

    for (int index = 0; index < responses.size(); index++) {
      assertThat(responses.get(index).get().getValue()).hasSize(index);
    }
  }

  @Test
  void returnsResponseLargerThanTheWindow() throws Exception {
    StringValue request = StringValue.of("x".repeat(5 * MultiplexedStream.WINDOW_BYTES));

    assertThat(client.call(address, ECHO, request, TIMEOUT)).isEqualTo(request);
  }

  @Test
  void compressedStreamDeliversChunksOfAnySizeAndEntropy() throws Exception {
    Random random = new Random(1);
    List<byte[]> parts = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      byte[] part = new byte[1 + random.nextInt(1 << (6 + index % 15))];
      if (index % 4 == 0) {
        random.nextBytes(part);
      } else {
        Arrays.fill(part, 0, part.length / 2, (byte) index);
      }
      parts.add(part);
    }
    server.registerStream(
        STREAM,
        (_, _, stream) -> {
          stream.enableCompression();
          stream.getInputStream().transferTo(stream.getOutputStream());
        });

    try (RpcStream stream = client.openStream(address, STREAM, REQUEST, TIMEOUT)) {
      stream.enableCompression();
      for (byte[] part : parts) {
        stream.getOutputStream().write(part);
        assertThat(stream.getInputStream().readNBytes(part.length)).isEqualTo(part);
      }
    }
  }

  @Test
  void refusesUnknownMethodAndForbiddenRole() {
    var restricted = createMethod("restricted", NodeRole.COORDINATOR);
    server.registerMethod(restricted, (_, request) -> request);

    assertThat(getErrorCode(() -> client.call(address, CUSTOM, REQUEST, TIMEOUT)))
        .isEqualTo(RpcErrorCode.UNKNOWN_METHOD);
    assertThat(getErrorCode(() -> client.call(address, restricted, REQUEST, TIMEOUT)))
        .isEqualTo(RpcErrorCode.PERMISSION_DENIED);
  }

  @Test
  void timesOutWithoutAffectingLaterCalls() throws Exception {
    Semaphore handlerBlock = new Semaphore(0);
    server.registerMethod(
        CUSTOM,
        (_, _) -> {
          handlerBlock.acquire();
          return StringValue.of("late");
        });

    assertThat(getErrorCode(() -> client.call(address, CUSTOM, REQUEST, Duration.ofMillis(200))))
        .isEqualTo(RpcErrorCode.TIMEOUT);
    handlerBlock.release();
    assertThat(client.call(address, ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
  }

  @Test
  void transfersConcurrentStreamsInBothDirections() throws Exception {
    registerEchoStream();
    byte[] expected = new byte[6_000_001];
    new Random(1).nextBytes(expected);
    List<Future<byte[]>> results = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      RpcStream stream = client.openStream(address, STREAM, REQUEST, TIMEOUT);
      var _ =
          executor.submit(
              () -> {
                try (OutputStream output = stream.getOutputStream()) {
                  output.write(expected);
                }
                return null;
              });
      results.add(executor.submit(() -> stream.getInputStream().readAllBytes()));
    }

    for (Future<byte[]> result : results) {
      assertThat(result.get()).isEqualTo(expected);
    }
  }

  @Test
  void transfersChunksWhoseBoundariesDifferAtBothEnds() throws Exception {
    ByteBuffer expected = ByteBuffer.allocate(10 * MultiplexedStream.WINDOW_BYTES);
    new Random(1).ints(expected.capacity() / Integer.BYTES).forEach(expected::putInt);
    server.registerStream(
        STREAM,
        (_, _, stream) -> {
          Random random = new Random(2);
          for (ByteBuffer source = expected.duplicate().clear(); source.hasRemaining(); ) {
            stream.getOutputStream().write(source.get());
            stream.sendChunks(
                Math.min(random.nextInt(3_000_000), source.remaining()),
                chunk -> {
                  while (chunk.hasRemaining()) {
                    chunk.put(source.get());
                  }
                });
          }
        });
    ByteBuffer actual = ByteBuffer.allocate(expected.capacity());
    Random random = new Random(3);

    try (RpcStream stream = client.openStream(address, STREAM, REQUEST, TIMEOUT)) {
      while (actual.hasRemaining()) {
        actual.put((byte) stream.getInputStream().read());
        stream.receiveChunks(Math.min(random.nextInt(3_000_000), actual.remaining()), actual::put);
      }

      assertThat(actual.flip()).isEqualTo(expected.flip());
      assertThatThrownBy(() -> stream.receiveChunks(1, _ -> {})).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void keepsTheOrderOfABacklogOfChunksOfManySizes() throws Exception {
    byte[] expected = new byte[MultiplexedStream.WINDOW_BYTES];
    Random random = new Random(1);
    random.nextBytes(expected);
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    server.registerStream(
        STREAM,
        (_, _, stream) -> {
          for (int offset = 0; offset < expected.length; ) {
            int length = Math.min(random.nextInt(400_000), expected.length - offset);
            stream.getOutputStream().write(expected, offset, length);
            offset += length;
          }
          written.complete(true);
        });

    try (RpcStream stream = client.openStream(address, STREAM, REQUEST, TIMEOUT)) {
      written.join();
      // The response follows the stream's chunks on the same connection.
      client.call(address, ECHO, REQUEST, TIMEOUT);

      assertThat(stream.getInputStream().readAllBytes()).isEqualTo(expected);
    }
  }

  @Test
  void blocksOnlyTheWriterOfAnUnreadStreamUntilItIsCancelled() throws Exception {
    AtomicInteger writtenBytes = new AtomicInteger();
    CompletableFuture<RpcErrorCode> writeError = new CompletableFuture<>();
    server.registerStream(
        STREAM,
        (_, _, stream) ->
            writeError.complete(
                getErrorCode(
                    () -> {
                      while (true) {
                        stream.getOutputStream().write(new byte[1024]);
                        writtenBytes.addAndGet(1024);
                      }
                    })));

    try (var _ = client.openStream(address, STREAM, REQUEST, TIMEOUT)) {
      await().until(() -> writtenBytes.get() >= MultiplexedStream.WINDOW_BYTES);
      assertThat(client.call(address, ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
    }

    assertThat(writeError.get()).isEqualTo(RpcErrorCode.CANCELLED);
    assertThat(writtenBytes).hasValue(MultiplexedStream.WINDOW_BYTES);
  }

  @Test
  void deliversHandlerErrorAfterEarlierBytes() throws Exception {
    server.registerStream(
        STREAM,
        (_, _, stream) -> {
          stream.getOutputStream().write(200);
          throw new RpcException(RpcErrorCode.STALE, "attempt 1 is superseded");
        });

    try (RpcStream stream = client.openStream(address, STREAM, REQUEST, TIMEOUT)) {
      assertThat(stream.getInputStream().read()).isEqualTo(200);
      assertThat(getErrorCode(() -> stream.getInputStream().read())).isEqualTo(RpcErrorCode.STALE);
    }
  }

  @Test
  void failsStreamsAndCallsWhenThePeerStops() throws Exception {
    registerEchoStream();
    RpcStream stream = client.openStream(address, STREAM, REQUEST, TIMEOUT);

    serverTransport.close();

    assertThat(getErrorCode(() -> stream.getInputStream().read()))
        .isEqualTo(RpcErrorCode.UNAVAILABLE);
    assertThat(getErrorCode(() -> client.call(address, ECHO, REQUEST, TIMEOUT)))
        .isEqualTo(RpcErrorCode.UNAVAILABLE);
  }

  @Test
  void losesNoCallToIdleExpiry() throws Exception {
    RpcClient expiringClient = new PooledRpcClient(clientTransport, Duration.ofMillis(2));

    for (int index = 0; index < 60; index++) {
      assertThat(expiringClient.call(address, ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
      Thread.sleep(index % 6);
    }
  }

  private void registerEchoStream() {
    server.registerStream(
        STREAM, (_, _, stream) -> stream.getInputStream().transferTo(stream.getOutputStream()));
  }

  private static RpcMethod<StringValue, StringValue> createMethod(String name, NodeRole role) {
    return RpcMethod.of(name, StringValue.parser(), StringValue.parser(), role);
  }

  private static RpcErrorCode getErrorCode(ThrowingCallable operation) {
    return catchThrowableOfType(RpcException.class, operation).getCode();
  }
}
