package dev.freezeframe.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The limits on a workflow. docs/reference/workflow-file.md states them for users. */
public final class WorkflowLimits {
  public static final int MAX_TASKS = 1_000_000;

  /** Applies to a file, and to its text after aliases are expanded. */
  static final int MAX_FILE_BYTES = 256 << 20;

  static final int MAX_NESTING_DEPTH = 32;

  /** Counts keys, scalars, lists and mappings after aliases are expanded. */
  static final int MAX_VALUES = 20_000_000;

  static final int MAX_NAME_BYTES = 4096;
  public static final int MAX_PATH_BYTES = 4096;
  static final int MAX_COMMAND_BYTES = 4 << 20;

  /** Linux limits one {@code NAME=value} string to 128 KiB, including its terminator. */
  static final int MAX_VARIABLE_BYTES = (128 << 10) - 1;

  /** A task, or the settings, must fit in one Raft entry, which travels in a frame of 64 MiB. */
  static final int MAX_SERIALIZED_BYTES = 32 << 20;

  /** A task's result describes each of its channels, and must fit in one Raft entry too. */
  static final int MAX_RECEIVERS = MAX_TASKS;

  static final int MAX_HOST_PATHS = 100;
  static final int MAX_RETRIES = 100;
  static final int MAX_MILLI_CPUS = 4_096_000;

  private WorkflowLimits() {}

  /**
   * Throws {@link IllegalArgumentException} unless {@code text} fits in a C string of that size.
   */
  static void checkText(String subject, String text, int maxBytes) {
    if (text.indexOf('\0') >= 0) {
      throw new IllegalArgumentException(subject + " contains a NUL character");
    }
    // One char takes at most three bytes, so most texts need no encoding.
    if (text.length() > maxBytes / 3 && text.getBytes(UTF_8).length > maxBytes) {
      throw new IllegalArgumentException(subject + " exceeds the limit of " + maxBytes + " bytes");
    }
  }
}
