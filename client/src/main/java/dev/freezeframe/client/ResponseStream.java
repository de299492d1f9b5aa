package dev.freezeframe.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;

/** The body of a reply. A body that the server did not complete fails instead of ending. */
public final class ResponseStream extends InputStream {
  /** Takes the connection back when the stream is closed. */
  interface Releaser {
    void release(HttpsConnection connection, boolean reusable);
  }

  private final ClassicHttpResponse response;
  private final InputStream body;
  private final HttpsConnection connection;
  private final Releaser releaser;
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile boolean exhausted;

  ResponseStream(ClassicHttpResponse response, HttpsConnection connection, Releaser releaser)
      throws IOException {
    this.response = response;
    this.body =
        response.getEntity() == null
            ? InputStream.nullInputStream()
            : response.getEntity().getContent();
    this.connection = connection;
    this.releaser = releaser;
  }

  public Optional<String> findHeader(String name) {
    return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
  }

  int getHttpStatus() {
    return response.getCode();
  }

  boolean isSuccessful() {
    return getHttpStatus() / 100 == 2;
  }

  HttpsConnection getConnection() {
    return connection;
  }

  @Override
  public int read() throws IOException {
    return recordEnd(getOpenBody().read());
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    return length == 0 ? 0 : recordEnd(getOpenBody().read(buffer, offset, length));
  }

  /** After {@link #close}, the connection may be carrying another request. */
  private InputStream getOpenBody() throws IOException {
    if (closed.get()) {
      throw new IOException("the reply has been closed");
    }
    return body;
  }

  private int recordEnd(int readResult) {
    exhausted = readResult < 0;
    return readResult;
  }

  /** Releases the connection. From another thread, this fails a blocked read. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    releaser.release(
        connection,
        exhausted
            && connection.isRequestComplete()
            && findHeader("Connection").filter("close"::equalsIgnoreCase).isEmpty());
  }
}
