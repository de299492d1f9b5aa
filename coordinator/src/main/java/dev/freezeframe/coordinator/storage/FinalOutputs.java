package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The saved outputs of a run that no later task has replaced or deleted. */
public final class FinalOutputs {
  /** An output of the current attempt of the task with index {@code task}. */
  public record Output(int task, FileEntry entry) {}

  private FinalOutputs() {}

  /** Returns the outputs in the order of their tasks. */
  public static List<Output> listOutputs(RunView run) {
    if (!run.graph().hasSharedWorkspace()) {
      return listChanges(run, IntStream.range(0, run.tasks().size()));
    }
    NavigableMap<String, Output> outputs = new TreeMap<>();
    for (Output change :
        listChanges(run, run.graph().sortTopologically(IntStream.range(0, run.tasks().size())))) {
      FileEntry entry = change.entry();
      if (!entry.hasDirectory()) {
        // A file, link or deletion covers the outputs below it. '0' follows '/'.
        outputs.subMap(entry.getPath() + "/", entry.getPath() + "0").clear();
      }
      if (entry.getDeleted()) {
        outputs.remove(entry.getPath());
      } else if (!entry.hasDirectory() || entry.getCreated() || !entry.hasMode()) {
        // Any other directory entry only states the mode of an existing directory.
        outputs.put(entry.getPath(), change);
      }
    }
    return outputs.values().stream().sorted(Comparator.comparingInt(Output::task)).toList();
  }

  private static List<Output> listChanges(RunView run, IntStream tasks) {
    List<Output> changes = new ArrayList<>();
    for (int task : tasks.toArray()) {
      TaskState state = run.tasks().get(task);
      if (state.getPhase() == TaskState.Phase.SUCCEEDED) {
        for (FileEntry entry :
            state.getCurrent().getResult().getSaved().getBundle().getEntriesList()) {
          changes.add(new Output(task, entry));
        }
      }
    }
    return changes;
  }
}
