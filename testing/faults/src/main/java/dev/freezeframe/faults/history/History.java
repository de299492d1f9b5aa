package dev.freezeframe.faults.history;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The records of one driver and of its tasks on all machines, on the driver's clock. */
public record History(List<Event> events, Map<String, List<Execution>> executionsByRun) {
  /** Merges all record directories below {@code root}. Exactly one must be the driver's. */
  public static History read(Path root) throws IOException {
    List<Path> driverDirectories = findDirectories(root, EventLog.FILE_NAME);
    if (driverDirectories.size() != 1) {
      throw new IOException(
          "expected one "
              + EventLog.FILE_NAME
              + " below "
              + root
              + ", found "
              + driverDirectories.size());
    }
    long driverOffsetMs = ClockAnchor.readAnchor(driverDirectories.getFirst()).offsetMs();
    History history =
        new History(EventLog.readEvents(driverDirectories.getFirst()), new HashMap<>());
    for (Path directory : findDirectories(root, ClockAnchor.FILE_NAME)) {
      history.readExecutions(directory, driverOffsetMs);
    }
    return history;
  }

  private void readExecutions(Path recordDirectory, long driverOffsetMs) throws IOException {
    ClockAnchor anchor = ClockAnchor.readAnchor(recordDirectory);
    try (Stream<Path> paths = Files.walk(recordDirectory, 2)) {
      for (Path file :
          paths.filter(path -> recordDirectory.relativize(path).getNameCount() == 2).toList()) {
        List<Activity> activities =
            Files.readAllLines(file).stream()
                .map(line -> Activity.parse(line, anchor.offsetMs() - driverOffsetMs))
                .toList();
        // The file is empty if the task was killed before its first heartbeat.
        if (!activities.isEmpty()) {
          executionsByRun
              .computeIfAbsent(
                  recordDirectory.relativize(file).getName(0).toString(), _ -> new ArrayList<>())
              .add(
                  Execution.fromLines(
                      Stamp.parse(file.getFileName().toString()), anchor.machine(), activities));
        }
      }
    }
  }

  private static List<Path> findDirectories(Path root, String fileName) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(path -> path.endsWith(fileName))
          .map(path -> requireNonNull(path.getParent()))
          .toList();
    }
  }
}
