package dev.freezeframe.worker.channel.log;

import java.io.IOException;

/** A file does not hold the bytes that were written to it. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String message) {
    super(message);
  }
}
