package dev.freezeframe.cli.command;

import java.io.IOException;

/** Starts further {@code freezeframe} processes through the script that started this one. */
public final class LauncherScript {
  private static final String PATH_PROPERTY = "freezeframe.launcher";

  private LauncherScript() {}

  /** Returns a builder whose command list the caller may modify. */
  public static ProcessBuilder createProcessBuilder(String... arguments) throws IOException {
    String script = System.getProperty(PATH_PROPERTY);
    if (script == null) {
      throw new IOException(
          "the system property " + PATH_PROPERTY + " must name the freezeframe script");
    }
    ProcessBuilder builder = new ProcessBuilder(arguments);
    builder.command().addFirst(script);
    // A build would replace the jars under this process.
    builder.environment().put("FREEZEFRAME_SKIP_BUILD", "1");
    return builder;
  }
}
