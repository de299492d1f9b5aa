package dev.freezeframe.ninja.run;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Maintains {@code retained_host_entries} and {@code retained_outputs} of an {@link EdgeRecord}. A
 * nested build keeps outputs of its earlier executions, so {@link MixedVersions} must also compare
 * the host files that those have read.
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

  /** Returns the {@code retained_outputs} of each of {@code edgeNames} that has any. */
  static List<List<String>> listOutputPaths(BuildHistory history, Set<String> edgeNames) {
    return edgeNames.stream()
        .flatMap(name -> history.findRecord(name).stream())
        .filter(record -> record.getRetainedOutputsCount() > 0)
        .<List<String>>map(EdgeRecord::getRetainedOutputsList)
        .toList();
  }

  /**
   * Adds the reads and outputs of the nested builds in {@code results} to their {@code records}.
   */
  static void addEntries(
      Map<String, BuildHistory.NewRecord> records,
      List<StagedResult> results,
      FileView submitted,
      Path buildDirectory)
      throws IOException {
    for (StagedResult staged : results) {
      String name = staged.result().getTaskName();
      BuildHistory.NewRecord added = records.get(name);
      if (added == null || staged.result().getSkipped()) {
        continue;
      }
      EdgeRecord earlier = added.record();
      EdgeRecord.Builder record =
          earlier.toBuilder().clearRetainedHostEntries().clearRetainedOutputs();
      List<Observation> reads = staged.knownReads();
      if (reads.stream().anyMatch(RetainedHostEntries::isBuildTool)
          || (staged.observations().isEmpty() && earlier.getRetainedOutputsCount() > 0)) {
        Map<String, Observation> entriesByPath = new TreeMap<>();
        Stream.concat(earlier.getRetainedHostEntriesList().stream(), reads.stream())
            .filter(read -> MixedVersions.isHostEntry(read, submitted))
            .forEach(entry -> entriesByPath.put(entry.getPath(), entry));
        Set<String> outputPaths = new TreeSet<>(earlier.getRetainedOutputsList());
        for (FileEntry output : staged.result().getOutputsList()) {
          Path file = buildDirectory.resolve(output.getPath()).normalize();
          if (!output.hasFile()) {
            outputPaths.remove(file.toString());
          } else if (file.startsWith(buildDirectory) || isAbsent(submitted, file)) {
            outputPaths.add(file.toString());
          }
        }
        record.addAllRetainedHostEntries(entriesByPath.values()).addAllRetainedOutputs(outputPaths);
      }
      records.put(name, new BuildHistory.NewRecord(record.build(), added.observations()));
    }
  }

  private static boolean isAbsent(FileView submitted, Path file) throws IOException {
    return Observations.observePath(submitted, file.toString(), Observation.Kind.ENTRY).getType()
        == Observation.Type.ABSENT;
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
