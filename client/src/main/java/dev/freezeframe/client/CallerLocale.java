package dev.freezeframe.client;

/** The launcher replaces {@code LC_ALL} for the JVM, which the user's programs must not inherit. */
public final class CallerLocale {
  private CallerLocale() {}

  /** Returns {@code builder}. */
  public static ProcessBuilder restoreLocale(ProcessBuilder builder) {
    String callerLocale = System.getProperty("freezeframe.callerLocale");
    if (callerLocale != null) {
      builder
          .environment()
          .compute("LC_ALL", (_, _) -> callerLocale.isEmpty() ? null : callerLocale);
    }
    return builder;
  }
}
