package dev.freezeframe.protocol;

/**
 * Matches task IDs against a pattern in which {@code *} is any text and {@code ?} is any character.
 * Task IDs are not paths, so both match a slash.
 */
public final class TaskGlob {
  private TaskGlob() {}

  public static boolean matches(String glob, String taskName) {
    int[] name = taskName.codePoints().toArray();
    // matched[length] says whether the pattern so far matches that many leading characters.
    boolean[] matched = new boolean[name.length + 1];
    matched[0] = true;
    for (int symbol : glob.codePoints().toArray()) {
      if (symbol == '*') {
        for (int length = 1; length <= name.length; length++) {
          matched[length] |= matched[length - 1];
        }
      } else {
        for (int length = name.length; length > 0; length--) {
          matched[length] = matched[length - 1] && (symbol == '?' || symbol == name[length - 1]);
        }
        matched[0] = false;
      }
    }
    return matched[name.length];
  }
}
