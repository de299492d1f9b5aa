package dev.freezeframe.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.transport.TrafficClass;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketOptionsTest {
  @ParameterizedTest
  @CsvSource({"CONTROL,0x48,6", "CONSENSUS,0x48,6", "DATA,0,0"})
  void onlyBulkDataHasTheDefaultPriority(
      TrafficClass trafficClass, int expectedTos, int expectedPriority) {
    Epoll.ensureAvailability();
    EpollSocketChannel channel = new EpollSocketChannel();
    try {
      SocketOptions.configureOutbound(channel, trafficClass);

      assertThat(channel.config().getTrafficClass()).isEqualTo(expectedTos);
      assertThat(channel.config().getOption(new IntegerUnixChannelOption("SO_PRIORITY", 1, 12)))
          .isEqualTo(expectedPriority);
    } finally {
      channel.unsafe().closeForcibly();
    }
  }
}
