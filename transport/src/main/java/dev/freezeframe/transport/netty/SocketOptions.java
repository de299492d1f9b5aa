package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.TrafficClass;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel detect unreachable peers and limits its retransmission backoff, so traffic
 * resumes soon after a partition heals. A stalled peer process is not affected, since its kernel
 * still acknowledges and a {@link StalledPeerGuard} covers a full receive buffer.
 */
final class SocketOptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketOptions.class);

  private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);

  private static final int IPPROTO_TCP = 6;
  private static final RawUnixChannelOption TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, RENO.length);
  private static final IntegerUnixChannelOption TCP_THIN_LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", IPPROTO_TCP, 16);
  private static final IntegerUnixChannelOption TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);

  private static final IntegerUnixChannelOption SO_PRIORITY =
      new IntegerUnixChannelOption("SO_PRIORITY", /* level= */ 1, 12);

  /** The DSCP class AF21, "low-latency data" in RFC 4594, as the value of the TOS field. */
  private static final int LOW_LATENCY_TOS = 0x48;

  /** The highest priority that needs no privilege. The kernel's queues send its packets first. */
  private static final int INTERACTIVE_PRIORITY = 6;

  /** What has entered the kernel's send buffer can no longer be overtaken. */
  private static final int MAX_UNSENT_CONTROL_BYTES = 128 << 10;

  /** The lowest value that the kernel accepts. */
  private static final int MAX_RETRANSMISSION_TIMEOUT_MS = 1_000;

  /** Ends soon after the kernel's linear retransmissions, but survives one lost keepalive probe. */
  private static final int OUTBOUND_CONTROL_TIMEOUT_MS = 2_100;

  private static final int DEFAULT_TIMEOUT_MS = 10_000;
  private static final int DEFAULT_KEEPALIVE_IDLE_SECONDS = 5;

  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Rules out a single lost packet. */
  private static final int MIN_RETRANSMISSION_COUNT = 2;

  private SocketOptions() {}

  static boolean isRetransmitting(Channel channel) {
    return ((EpollSocketChannel) channel).tcpInfo().retransmits() >= MIN_RETRANSMISSION_COUNT;
  }

  static void configureOutbound(Channel channel, TrafficClass trafficClass) {
    configureInbound(channel, trafficClass);
    // Only the outbound end reconnects, so the inbound end gains nothing from a short timeout.
    if (trafficClass != TrafficClass.DATA) {
      ((EpollSocketChannelConfig) channel.config())
          .setTcpUserTimeout(OUTBOUND_CONTROL_TIMEOUT_MS)
          .setTcpKeepIdle(1);
    }
  }

  static void configureInbound(Channel channel, TrafficClass trafficClass) {
    channel.pipeline().addFirst(new StalledPeerGuard((EpollSocketChannel) channel));
    EpollSocketChannelConfig config = (EpollSocketChannelConfig) channel.config();
    config
        .setTcpNoDelay(true)
        .setTcpUserTimeout(DEFAULT_TIMEOUT_MS)
        .setKeepAlive(true)
        .setTcpKeepIdle(DEFAULT_KEEPALIVE_IDLE_SECONDS)
        .setTcpKeepIntvl(1);
    if (trafficClass == TrafficClass.DATA) {
      config.setRecvByteBufAllocator(
          new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
    }
    try {
      if (trafficClass != TrafficClass.DATA) {
        // In this order, because the TOS field also sets a priority.
        config.setTrafficClass(LOW_LATENCY_TOS);
        config.setOption(SO_PRIORITY, INTERACTIVE_PRIORITY);
        config.setTcpNotSentLowAt(MAX_UNSENT_CONTROL_BYTES);
        // Linear timeouts need the initial slow start to end, and under BBR a loss does not end it.
        config.setOption(TCP_CONGESTION, ByteBuffer.wrap(RENO));
        config.setOption(TCP_THIN_LINEAR_TIMEOUTS, 1);
      }
      config.setOption(TCP_RTO_MAX_MS, MAX_RETRANSMISSION_TIMEOUT_MS);
    } catch (ChannelException e) {
      LOGGER.debug("retransmission backoff is not capped; TCP_RTO_MAX_MS needs Linux 6.15", e);
    }
  }
}
