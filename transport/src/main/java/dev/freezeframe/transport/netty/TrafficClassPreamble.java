package dev.freezeframe.transport.netty;

import dev.freezeframe.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads the first byte of an accepted channel and moves it to the event loops of that class. */
final class TrafficClassPreamble extends SimpleChannelInboundHandler<ByteBuf> {

  private final Function<TrafficClass, EventLoopGroup> groups;
  private final BiConsumer<Channel, TrafficClass> pipelineInitializer;
  private boolean received;

  /** The channel must be on a control event loop, with automatic reading disabled. */
  TrafficClassPreamble(
      Function<TrafficClass, EventLoopGroup> groups,
      BiConsumer<Channel, TrafficClass> pipelineInitializer) {
    this.groups = groups;
    this.pipelineInitializer = pipelineInitializer;
  }

  static ByteBuf encodePreamble(TrafficClass trafficClass) {
    return Unpooled.wrappedBuffer(new byte[] {getPreamble(trafficClass)});
  }

  private static byte getPreamble(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case CONSENSUS -> 'R';
      case CONTROL -> 'C';
      case DATA -> 'D';
    };
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.read();
    var _ =
        context
            .executor()
            .schedule(
                () -> {
                  if (!received) {
                    var _ = context.close();
                  }
                },
                TlsContexts.HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    byte preamble = bytes.readByte();
    TrafficClass trafficClass =
        Stream.of(TrafficClass.values())
            .filter(candidate -> getPreamble(candidate) == preamble)
            .findFirst()
            .orElse(null);
    // Netty reads again without being asked only if the peer has closed the connection.
    if (received || trafficClass == null) {
      var _ = context.close();
      return;
    }
    received = true;
    // A copy on the heap needs no release if the channel closes during the move.
    ByteBuf remainder = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes));
    Channel channel = context.channel();
    if (trafficClass == TrafficClass.CONTROL) {
      startPipeline(channel, trafficClass, remainder);
    } else {
      channel
          .deregister()
          .addListener(
              _ ->
                  groups
                      .apply(trafficClass)
                      .register(channel)
                      .addListener(_ -> startPipeline(channel, trafficClass, remainder)));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private void startPipeline(Channel channel, TrafficClass trafficClass, ByteBuf remainder) {
    if (channel.isActive()) {
      channel.pipeline().remove(this);
      pipelineInitializer.accept(channel, trafficClass);
      channel.config().setAutoRead(true);
      channel.pipeline().fireChannelRead(remainder).fireChannelReadComplete();
    }
  }
}
