package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.RootDirectory.FileVersion;
import java.time.Instant;
import java.util.Optional;

/**
 * Something that a task has tried with a path. Whether it succeeded is not known.
 *
 * @param path absolute, but not normalized
 * @param followsLink whether a symbolic link at the last name is followed
 * @param operand the target of a new link, the absolute source of a move, or else empty
 */
record FileAccess(Operation operation, String path, boolean followsLink, String operand) {
  enum Operation {
    /** Reads the status or the link target, or tests for existence. */
    INSPECT,
    READ,
    /** Reads a program or its interpreter in order to run it. */
    EXECUTE,
    DELETE,
    LIST,
    /** Renames or hard-links {@code path}, after which all of it is readable under another name. */
    READ_TREE,
    /** Creates a file, or changes its attributes or a part of its content. */
    MODIFY,
    /** Creates a file, or replaces all of its content. */
    OVERWRITE,
    /** Follows the {@link #MODIFY} of an open that yields an empty file, or else fails. */
    START_EMPTY,
    /** Replaces {@link #START_EMPTY} if another thread has inspected the path first. */
    START_EMPTY_AFTER_TEST,
    CREATE_DIRECTORY,
    CREATE_LINK,
    /** Gives {@code operand} the name {@code path}. */
    MOVE
  }

  /** What was at the path just before the task first made an access. */
  record Lookup(Optional<FileVersion> version, Instant time) {
    /** Stands for no lookup, because the path was expected to stay in the immutable roots. */
    static final Lookup SKIPPED = new Lookup(Optional.empty(), Instant.EPOCH);

    boolean isSkipped() {
      return time.equals(Instant.EPOCH);
    }
  }

  FileAccess(Operation operation, String path, boolean followsLink) {
    this(operation, path, followsLink, "");
  }

  // The generated methods are several times slower without the optimizing compiler.
  @Override
  public int hashCode() {
    return 31 * path.hashCode() + operation.hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FileAccess access
        && operation == access.operation
        && followsLink == access.followsLink
        && path.equals(access.path)
        && operand.equals(access.operand);
  }
}
