package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Learns, for all receivers of one worker, when other workers were last reachable. A probe is a
 * pull without a sender, which is answered at once. Any other bytes count as well, since on a slow
 * link the answer waits behind messages.
 */
final class PeerProbes {
  private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private static final class Peer {
    final WorkerAddress worker;
    final ChannelPull probe;
    OptionalLong answerNanos = OptionalLong.empty();
    OptionalLong unansweredProbeNanos = OptionalLong.empty();

    Peer(WorkerAddress worker, int index) {
      this.worker = worker;
      this.probe = ChannelPull.newBuilder().setSerial(index).build();
    }
  }

  private final WorkerContext context;
  private final Map<WorkerAddress, Peer> peersByWorker = new HashMap<>();
  private final List<Peer> peersBySerial = new ArrayList<>();

  PeerProbes(WorkerContext context) {
    this.context = context;
  }

  /**
   * Returns whether one of {@code workers} has been heard from since {@code startNanos}, or there
   * is none. Otherwise probes them.
   */
  boolean probeAnyWorker(List<WorkerAddress> workers, long startNanos) {
    for (WorkerAddress worker : workers) {
      if (hasContactSince(worker, startNanos)) {
        return true;
      }
    }
    workers.forEach(this::probeWorker);
    return workers.isEmpty();
  }

  private boolean hasContactSince(WorkerAddress worker, long startNanos) {
    Peer peer = peersByWorker.get(worker);
    return (peer != null && isAtOrAfter(peer.answerNanos, startNanos))
        || isAtOrAfter(context.network.findLastReadNanos(worker), startNanos);
  }

  private void probeWorker(WorkerAddress worker) {
    Peer peer = peersByWorker.computeIfAbsent(worker, this::addPeer);
    if (!isAtOrAfter(peer.unansweredProbeNanos, context.getNanoTime() - MIN_PROBE_INTERVAL_NANOS)) {
      sendProbe(peer);
    }
  }

  void handleAnswer(ChannelData answer) {
    if (answer.getSerial() >= 0 && answer.getSerial() < peersBySerial.size()) {
      Peer peer = peersBySerial.get((int) answer.getSerial());
      peer.answerNanos = OptionalLong.of(context.getNanoTime());
      peer.unansweredProbeNanos = OptionalLong.empty();
    }
  }

  private Peer addPeer(WorkerAddress worker) {
    peersBySerial.add(new Peer(worker, peersBySerial.size()));
    return peersBySerial.getLast();
  }

  private void sendProbe(Peer peer) {
    peer.unansweredProbeNanos = OptionalLong.of(context.getNanoTime());
    context.network.sendProbe(peer.worker, peer.probe);
  }

  private static boolean isAtOrAfter(OptionalLong nanos, long startNanos) {
    return nanos.isPresent() && nanos.getAsLong() - startNanos >= 0;
  }
}
