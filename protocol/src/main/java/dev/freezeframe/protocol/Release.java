package dev.freezeframe.protocol;

/** Identifies this release of Freezeframe. */
public final class Release {
  /** The version that nodes report. It equals the version of the Maven project. */
  public static final String VERSION = "0.1.0";

  private Release() {}
}
