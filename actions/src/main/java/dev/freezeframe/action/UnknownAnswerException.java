package dev.freezeframe.action;

import java.io.IOException;

/** A path has no stable content: it is a device or a socket, is unreadable, or is being changed. */
public final class UnknownAnswerException extends IOException {
  public UnknownAnswerException(String message) {
    super(message);
  }
}
