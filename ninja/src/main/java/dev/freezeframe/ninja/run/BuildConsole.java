package dev.freezeframe.ninja.run;

import java.util.List;

/** Receives the messages of a build and what its commands print. */
public interface BuildConsole {
  /** Prints {@code lines} with one write. */
  void printLines(List<String> lines);

  default void printLine(String line) {
    printLines(List.of(line));
  }
}
