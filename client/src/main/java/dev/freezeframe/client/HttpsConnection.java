package dev.freezeframe.client;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.ChunkedOutputStream;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.SessionOutputBufferImpl;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.Closer;
import org.jspecify.annotations.Nullable;

/**
 * One blocking HTTP/1.1 connection to a coordinator.
 *
 * <p>It is built on HttpCore's message codec because {@code java.net.http} cannot stream in both
 * directions over HTTP/1.1 and passes every request through several threads.
 */
final class HttpsConnection implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final int KEEPALIVE_SECONDS = 1;

  /** A rebooted machine resets the first probe. Mere silence must not end an exec session soon. */
  private static final int MAX_KEEPALIVE_PROBE_COUNT = 50;

  private static final int CHUNK_BYTES = 64 << 10;

  /** A larger body waits for 100 Continue, so that a redirect or refusal is not lost in a reset. */
  private static final int MAX_EAGER_BODY_BYTES = 16 << 10;

  private final URI endpoint;
  private final SSLSocketFactory tlsFactory;
  private final String token;
  private final Socket tcpSocket = new Socket(Proxy.NO_PROXY);

  /** A redirect repeats the URL of the request in one line. */
  private final DefaultBHttpClientConnection codec =
      new DefaultBHttpClientConnection(
          Http1Config.custom().setMaxLineLength(2 * ApiCall.MAX_TARGET_BYTES).build());

  private @Nullable SSLSocket tlsSocket;
  private boolean requestComplete;

  HttpsConnection(URI endpoint, SSLSocketFactory tlsFactory, String token) {
    this.endpoint = endpoint;
    this.tlsFactory = tlsFactory;
    this.token = token;
  }

  URI getEndpoint() {
    return endpoint;
  }

  /** Connects and verifies the server's certificate, unless that has been done. */
  void ensureConnected() throws IOException {
    ensureConnected(CONNECT_TIMEOUT);
  }

  void ensureConnected(Duration timeout) throws IOException {
    if (tlsSocket != null) {
      return;
    }
    tcpSocket.setTcpNoDelay(true);
    // A leader that loses power never closes the connection, and may be elected again.
    tcpSocket.setKeepAlive(true);
    tcpSocket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
    tcpSocket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
    tcpSocket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, MAX_KEEPALIVE_PROBE_COUNT);
    int timeoutMs = Math.toIntExact(timeout.toMillis());
    tcpSocket.setSoTimeout(timeoutMs);
    tcpSocket.connect(new InetSocketAddress(endpoint.getHost(), endpoint.getPort()), timeoutMs);
    SSLSocket socket =
        (SSLSocket)
            tlsFactory.createSocket(tcpSocket, endpoint.getHost(), endpoint.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    // Each offered group costs a key pair, which is slow in a JVM that has just started.
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    codec.bind(socket);
    tlsSocket = socket;
  }

  /** Fails if {@link #close} has been called. */
  void checkOpen() throws IOException {
    if (tcpSocket.isClosed()) {
      throw new IOException("the connection was closed before the request");
    }
  }

  /** Sends {@code call} and returns the reply, whose body has not been read. */
  ClassicHttpResponse sendRequest(ApiCall call, Duration readTimeout)
      throws IOException, HttpException {
    ClassicHttpRequest request = createRequest(call, readTimeout);
    call.getBody().ifPresent(body -> attachBody(request, body));
    codec.sendRequestHeader(request);
    if (request.containsHeader(HttpHeaders.EXPECT)) {
      ClassicHttpResponse interim = receiveResponse();
      if (interim.getCode() != HttpStatus.SC_CONTINUE) {
        return interim;
      }
    }
    try {
      codec.sendRequestEntity(request);
      requestComplete = true;
    } catch (IOException e) {
      // A server that refuses a body halfway has usually sent its reason before closing.
      return readResponse();
    }
    return receiveResponse();
  }

  /** Sends the headers of {@code call} and returns the reply. {@link #openRequestBody} follows. */
  ClassicHttpResponse startDuplexRequest(ApiCall call, Duration readTimeout)
      throws IOException, HttpException {
    ClassicHttpRequest request = createRequest(call, readTimeout);
    request.setHeader(HttpHeaders.TRANSFER_ENCODING, "chunked");
    codec.sendRequestHeader(request);
    return receiveResponse();
  }

  /** Returns the body of a duplex request and removes the read timeout. */
  OutputStream openRequestBody() throws IOException {
    tcpSocket.setSoTimeout(0);
    return new ChunkedOutputStream(
        new SessionOutputBufferImpl(CHUNK_BYTES),
        requireNonNull(tlsSocket).getOutputStream(),
        CHUNK_BYTES);
  }

  /** Returns whether the whole of the last request was sent, so that another one may follow. */
  boolean isRequestComplete() {
    return requestComplete;
  }

  private ClassicHttpRequest createRequest(ApiCall call, Duration readTimeout) throws IOException {
    requestComplete = false;
    tcpSocket.setSoTimeout(Math.clamp(readTimeout.toMillis(), 1, Integer.MAX_VALUE));
    ClassicHttpRequest request =
        new BasicClassicHttpRequest(call.getMethod(), null, null, call.getTarget());
    request.setHeader(HttpHeaders.HOST, endpoint.getAuthority());
    request.setHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token);
    return request;
  }

  private void attachBody(ClassicHttpRequest request, ApiCall.Body body) {
    request.setHeader(HttpHeaders.CONTENT_TYPE, body.mediaType());
    body.lengthBytes()
        .ifPresentOrElse(
            length -> request.setHeader(HttpHeaders.CONTENT_LENGTH, length),
            () -> request.setHeader(HttpHeaders.TRANSFER_ENCODING, "chunked"));
    if (body.lengthBytes().orElse(Long.MAX_VALUE) > MAX_EAGER_BODY_BYTES) {
      request.setHeader(HttpHeaders.EXPECT, "100-continue");
    }
    request.setEntity(
        new EntityTemplate(
            body.lengthBytes().orElse(-1), null, null, output -> writeBody(body.writer(), output)));
  }

  private void writeBody(ApiCall.BodyWriter writer, OutputStream output) throws IOException {
    try {
      RequestBodyStream.writeBody(writer, output);
    } catch (RuntimeException e) {
      // The codec would send the last chunk, and the server would take the body for complete.
      close();
      throw e;
    }
  }

  private ClassicHttpResponse receiveResponse() throws IOException, HttpException {
    codec.flush();
    return readResponse();
  }

  private ClassicHttpResponse readResponse() throws IOException, HttpException {
    ClassicHttpResponse response = codec.receiveResponseHeader();
    if (response == null) {
      throw new EOFException("the server closed the connection without a reply");
    }
    if (response.getCode() >= HttpStatus.SC_OK && response.getCode() != HttpStatus.SC_NO_CONTENT) {
      codec.receiveResponseEntity(response);
    }
    return response;
  }

  /**
   * Closes the TCP socket, which fails blocked reads and writes. Closing TLS would wait for them.
   */
  @Override
  public void close() {
    Closer.closeQuietly(tcpSocket);
  }
}
