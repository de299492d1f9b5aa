package dev.freezeframe.artifact.store;

import java.io.IOException;
import java.nio.file.Path;

/** File operations that the JDK lacks. None of them makes anything durable. */
public interface FileAdvisor {
  /** Gives no advice. */
  FileAdvisor NONE = (_, _, _) -> {};

  /** What the kernel should do with the pages. */
  enum Advice {
    /** Start to write them, so that a later sync has little left to wait for. */
    WRITE_BACK,
    /** Start to write them, and free those that have been written. */
    WRITE_BACK_AND_DROP
  }

  /** Applies {@code advice} to the first {@code lengthBytes} of {@code file}. */
  void applyAdvice(Path file, long lengthBytes, Advice advice) throws IOException;

  /**
   * Throws {@link java.io.SyncFailedException} if a write-back of {@code file} has failed and
   * nobody has received that error yet. Starts no write-back.
   */
  default void checkWriteback(Path file) throws IOException {}

  /** Allocates the blocks of an empty file, and returns whether the file system did so. */
  default boolean tryPreallocate(Path file, long sizeBytes) throws IOException {
    return false;
  }

  /** Frees the blocks of a range, which then reads as zeros, and returns whether that succeeded. */
  default boolean tryDeallocate(Path file, long offsetBytes, long lengthBytes) {
    return false;
  }
}
