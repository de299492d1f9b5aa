package dev.freezeframe.ninja.run;

import dev.freezeframe.action.FileView;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Maintains {@code EdgeRecord.retained_host_entries}. A nested build keeps outputs of its earlier
 * executions, so {@link MixedVersions} must also compare the host files that those have read.
 */
final class RetainedHostEntries {
  private static final Pattern BUILD_TOOL =
      Pattern.compile(".*/([bg]?make|ninja(-build)?|samu)", Pattern.DOTALL);

  private RetainedHostEntries() {}

  static List<Observation> listEntries(StagedResult staged, BuildHistory history) {
    return history
        .findRecord(staged.result().getTaskName())
        .map(EdgeRecord::getRetainedHostEntriesList)
        .orElse(List.of());
  }

  /** Adds the reads of the nested builds among {@code results} to their new {@code records}. */
  static void addEntries(
      Map<String, BuildHistory.NewRecord> records, List<StagedResult> results, FileView roots) {
    for (StagedResult staged : results) {
      String name = staged.result().getTaskName();
      BuildHistory.NewRecord added = records.get(name);
      if (added == null || staged.observations().isEmpty()) {
        continue;
      }
      List<Observation> reads = staged.observations().orElseThrow();
      EdgeRecord.Builder record = added.record().toBuilder().clearRetainedHostEntries();
      if (reads.stream().anyMatch(RetainedHostEntries::isBuildTool)) {
        Map<String, Observation> entriesByPath = new TreeMap<>();
        Stream.concat(added.record().getRetainedHostEntriesList().stream(), reads.stream())
            .filter(read -> MixedVersions.isHostEntry(read, roots))
            .forEach(entry -> entriesByPath.put(entry.getPath(), entry));
        record.addAllRetainedHostEntries(entriesByPath.values());
      }
      records.put(name, new BuildHistory.NewRecord(record.build(), added.observations()));
    }
  }

  /** The edges {@code invalidatedNames} must have an {@code execution_reason}. */
  static void clearEntries(BuildGraph graph, BuildHistory history, Set<String> invalidatedNames)
      throws IOException {
    Map<String, BuildHistory.NewRecord> records = new HashMap<>();
    for (String name : invalidatedNames) {
      history
          .findRecord(name)
          .map(record -> record.toBuilder().clearRetainedHostEntries().build())
          .ifPresent(record -> records.put(name, new BuildHistory.NewRecord(record, List.of())));
    }
    history.updateRecords(records, graph);
  }

  private static boolean isBuildTool(Observation read) {
    return (read.getType() == Observation.Type.EXECUTABLE
            || read.getType() == Observation.Type.SYMLINK)
        && BUILD_TOOL.matcher(read.getPath()).matches();
  }
}
