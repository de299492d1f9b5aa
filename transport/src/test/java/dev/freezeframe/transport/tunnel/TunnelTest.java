package dev.freezeframe.transport.tunnel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeIdentity;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs on one thread, with a manual clock and carriers that deliver only when told to. */
class TunnelTest {
  private static final byte[] DIRECTIVE = {8, 1};
  private static final int LARGE_FRAME_BYTES = 8 << 20;

  /** A window, and the byte of flags of each of its segments. */
  private static final int MAX_WINDOW_BYTES =
      SendWindow.MIN_BYTES + SendWindow.MIN_BYTES / Segment.MAX_PAYLOAD_BYTES;

  private final EmbeddedChannel eventLoop = new EmbeddedChannel();
  private long nowNanos;
  private final TunnelScheduler scheduler =
      new TunnelScheduler(eventLoop.eventLoop(), () -> nowNanos);
  private final Endpoint leader = new Endpoint();
  private final Endpoint worker = new Endpoint();

  @BeforeEach
  void freezeTime() {
    eventLoop.freezeTime();
  }

  @Test
  void deliversFramesOfAllSizesInOrderAndApartFromThoseOfTheService() throws IOException {
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int length = Segment.MAX_PAYLOAD_BYTES - 10;
        length < Segment.MAX_PAYLOAD_BYTES;
        length++) {
      for (int frameBytes : new int[] {length, 0, 1, random.nextInt(300_000)}) {
        frames.add(new byte[frameBytes]);
        random.nextBytes(frames.getLast());
        leader.getTunnel().send(frames.getLast());
      }
      leader.send(DIRECTIVE);
      leader.send(new byte[0]);
      while (leader.countSentBytes() > 0) {
        completeRoundTrip(Duration.ZERO);
      }
    }

    assertThat(worker.tunnelEvents.frames).containsExactlyElementsOf(frames);
    assertThat(worker.serviceEvents.frames).hasSize(20).containsOnly(DIRECTIVE, new byte[0]);
    assertThat(leader.serviceEvents.frames).isEmpty();
  }

  @Test
  void frameOfTheServiceWaitsBehindOneWindowThroughoutALargeReply() throws IOException {
    leader.getTunnel().send(new byte[LARGE_FRAME_BYTES]);
    assertThat(leader.getTunnel().isWritable()).isFalse();

    while (worker.tunnelEvents.frames.isEmpty()) {
      assertThat(leader.countSentBytes()).isBetween(1, MAX_WINDOW_BYTES);
      completeRoundTrip(Duration.ofMillis(1));
    }

    assertThat(leader.tunnelEvents.writableCount).isOne();
  }

  @Test
  void smallFramesShareAnAcknowledgementAndNeverExhaustTheWindow() throws IOException {
    int acknowledgementCount = 0;
    for (int index = 0; index < 1_000; index++) {
      leader.getTunnel().send(new byte[252]);
      leader.deliverFrames(worker);
      acknowledgementCount += worker.sentFrames.size();
      worker.deliverFrames(leader);
    }

    assertThat(worker.tunnelEvents.frames).hasSize(1_000);
    assertThat(acknowledgementCount).isEqualTo(1_000 / 16);
  }

  @Test
  void windowGrowsForADistantPeerAndShrinksWhenAQueueForms() throws IOException {
    leader.getTunnel().send(new byte[LARGE_FRAME_BYTES]);

    for (int index = 0; index < 5; index++) {
      completeRoundTrip(Duration.ofMillis(16));
    }
    assertThat(leader.countSentBytes() / SendWindow.MIN_BYTES).isEqualTo(8);

    for (int index = 0; index < 8; index++) {
      completeRoundTrip(Duration.ofMillis(40));
    }
    assertThat(leader.countSentBytes()).isBetween(1, MAX_WINDOW_BYTES);
  }

  @Test
  void tunnelsShareABudgetThatUnresponsivePeersHoldOnlyBriefly() throws IOException {
    byte[] reply = new byte[LARGE_FRAME_BYTES];
    List<Endpoint> unresponsive = Stream.generate(Endpoint::new).limit(32).toList();
    unresponsive.forEach(endpoint -> endpoint.getTunnel().send(reply));
    leader.getTunnel().send(new byte[] {1});

    assertThat(unresponsive.stream().mapToInt(Endpoint::countSentBytes).sum())
        .isCloseTo(TunnelScheduler.BUDGET_BYTES, within(100));
    assertThat(leader.countSentBytes()).isZero();

    advanceTime(TunnelScheduler.CHARGE_DURATION);
    leader.deliverFrames(worker);

    assertThat(worker.tunnelEvents.frames).containsExactly(new byte[] {1});
  }

  @Test
  void closesWithItsCarrier() {
    IOException cause = new IOException("reset");

    leader.handler.onClosed(leader, cause);
    eventLoop.runPendingTasks();

    assertThat(leader.tunnelEvents.closeCauses).containsExactly(cause);
    assertThat(leader.serviceEvents.closeCauses).containsExactly(cause);
    assertThat(leader.getTunnel().send(new byte[1])).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"04", "000000", "000000000201", "00ffffffff"})
  void malformedSegmentClosesTheCarrier(String segment) throws IOException {
    leader.send(HexFormat.of().parseHex(segment));

    leader.deliverFrames(worker);

    assertThat(worker.isWritable()).isFalse();
    assertThat(worker.tunnelEvents.frames).isEmpty();
  }

  private void completeRoundTrip(Duration duration) throws IOException {
    leader.deliverFrames(worker);
    advanceTime(duration);
    worker.deliverFrames(leader);
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    eventLoop.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
    eventLoop.runPendingTasks();
  }

  /** One end of a carrier. */
  private final class Endpoint implements FrameConnection {
    final Events serviceEvents = new Events();
    final Events tunnelEvents = new Events();
    final FrameHandler handler = new CarrierHandler(serviceEvents, () -> tunnelEvents, scheduler);
    final Queue<byte[]> sentFrames = new ArrayDeque<>();
    private boolean closed;

    Endpoint() {
      handler.onOpen(this);
      eventLoop.runPendingTasks();
    }

    FrameConnection getTunnel() {
      return tunnelEvents.connections.getFirst();
    }

    int countSentBytes() {
      eventLoop.runPendingTasks();
      return sentFrames.stream().mapToInt(frame -> frame.length).sum();
    }

    void deliverFrames(Endpoint receiver) throws IOException {
      eventLoop.runPendingTasks();
      while (!sentFrames.isEmpty()) {
        receiver.handler.onFrame(receiver, sentFrames.remove());
      }
      eventLoop.runPendingTasks();
    }

    @Override
    public NodeIdentity getPeer() {
      return NodeIdentity.ofWorker("peer");
    }

    @Override
    public boolean send(byte[] frame) {
      return sentFrames.add(frame);
    }

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private static final class Events implements FrameHandler {
    final List<FrameConnection> connections = new ArrayList<>();
    final List<byte[]> frames = new ArrayList<>();
    final List<IOException> closeCauses = new ArrayList<>();
    int writableCount;

    @Override
    public void onOpen(FrameConnection connection) {
      connections.add(connection);
    }

    @Override
    public void onFrame(FrameConnection connection, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onWritable(FrameConnection connection) {
      writableCount++;
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      closeCauses.add(cause);
    }
  }
}
