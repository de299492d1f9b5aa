package dev.freezeframe.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;

class PortReservationsTest {
  @Test
  void excludesAnotherReservationButAdmitsAListener() throws IOException {
    try (PortReservations ports = new PortReservations();
        SocketChannel otherReservation = SocketChannel.open();
        ServerSocketChannel listener = ServerSocketChannel.open()) {
      var address =
          new InetSocketAddress(
              InetAddress.ofLiteral(PortReservations.HOST), ports.reservePorts(2) + 1);

      assertThatThrownBy(() -> otherReservation.bind(address)).isInstanceOf(BindException.class);
      listener.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address);
      assertThat(listener.getLocalAddress()).isEqualTo(address);
    }
  }
}
