package dev.freezeframe.cli.demo;

import java.io.PrintStream;

/** Runs one {@code freezeframe} command line and returns its exit code. */
@FunctionalInterface
public interface CommandLineRunner {
  int run(PrintStream standardOutput, PrintStream standardError, String... arguments);
}
