package dev.freezeframe.transport;

import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Transports on loopback that share one certificate authority. */
public final class TestCluster implements AutoCloseable {
  private final CertificateAuthority authority = CertificateAuthority.create("test");
  private final List<Transport> transports = new ArrayList<>();

  public CertificateAuthority getAuthority() {
    return authority;
  }

  public Transport createTransport(NodeIdentity identity) throws IOException {
    return createTransport(authority.issueCredentials(identity, List.of()));
  }

  public Transport createTransport(NodeCredentials credentials) throws IOException {
    transports.add(NettyTransport.create(credentials));
    return transports.getLast();
  }

  public static NodeAddress listenOnPort(Transport transport, int port) throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    return new NodeAddress(
        transport.getIdentity(),
        host.getHostAddress(),
        transport.listen(new InetSocketAddress(host, port)));
  }

  @Override
  public void close() {
    transports.forEach(Transport::close);
  }
}
