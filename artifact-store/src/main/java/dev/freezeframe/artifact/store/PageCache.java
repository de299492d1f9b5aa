package dev.freezeframe.artifact.store;

import java.io.IOException;
import java.nio.file.Path;

/** Advice to the kernel about a file's cached pages. It affects speed only, never durability. */
public interface PageCache {
  /** Gives no advice. */
  PageCache UNMANAGED = (_, _, _) -> {};

  /** What the kernel should do with the pages. */
  enum Advice {
    /** Start to write them, so that a later sync has little left to wait for. */
    WRITE_BACK,
    /** Start to write them, and free those that have been written. */
    WRITE_BACK_AND_DROP
  }

  /** Applies {@code advice} to the first {@code lengthBytes} of {@code file}. */
  void applyAdvice(Path file, long lengthBytes, Advice advice) throws IOException;
}
