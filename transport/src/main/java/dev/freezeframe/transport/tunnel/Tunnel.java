package dev.freezeframe.transport.tunnel;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeIdentity;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection inside another one, its carrier, with which it opens and closes. Its frames wait
 * here, where those of the carrier overtake them, and enter the carrier as {@link Segment}s.
 *
 * <p>The methods of {@link FrameConnection} are thread-safe. All others, and the handler, run on
 * the scheduler's thread, so the carrier's event loop never waits for a lock that the handler
 * takes.
 */
final class Tunnel implements FrameConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(Tunnel.class);

  /** Small calls share an acknowledgement, which would otherwise double their packets. */
  private static final int MIN_ACKNOWLEDGED_BYTES = 4 << 10;

  /** Lower than that of a socket, since the queues of thousands of tunnels are on the heap. */
  private static final int MAX_WRITABLE_BYTES = 2 * SendWindow.MIN_BYTES;

  private final FrameConnection carrier;
  private final TunnelScheduler scheduler;
  private final Queue<ByteBuffer> unsentFrames = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicBoolean isSendScheduled = new AtomicBoolean();
  private volatile boolean closing;

  // Confined to the scheduler's thread.
  private final SendWindow window = new SendWindow();
  private final Queue<TunnelScheduler.Charge> charges = new ArrayDeque<>();
  private final List<ByteBuffer> receivedParts = new ArrayList<>();
  private int receivedBytes;
  private int unchargedBytes;

  /** Present while the tunnel is open. */
  private @Nullable FrameHandler handler;

  Tunnel(FrameConnection carrier, TunnelScheduler scheduler) {
    this.carrier = carrier;
    this.scheduler = scheduler;
  }

  @Override
  public NodeIdentity getPeer() {
    return carrier.getPeer();
  }

  @Override
  public boolean send(byte[] frame) {
    sendAll(List.of(frame));
    return !closing;
  }

  @Override
  public void sendAll(List<byte[]> frames) {
    if (unsentBytes.get() >= MAX_QUEUED_BYTES) {
      close();
    }
    if (closing) {
      return;
    }
    for (byte[] frame : frames) {
      unsentBytes.addAndGet(frame.length);
      unsentFrames.add(ByteBuffer.wrap(frame));
    }
    if (!isSendScheduled.getAndSet(true)) {
      scheduler.execute(
          () -> {
            isSendScheduled.set(false);
            scheduler.scheduleTunnel(this);
          });
    }
  }

  @Override
  public boolean isWritable() {
    return !closing && unsentBytes.get() <= MAX_WRITABLE_BYTES;
  }

  /** Closes the carrier too. */
  @Override
  public void close() {
    closing = true;
    carrier.close();
  }

  void open(FrameHandler newHandler) {
    handler = newHandler;
    newHandler.onOpen(this);
  }

  /** Sends the next segment, and returns false if there is none or the window is full. */
  boolean sendSegment() {
    if (closing || handler == null || unsentFrames.isEmpty() || !window.isOpen()) {
      return false;
    }
    List<ByteBuffer> parts = new ArrayList<>();
    int flags = 0;
    int freeBytes = Segment.MAX_PAYLOAD_BYTES;
    int contentBytes = 0;
    while (freeBytes > Integer.BYTES && !unsentFrames.isEmpty()) {
      ByteBuffer frame = unsentFrames.element();
      int length = Math.min(frame.remaining(), freeBytes - Integer.BYTES);
      parts.add(frame.slice(frame.position(), length));
      freeBytes -= Integer.BYTES + length;
      contentBytes += length;
      if (frame.position(frame.position() + length).hasRemaining()) {
        flags |= Segment.CONTINUES;
      } else {
        unsentFrames.remove();
      }
    }
    int payloadBytes = Segment.MAX_PAYLOAD_BYTES - freeBytes;
    window.recordSend(payloadBytes);
    unchargedBytes += payloadBytes;
    if (unchargedBytes >= MIN_ACKNOWLEDGED_BYTES) {
      flags |= Segment.REQUESTS_ACKNOWLEDGEMENT;
      charges.add(scheduler.addCharge(unchargedBytes));
      unchargedBytes = 0;
    }
    carrier.send(Segment.encodeParts(flags, parts));

    long previousBytes = unsentBytes.getAndAdd(-contentBytes);
    if (previousBytes > MAX_WRITABLE_BYTES && previousBytes - contentBytes <= MAX_WRITABLE_BYTES) {
      handler.onWritable(this);
    }
    return true;
  }

  void receiveSegment(byte[] segment) {
    if (closing || handler == null) {
      return;
    }
    try {
      if (Segment.hasFlag(segment, Segment.ACKNOWLEDGEMENT)) {
        receiveAcknowledgement();
      } else {
        receiveParts(segment, handler);
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.atWarn().addKeyValue("peer", getPeer().nodeId()).setCause(e).log("tunnel failed");
      close();
    }
  }

  /** The last event. Charges remain until they expire. */
  void reportClose(IOException cause) {
    closing = true;
    unsentFrames.clear();
    if (handler != null) {
      handler.onClosed(this, cause);
    }
    handler = null;
  }

  private void receiveAcknowledgement() throws ProtocolException {
    TunnelScheduler.Charge charge = charges.poll();
    if (charge == null) {
      throw new ProtocolException("a tunnel received an acknowledgement that it did not request");
    }
    window.recordAcknowledgement(charge.byteCount, scheduler.releaseCharge(charge));
    scheduler.scheduleTunnel(this);
  }

  private void receiveParts(byte[] segment, FrameHandler receiver) throws IOException {
    List<ByteBuffer> parts = Segment.decodeParts(segment);
    int completePartCount = parts.size() - (Segment.hasFlag(segment, Segment.CONTINUES) ? 1 : 0);
    for (int index = 0; index < parts.size(); index++) {
      receivedParts.add(parts.get(index));
      receivedBytes += parts.get(index).remaining();
      if (receivedBytes > MAX_FRAME_BYTES) {
        throw new ProtocolException(
            "a tunneled frame exceeds the limit of " + MAX_FRAME_BYTES + " bytes");
      }
      if (index < completePartCount) {
        byte[] frame = new byte[receivedBytes];
        receivedParts.forEach(ByteBuffer.wrap(frame)::put);
        receivedParts.clear();
        receivedBytes = 0;
        receiver.onFrame(this, frame);
      }
    }
  }
}
