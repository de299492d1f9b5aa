package dev.freezeframe.client;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Tells a broken connection, which is retried, from a failure of the body's source, which is not.
 */
final class RequestBodyStream extends OutputStream {
  private final OutputStream connection;
  private boolean connectionFailed;

  private RequestBodyStream(OutputStream connection) {
    this.connection = connection;
  }

  static void writeBody(ApiCall.BodyWriter writer, OutputStream connection) throws IOException {
    RequestBodyStream stream = new RequestBodyStream(connection);
    try {
      writer.writeTo(stream);
    } catch (IOException e) {
      if (stream.connectionFailed) {
        throw e;
      }
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] buffer, int offset, int length) throws IOException {
    try {
      connection.write(buffer, offset, length);
    } catch (IOException e) {
      connectionFailed = true;
      throw e;
    }
  }
}
