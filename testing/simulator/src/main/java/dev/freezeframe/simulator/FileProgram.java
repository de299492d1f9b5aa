package dev.freezeframe.simulator;

import dev.freezeframe.protocol.TaskPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a task does with files, whose contents are short strings. It is kept in the task's
 * environment, so that tasks which a run gains have one too.
 *
 * @param choices the contents from which a dyndep file or a list of tasks is drawn
 */
record FileProgram(List<String> reads, List<String> writes, List<String> choices) {
  private static final String SEPARATOR = ",";

  static Optional<FileProgram> findProgram(TaskPlan task) {
    return task.containsEnvironment("reads")
        ? Optional.of(
            new FileProgram(
                decodeList(task, "reads"), decodeList(task, "writes"), decodeList(task, "choices")))
        : Optional.empty();
  }

  Map<String, String> toEnvironment() {
    return Map.of(
        "reads", String.join(SEPARATOR, reads),
        "writes", String.join(SEPARATOR, writes),
        "choices", String.join(SEPARATOR, choices));
  }

  /** Returns what an attempt writes. A {@code variant} other than 0 stands for nondeterminism. */
  Map<String, String> computeWrites(Map<String, Optional<String>> readFiles, int variant) {
    int hash = Objects.hash(new TreeMap<>(readFiles).toString(), variant);
    // With few distinct contents, different inputs often give an identical output.
    String content =
        choices.isEmpty()
            ? "content " + Math.floorMod(hash, 3)
            : choices.get(Math.floorMod(hash, choices.size()));
    Map<String, String> written = new TreeMap<>();
    writes.forEach(path -> written.put(path, content));
    return written;
  }

  private static List<String> decodeList(TaskPlan task, String variable) {
    String value = task.getEnvironmentOrThrow(variable);
    return value.isEmpty() ? List.of() : List.of(value.split(SEPARATOR));
  }
}
