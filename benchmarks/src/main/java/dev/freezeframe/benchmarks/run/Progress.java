package dev.freezeframe.benchmarks.run;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Writes progress to standard error, which leaves standard output to the figures. */
public final class Progress {
  private Progress() {}

  public static void printLine(String message) {
    System.err.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + message);
  }
}
