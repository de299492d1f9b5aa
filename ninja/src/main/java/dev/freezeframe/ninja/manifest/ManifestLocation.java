package dev.freezeframe.ninja.manifest;

import dev.freezeframe.workflow.InvalidWorkflowException;
import java.nio.file.Path;

/** A line of a manifest. */
public record ManifestLocation(Path file, int line) {
  public InvalidWorkflowException createError(String cause) {
    return new InvalidWorkflowException(file, line, cause);
  }
}
