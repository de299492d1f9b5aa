package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The generated files that a task with unknown reads may have read. */
final class AncestorOutputs {
  private final Set<String> paths = new HashSet<>();
  private final Set<String> sourceTrees = new HashSet<>();

  /** {@code history} must not have the records of the run yet. */
  AncestorOutputs(List<EdgeResult> ancestors, BuildHistory history, Path buildDirectory) {
    for (EdgeResult ancestor : ancestors) {
      ancestor
          .getOutputsList()
          .forEach(
              output -> paths.add(buildDirectory.resolve(output.getPath()).normalize().toString()));
      EdgeRecord record =
          history.findRecord(ancestor.getTaskName()).orElse(EdgeRecord.getDefaultInstance());
      sourceTrees.addAll(record.getSourceTreeOutputsList());
      if (record.hasObservations()) {
        history.listObservations(record).stream()
            .limit(record.getOutputObservationCount())
            .forEach(output -> paths.add(output.getPath()));
      }
    }
  }

  boolean containsPath(String path) {
    return paths.contains(path) || ResultRecorder.isWithinAny(path, sourceTrees);
  }
}
