package dev.freezeframe.transport.config;

import java.io.IOException;

/** A configuration file cannot be parsed, so starting the node again does not help. */
public final class InvalidConfigException extends IOException {
  private static final long serialVersionUID = 1L;

  InvalidConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
