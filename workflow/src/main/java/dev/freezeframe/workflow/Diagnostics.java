package dev.freezeframe.workflow;

/** Formats user text for error messages. */
final class Diagnostics {
  private static final int MAX_QUOTED_LENGTH = 200;

  private Diagnostics() {}

  static String quoteValue(String text) {
    return text.length() <= MAX_QUOTED_LENGTH
        ? '"' + text + '"'
        : '"' + text.substring(0, MAX_QUOTED_LENGTH) + "...\"";
  }
}
