package dev.freezeframe.ninja.result;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.EdgeResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The log in which {@code ninja} keeps the command that built each output. A line has a start time,
 * an end time, a modification time, the output and the hash of its command, separated by tabs.
 */
public record NinjaLog(BuildGraph graph) {
  private static final int FIELD_COUNT = 5;
  private static final int START_FIELD = 0;
  private static final int END_FIELD = 1;
  private static final int MODIFIED_TIME_FIELD = 2;
  private static final int OUTPUT_FIELD = 3;
  private static final int HASH_FIELD = 4;
  private static final String INVALID_HASH = "0";
  private static final String TIME_PATTERN = "\\d{1,10}";
  private static final String NANOSECONDS_PATTERN = "[1-8]?\\d{1,18}";

  /** Returns whether a task, such as a nested {@code ninja}, has written the log itself. */
  public boolean isOutputOf(List<StagedResult> results) {
    String path = graph.unifyPath(graph.getLogFile().toString());
    return results.stream()
        .flatMap(staged -> staged.result().getOutputsList().stream())
        .anyMatch(output -> output.getPath().equals(path));
  }

  /** Returns how long the commands took, by the outputs that {@code ninja} was last to build. */
  Map<String, Duration> readDurations() throws IOException {
    Map<String, Duration> durations = new HashMap<>();
    readValidLines().forEach((output, fields) -> durations.put(output, getDuration(fields)));
    return durations;
  }

  /** Returns, for the same outputs, a time in nanoseconds by which the command had ended. */
  Map<String, Long> readEndTimes() throws IOException {
    Map<String, Long> endTimesNanos = new HashMap<>();
    readValidLines()
        .forEach(
            (output, fields) -> {
              // Depending on the version, it is the time of the start or of the output.
              String timeNanos = fields[MODIFIED_TIME_FIELD];
              if (timeNanos.matches(NANOSECONDS_PATTERN)) {
                endTimesNanos.put(
                    output, Long.parseLong(timeNanos) + getDuration(fields).toNanos());
              }
            });
    return endTimesNanos;
  }

  /** Returns, for the same outputs, the logged time, which is not before that of a dependency. */
  Map<String, Long> readLoggedTimes() throws IOException {
    Map<String, Duration> durations = readDurations();
    Map<String, Long> timesNanos = readEndTimes();
    timesNanos.replaceAll(
        (output, endTime) -> endTime - durations.getOrDefault(output, Duration.ZERO).toNanos());
    return timesNanos;
  }

  private static Duration getDuration(String[] fields) {
    return Duration.ofMillis(
        Long.parseLong(fields[END_FIELD]) - Long.parseLong(fields[START_FIELD]));
  }

  private Map<String, String[]> readValidLines() throws IOException {
    Map<String, String[]> fieldsByOutput = new HashMap<>();
    if (Files.isRegularFile(graph.getLogFile())) {
      for (String line :
          new String(Files.readAllBytes(graph.getLogFile()), UTF_8).split("\n", -1)) {
        String[] fields = line.split("\t", -1);
        if (fields.length == FIELD_COUNT
            && fields[START_FIELD].matches(TIME_PATTERN)
            && fields[END_FIELD].matches(TIME_PATTERN)
            && !fields[OUTPUT_FIELD].isEmpty()
            && !fields[HASH_FIELD].equals(INVALID_HASH)) {
          fieldsByOutput.put(graph.unifyPath(fields[OUTPUT_FIELD]), fields);
        }
      }
    }
    return fieldsByOutput;
  }

  /** Makes {@code ninja} build again what {@code results} replace, which no longer is its own. */
  public void invalidateOutputs(List<StagedResult> results) throws IOException {
    Set<String> paths = new HashSet<>();
    for (StagedResult staged : results) {
      EdgeResult result = staged.result();
      result.getOutputsList().forEach(output -> paths.add(output.getPath()));
      if (!result.getSkipped()) {
        graph.findProducer(result.getTaskName()).ifPresent(edge -> paths.addAll(edge.outputs()));
      }
    }
    invalidatePaths(paths);
  }

  /** Makes {@code ninja} build {@code paths} again. */
  public void invalidatePaths(Set<String> paths) throws IOException {
    Path log = graph.getLogFile();
    if (!Files.isRegularFile(log)) {
      return;
    }
    // This encoding keeps the bytes of any line.
    String text = Files.readString(log, ISO_8859_1);
    String revised =
        Stream.of(text.split("\n", -1))
            .map(line -> invalidateLine(line, paths))
            .collect(Collectors.joining("\n"));
    if (!revised.equals(text)) {
      Files.move(
          Files.writeString(log.resolveSibling(".ninja_log.freezeframe"), revised, ISO_8859_1),
          log,
          StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private String invalidateLine(String line, Set<String> paths) {
    String[] fields = line.split("\t", -1);
    if (fields.length != FIELD_COUNT || fields[OUTPUT_FIELD].isEmpty()) {
      return line;
    }
    String output = new String(fields[OUTPUT_FIELD].getBytes(ISO_8859_1), UTF_8);
    if (paths.contains(graph.unifyPath(output))) {
      fields[HASH_FIELD] = INVALID_HASH;
    }
    return String.join("\t", fields);
  }
}
