package dev.freezeframe.ninja.manifest;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The first two numbers of a version in a manifest or a dyndep file. */
record NinjaVersion(int major, int minor) {
  private static final Pattern NUMBERS = Pattern.compile("([0-9]{1,9})[^.]*(?:\\.([0-9]{1,9}))?");

  /** As in Ninja, a missing number is 0 and text after a number is ignored. */
  static NinjaVersion parseVersion(String text) {
    Matcher numbers = NUMBERS.matcher(text);
    return numbers.lookingAt()
        ? new NinjaVersion(
            Integer.parseInt(numbers.group(1)),
            numbers.group(2) == null ? 0 : Integer.parseInt(numbers.group(2)))
        : new NinjaVersion(0, 0);
  }

  boolean isAfter(NinjaVersion other) {
    return major > other.major || (major == other.major && minor > other.minor);
  }

  @Override
  public String toString() {
    return major + "." + minor;
  }
}
