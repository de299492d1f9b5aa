package dev.freezeframe.transport.tunnel;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds a {@link Tunnel} to each connection of a service, whose own handler sees none of it. Both
 * ends must use this class. It serves one connection at a time.
 */
public final class CarrierHandler implements FrameHandler {
  private final FrameHandler serviceHandler;
  private final Supplier<FrameHandler> tunnelHandlers;
  private final TunnelScheduler scheduler;
  private @Nullable Tunnel tunnel;

  /** {@code tunnelHandlers} is called for each tunnel, after the previous one's last event. */
  public CarrierHandler(
      FrameHandler serviceHandler,
      Supplier<FrameHandler> tunnelHandlers,
      TunnelScheduler scheduler) {
    this.serviceHandler = serviceHandler;
    this.tunnelHandlers = tunnelHandlers;
    this.scheduler = scheduler;
  }

  @Override
  public Duration getHandshakeDelay() {
    return serviceHandler.getHandshakeDelay();
  }

  @Override
  public void onOpen(FrameConnection connection) {
    Tunnel opened = new Tunnel(connection, scheduler);
    tunnel = opened;
    scheduler.execute(() -> opened.open(tunnelHandlers.get()));
    serviceHandler.onOpen(connection);
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] frame) throws IOException {
    if (!Segment.isSegment(frame)) {
      serviceHandler.onFrame(connection, frame);
      return;
    }
    // The segment has left the carrier. The windows of the RPC streams bound what accumulates.
    if (Segment.hasFlag(frame, Segment.REQUESTS_ACKNOWLEDGEMENT)) {
      connection.send(Segment.encodeParts(Segment.ACKNOWLEDGEMENT, List.of()));
    }
    Tunnel receiver = requireNonNull(tunnel);
    scheduler.execute(() -> receiver.receiveSegment(frame));
  }

  @Override
  public void onWritable(FrameConnection connection) {
    serviceHandler.onWritable(connection);
  }

  @Override
  public void onClosed(FrameConnection connection, IOException cause) {
    Tunnel closed = tunnel;
    tunnel = null;
    if (closed != null) {
      scheduler.execute(() -> closed.reportClose(cause));
    }
    serviceHandler.onClosed(connection, cause);
  }
}
