package dev.freezeframe.worker.freezer;

import java.io.IOException;

/** A debugger cannot attach to one process without the risk that it executes. */
public final class UntraceableProcessException extends IOException {
  private static final long serialVersionUID = 1;

  UntraceableProcessException(String message) {
    super(message);
  }
}
