package dev.freezeframe.client;

import java.io.OutputStream;

/**
 * A request and its reply, both streaming, for one reading and one writing thread. It has no
 * timeout.
 *
 * @param output buffered until it is flushed; closing it ends the request and leaves the reply open
 */
public record DuplexStream(ResponseStream input, OutputStream output) implements AutoCloseable {
  @Override
  public void close() {
    input.close();
  }
}
