package dev.freezeframe.api.run;

import java.util.List;

/**
 * A saved output of a current attempt.
 *
 * @param sha256 of a file's content, a directory's listing or a symbolic link's target
 * @param size the number of bytes that {@code sha256} covers
 * @param executable whether it is a regular file with the executable bit
 * @param machines the machines that hold a durable copy
 */
public record ArtifactInfo(
    String path,
    String task,
    int attempt,
    Type type,
    String sha256,
    long size,
    boolean executable,
    List<String> machines) {
  /** The file type of an artifact. */
  public enum Type {
    FILE,
    DIRECTORY,
    SYMLINK
  }
}
