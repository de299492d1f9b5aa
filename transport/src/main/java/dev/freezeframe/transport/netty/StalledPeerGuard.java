package dev.freezeframe.transport.netty;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/**
 * Suspends {@code TCP_USER_TIMEOUT} while the peer's receive window is closed and its kernel
 * answers the window probes. The option also limits how long data may wait for the window, so it
 * would otherwise disconnect a peer process that is merely stalled.
 */
final class StalledPeerGuard extends ChannelOutboundHandlerAdapter {
  /** Less than half of the shortest timeout, which counts from the first window probe. */
  private static final int CHECK_INTERVAL_MS = 1_000;

  /** Rules out a probe that is still in flight. */
  private static final int MIN_UNANSWERED_PROBE_COUNT = 2;

  private final EpollSocketChannel channel;
  private int suspendedTimeoutMs;
  private boolean checkScheduled;
  private boolean flushedSinceCheck;

  StalledPeerGuard(EpollSocketChannel channel) {
    this.channel = channel;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    flushedSinceCheck = true;
    if (!checkScheduled) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    checkScheduled = true;
    var _ =
        channel.eventLoop().schedule(this::checkWindow, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void checkWindow() {
    checkScheduled = false;
    if (!channel.isActive()) {
      return;
    }
    EpollTcpInfo state = channel.tcpInfo();
    // The kernel backs off without unacknowledged data only while it probes a closed window.
    boolean isProbing = state.backoff() > 0 && state.unacked() == 0;
    setSuspended(isProbing && state.probes() < MIN_UNANSWERED_PROBE_COUNT);
    if (isProbing || flushedSinceCheck || state.lastDataSent() < 2 * CHECK_INTERVAL_MS) {
      scheduleCheck();
    }
    flushedSinceCheck = false;
  }

  private void setSuspended(boolean suspended) {
    if (suspended && suspendedTimeoutMs == 0) {
      suspendedTimeoutMs = channel.config().getTcpUserTimeout();
      channel.config().setTcpUserTimeout(0);
    } else if (!suspended && suspendedTimeoutMs != 0) {
      channel.config().setTcpUserTimeout(suspendedTimeoutMs);
      suspendedTimeoutMs = 0;
    }
  }
}
