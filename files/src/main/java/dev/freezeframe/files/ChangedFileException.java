package dev.freezeframe.files;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A file no longer has the content that a scan has found. Only another scan helps. */
public final class ChangedFileException extends InvalidTreeException {
  private static final long serialVersionUID = 1;

  public ChangedFileException(Path file) {
    super(file + " changed while it was being read");
  }

  /** Searches {@code failure} and its causes. */
  public static Optional<Throwable> findCause(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(ChangedFileException.class::isInstance)
        .findFirst();
  }
}
