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

  /** Any number of tasks may create one directory, so these have an index of their own. */
  private final NavigableMap<String, List<Integer>> writersByDirectory = new TreeMap<>();

  void updateTask(int task, TaskState previous, TaskState state) {
    List<FileEntry> removed = getOutputs(previous);
    List<FileEntry> added = getOutputs(state);
    if (!removed.equals(added)) {
      for (FileEntry output : removed) {
        selectIndex(output)
            .computeIfPresent(
                output.getPath(),
                (_, writers) -> {
                  writers.remove(Integer.valueOf(task));
                  return writers.isEmpty() ? null : writers;
                });
      }
      for (FileEntry output : added) {
        selectIndex(output).computeIfAbsent(output.getPath(), _ -> new ArrayList<>(1)).add(task);
      }
    }
  }

  private NavigableMap<String, List<Integer>> selectIndex(FileEntry output) {
    return output.hasDirectory() ? writersByDirectory : writersByPath;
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
  BitSet findOverlappingWriters(int task, TaskState state, boolean includesDirectories) {
    BitSet writers = new BitSet();
    if (writersByPath.isEmpty() && writersByDirectory.isEmpty()) {
      return writers;
    }
    for (FileEntry output : getEntries(state)) {
      String path = output.getPath();
      if (includesDirectories || !output.hasDirectory()) {
        for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
          writersByPath.getOrDefault(path.substring(0, end), List.of()).forEach(writers::set);
        }
      }
      if (!output.hasDirectory()) {
        addWritersWithin(writersByPath, path, writers);
        if (includesDirectories) {
          addWritersWithin(writersByDirectory, path, writers);
        }
      }
    }
    writers.clear(task);
    return writers;
  }

  private static void addWritersWithin(
      NavigableMap<String, List<Integer>> index, String path, BitSet writers) {
    index.getOrDefault(path, List.of()).forEach(writers::set);
    // '0' follows '/', so this range is everything below the path.
    index.subMap(path + "/", path + "0").values().forEach(below -> below.forEach(writers::set));
  }

  private static List<FileEntry> getOutputs(TaskState state) {
    return state.getPhase() == TaskState.Phase.FAILED ? List.of() : getEntries(state);
  }

  private static List<FileEntry> getEntries(TaskState state) {
    return TaskStates.getLatestAttempt(state).getResult().getSaved().getBundle().getEntriesList();
  }

  private static Stream<String> listPaths(List<FileEntry> outputs) {
    return outputs.stream().filter(output -> !output.hasDirectory()).map(FileEntry::getPath);
  }
}
