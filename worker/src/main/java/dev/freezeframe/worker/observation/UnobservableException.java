package dev.freezeframe.worker.observation;

import java.io.IOException;

/** A task may have read something that its observations would not include. */
final class UnobservableException extends IOException {
  private static final long serialVersionUID = 1;

  UnobservableException(String reason) {
    super(reason);
  }
}
