package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import java.io.IOException;

/** Sees selected system calls of a sandbox's command and its descendants before they execute. */
public interface SystemCallHandler {
  SeccompFilter getFilter();

  /**
   * Lets each call continue, until no process is left. It runs on a platform thread of its own, and
   * starts before the command does. It is not called if the kernel refuses the filter.
   */
  void handleCalls(SeccompListener listener);

  /** Precedes the start of an attached command whose filter the kernel has refused. */
  default void handleRefusal() throws IOException {}
}
