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

/** Reads the first byte of an accepted channel and moves it to the event loops of that class. */
final class TrafficClassPreamble extends SimpleChannelInboundHandler<ByteBuf> {
  private static final byte CONTROL = 'C';
  private static final byte DATA = 'D';

  private final EventLoopGroup dataGroup;
  private final BiConsumer<Channel, TrafficClass> pipelineInitializer;
  private boolean received;

  /** The channel must be on a control event loop, with automatic reading disabled. */
  TrafficClassPreamble(
      EventLoopGroup dataGroup, BiConsumer<Channel, TrafficClass> pipelineInitializer) {
    this.dataGroup = dataGroup;
    this.pipelineInitializer = pipelineInitializer;
  }

  static ByteBuf encodePreamble(TrafficClass trafficClass) {
    return Unpooled.wrappedBuffer(
        new byte[] {trafficClass == TrafficClass.CONTROL ? CONTROL : DATA});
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
    // Netty reads again without being asked only if the peer has closed the connection.
    if (received || (preamble != CONTROL && preamble != DATA)) {
      var _ = context.close();
      return;
    }
    received = true;
    // A copy on the heap needs no release if the channel closes during the move.
    ByteBuf remainder = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes));
    Channel channel = context.channel();
    if (preamble == CONTROL) {
      startPipeline(channel, TrafficClass.CONTROL, remainder);
    } else {
      channel
          .deregister()
          .addListener(
              _ ->
                  dataGroup
                      .register(channel)
                      .addListener(_ -> startPipeline(channel, TrafficClass.DATA, remainder)));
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
