package dev.freezeframe.protocol;

/** Quotes text for a POSIX shell. */
public final class ShellQuoting {
  private ShellQuoting() {}

  /** Returns {@code text} as one word in which the shell expands nothing. */
  public static String quoteWord(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }
}
