package dev.freezeframe.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * Keeps idle connections to each endpoint, so that a command needs no TLS handshake. Thread-safe.
 */
final class ConnectionPool implements AutoCloseable {
  private static final int MAX_IDLE_CONNECTIONS_PER_ENDPOINT = 64;

  private final SSLSocketFactory tlsFactory;
  private final String token;
  private final Map<URI, BlockingDeque<HttpsConnection>> idleConnections =
      new ConcurrentHashMap<>();
  private volatile boolean closed;

  ConnectionPool(ClientConfig config) throws IOException {
    this.tlsFactory = createTlsFactory(config.caCertificate());
    this.token = config.token();
  }

  /** Creates a factory that trusts the cluster's certificate authority and no other. */
  private static SSLSocketFactory createTlsFactory(Path caCertificate) throws IOException {
    try (InputStream input = Files.newInputStream(caCertificate)) {
      KeyStore trusted = KeyStore.getInstance("PKCS12");
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (NoSuchFileException e) {
      throw new IOException("ca_certificate " + caCertificate + " does not exist", e);
    } catch (GeneralSecurityException e) {
      throw new IOException("ca_certificate " + caCertificate + " is not an X.509 certificate", e);
    }
  }

  /** Returns an idle connection, which the server may have closed, or else a new one. */
  HttpsConnection acquireConnection(URI endpoint) {
    HttpsConnection idle = getIdleConnections(endpoint).pollFirst();
    return idle != null ? idle : createConnection(endpoint);
  }

  HttpsConnection createConnection(URI endpoint) {
    return new HttpsConnection(endpoint, tlsFactory, token);
  }

  void releaseConnection(HttpsConnection connection, boolean reusable) {
    if (!reusable
        || !getIdleConnections(connection.getEndpoint()).offerFirst(connection)
        || closed) {
      connection.close();
    }
  }

  /** Closes the idle connections to an endpoint that has broken another one. */
  void evictConnections(URI endpoint) {
    List<HttpsConnection> evicted = new ArrayList<>();
    getIdleConnections(endpoint).drainTo(evicted);
    evicted.forEach(HttpsConnection::close);
  }

  private BlockingDeque<HttpsConnection> getIdleConnections(URI endpoint) {
    return idleConnections.computeIfAbsent(
        endpoint, _ -> new LinkedBlockingDeque<>(MAX_IDLE_CONNECTIONS_PER_ENDPOINT));
  }

  @Override
  public void close() {
    closed = true;
    idleConnections.keySet().forEach(this::evictConnections);
  }
}
