package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An index of the tasks by the paths that their successful results, stale or not, change. */
final class OutputWriters {
  private final NavigableMap<String, List<Integer>> writersByPath = new TreeMap<>();

  void updateTask(int task, TaskState previous, TaskState state) {
    List<FileEntry> removed = getOutputs(previous);
    List<FileEntry> added = getOutputs(state);
    if (!removed.equals(added)) {
      listPaths(removed)
          .forEach(
              path ->
                  writersByPath.computeIfPresent(
                      path,
                      (_, writers) -> {
                        writers.remove(Integer.valueOf(task));
                        return writers.isEmpty() ? null : writers;
                      }));
      listPaths(added)
          .forEach(path -> writersByPath.computeIfAbsent(path, _ -> new ArrayList<>(1)).add(task));
    }
  }

  BitSet findOtherWriters(int task, TaskState state) {
    BitSet writers = new BitSet();
    listPaths(getOutputs(state))
        .forEach(path -> writersByPath.getOrDefault(path, List.of()).forEach(writers::set));
    writers.clear(task);
    return writers;
  }

  /**
   * Also returns the writers above and below the paths of {@code task}, which may have failed. A
   * deletion or a file covers everything below its path.
   */
  BitSet findOverlappingWriters(int task, TaskState state) {
    BitSet writers = new BitSet();
    for (String path : listPaths(getEntries(state)).toList()) {
      for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
        writersByPath.getOrDefault(path.substring(0, end), List.of()).forEach(writers::set);
      }
      // '0' follows '/', so this range is everything below the path.
      writersByPath
          .subMap(path + "/", path + "0")
          .values()
          .forEach(below -> below.forEach(writers::set));
    }
    writers.clear(task);
    return writers;
  }

  private static List<FileEntry> getOutputs(TaskState state) {
    return state.getPhase() == TaskState.Phase.FAILED ? List.of() : getEntries(state);
  }

  private static List<FileEntry> getEntries(TaskState state) {
    return TaskStates.getLatestAttempt(state).getResult().getSaved().getBundle().getEntriesList();
  }

  /** Any number of tasks may create one directory. */
  private static Stream<String> listPaths(List<FileEntry> outputs) {
    return outputs.stream().filter(output -> !output.hasDirectory()).map(FileEntry::getPath);
  }
}
