package dev.freezeframe.condition;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads what a {@link Condition} can ask about an attempt's files and processes. */
public interface AttemptProbe {
  /** Describes an attempt whose command has not started. */
  AttemptProbe NONE = new AttemptProbe() {};

  /** Returns the end of the log. */
  default String readLog() throws IOException {
    return "";
  }

  /** Returns the size in bytes of each declared output that exists, by path. */
  default Map<String, Long> measureOutputs() throws IOException {
    return Map.of();
  }

  /** Returns the name of the signal at a signal breakpoint. */
  default Optional<String> findSignal() {
    return Optional.empty();
  }

  /** Returns the name of the process that gets that signal. */
  default Optional<String> findProgram() {
    return Optional.empty();
  }

  /** Returns the resident memory of all processes, or nothing if there is none. */
  default OptionalLong measureMemoryBytes() {
    return OptionalLong.empty();
  }
}
