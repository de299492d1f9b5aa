package dev.freezeframe.artifact.transfer;

import java.io.IOException;

/** No other worker has provided a blob. A holder's return, repair or a rebuild ends that. */
public final class BlobUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  BlobUnavailableException(String message) {
    super(message);
  }
}
