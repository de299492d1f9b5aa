package dev.freezeframe.worker.channel;

import static dev.freezeframe.worker.channel.HandshakeLimiter.MAX_ACTIVE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.worker.channel.HandshakeLimiter.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
  private static final int PEER_COUNT = 2_000;

  private final ManualControlThread thread = new ManualControlThread();
  private final HandshakeLimiter limiter = new HandshakeLimiter(thread);
  private final List<Integer> startedPeers = new ArrayList<>();
  private final List<Handshake> handshakes =
      IntStream.range(0, PEER_COUNT)
          .<Handshake>mapToObj(peer -> () -> startedPeers.add(peer))
          .toList();

  @BeforeEach
  void addHandshakes() {
    handshakes.forEach(limiter::addHandshake);
    thread.runDueActions();
  }

  @Test
  void endedHandshakeFreesExactlyOneSlot() {
    limiter.removeHandshake(handshakes.getFirst());
    limiter.removeHandshake(handshakes.getFirst());
    thread.runDueActions();

    assertThat(startedPeers).hasSize(MAX_ACTIVE_COUNT + 1);
  }

  @Test
  void stalledPeersDoNotBlockOthers() {
    thread.advanceTime(HandshakeLimiter.SLOT_TIMEOUT);

    assertThat(startedPeers).hasSize(2 * MAX_ACTIVE_COUNT);
  }

  @Test
  void cancelledHandshakeNeverStarts() {
    limiter.removeHandshake(handshakes.getLast());
    thread.runUntilIdle();

    assertThat(startedPeers).isEqualTo(IntStream.range(0, PEER_COUNT - 1).boxed().toList());
  }
}
