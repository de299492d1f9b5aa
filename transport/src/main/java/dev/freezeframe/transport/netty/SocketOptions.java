package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.TrafficClass;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.unix.IntegerUnixChannelOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel detect unreachable peers and limits its retransmission backoff, so traffic
 * resumes soon after a partition heals. A stalled peer process is not affected, since its kernel
 * still acknowledges.
 */
final class SocketOptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketOptions.class);

  private static final int IPPROTO_TCP = 6;
  private static final IntegerUnixChannelOption TCP_THIN_LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", IPPROTO_TCP, 16);
  private static final IntegerUnixChannelOption TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);

  /** The lowest value that the kernel accepts. */
  private static final int MAX_RETRANSMISSION_TIMEOUT_MILLIS = 1_000;

  /** Ends soon after the kernel's linear retransmissions, but survives one lost keepalive probe. */
  private static final int OUTBOUND_CONTROL_TIMEOUT_MILLIS = 2_100;

  private static final int DEFAULT_TIMEOUT_MILLIS = 10_000;
  private static final int DEFAULT_KEEPALIVE_IDLE_SECONDS = 5;

  private SocketOptions() {}

  static void configureOutbound(Channel channel, TrafficClass trafficClass) {
    switch (trafficClass) {
      case CONTROL -> configureSocket(channel, OUTBOUND_CONTROL_TIMEOUT_MILLIS, 1);
      case DATA -> configureSocket(channel, DEFAULT_TIMEOUT_MILLIS, DEFAULT_KEEPALIVE_IDLE_SECONDS);
    }
  }

  /** Only the outbound end reconnects, so the inbound end gains nothing from a short timeout. */
  static void configureInbound(Channel channel) {
    configureSocket(channel, DEFAULT_TIMEOUT_MILLIS, DEFAULT_KEEPALIVE_IDLE_SECONDS);
  }

  private static void configureSocket(
      Channel channel, int userTimeoutMillis, int keepaliveIdleSeconds) {
    EpollSocketChannelConfig config = (EpollSocketChannelConfig) channel.config();
    config
        .setTcpNoDelay(true)
        .setTcpUserTimeout(userTimeoutMillis)
        .setKeepAlive(true)
        .setTcpKeepIdle(keepaliveIdleSeconds)
        .setTcpKeepIntvl(1)
        .setOption(TCP_THIN_LINEAR_TIMEOUTS, 1);
    try {
      config.setOption(TCP_RTO_MAX_MS, MAX_RETRANSMISSION_TIMEOUT_MILLIS);
    } catch (ChannelException e) {
      LOGGER.debug("TCP_RTO_MAX_MS needs Linux 6.15; retransmission backoff is not capped", e);
    }
  }
}
