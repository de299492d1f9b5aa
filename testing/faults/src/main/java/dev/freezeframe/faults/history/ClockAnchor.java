package dev.freezeframe.faults.history;

import dev.freezeframe.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/**
 * Relates a machine's monotonic clock to Unix time. It is written once, before any fault, so later
 * jumps of the wall clock change no record.
 *
 * @param formatVersion of all files in the anchor's record directory
 * @param offsetMs Unix time minus monotonic time
 */
public record ClockAnchor(int formatVersion, String machine, long offsetMs) {
  static final String FILE_NAME = "anchor.json";
  private static final int FORMAT_VERSION = 1;

  /** Reads {@code CLOCK_MONOTONIC}, as the tasks do. */
  public static long readMonotonicMs() {
    return System.nanoTime() / 1_000_000;
  }

  /** Creates {@code recordDirectory} with the anchor of this machine. */
  public static void prepareDirectory(Path recordDirectory, String machine) throws IOException {
    ClockAnchor anchor = new ClockAnchor(FORMAT_VERSION, machine, measureOffsetMs());
    Files.createDirectories(recordDirectory);
    Files.write(
        recordDirectory.resolve(FILE_NAME), Json.toBytes(anchor), StandardOpenOption.CREATE_NEW);
  }

  /** A preemption between the two reads makes a sample too small, so the largest one is used. */
  private static long measureOffsetMs() {
    return IntStream.range(0, 5)
        .mapToLong(_ -> System.currentTimeMillis() - readMonotonicMs())
        .max()
        .orElseThrow();
  }

  static ClockAnchor readAnchor(Path recordDirectory) throws IOException {
    Path file = recordDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          file + " does not exist: run the command 'prepare' on every machine first");
    }
    ClockAnchor anchor = Json.read(Files.readAllBytes(file), ClockAnchor.class);
    if (anchor.formatVersion != FORMAT_VERSION) {
      throw new IOException(
          file + " has format_version " + anchor.formatVersion + ", expected " + FORMAT_VERSION);
    }
    return anchor;
  }
}
