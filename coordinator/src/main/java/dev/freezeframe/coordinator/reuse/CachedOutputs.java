package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.FileView;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.TaskPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The outputs in {@code bundle}, as those of the task {@code plan} in another run. */
record CachedOutputs(TaskPlan plan, String buildDirectory, Bundle bundle) {
  /**
   * Returns {@code observations} without those of outputs that the command replaces. Linkers and
   * assemblers test whether their output exists, but write the same file either way.
   */
  List<Observation> removeReplacedFiles(List<Observation> observations, FileView view)
      throws IOException {
    Set<String> replaced = new HashSet<>();
    for (FileEntry output : bundle.getEntriesList()) {
      if (output.hasFile() && isReplaced(output.getPath())) {
        String path = Path.of(buildDirectory).resolve(output.getPath()).normalize().toString();
        if (view.findEntry(path).map(FileEntry::hasFile).orElse(true)) {
          replaced.add(path);
        }
      }
    }
    return observations.stream()
        .filter(
            observation ->
                !replaced.contains(observation.getPath())
                    || observation.getType() == Observation.Type.SYMLINK)
        .toList();
  }

  /** Gives the outputs new times from {@code timeNanos} on, in the order of their old ones. */
  Bundle createBundle(String bundleId, long timeNanos) {
    List<Long> oldTimes =
        bundle.getEntriesList().stream()
            .map(FileEntry::getModifiedTimeNs)
            .distinct()
            .sorted()
            .toList();
    Bundle.Builder created = bundle.toBuilder().setId(bundleId);
    for (FileEntry.Builder output : created.getEntriesBuilderList()) {
      if (output.hasModifiedTimeNs()) {
        output.setModifiedTimeNs(
            timeNanos + Collections.binarySearch(oldTimes, output.getModifiedTimeNs()));
      }
      // The old outputs may be among the submitted files, under the same ID.
      if (output.getHardLinkId() != 0) {
        output.setHardLinkId(
            FileMetadata.computeHardLinkId(Long.toString(output.getHardLinkId()), timeNanos));
      }
    }
    return created.build();
  }

  private boolean isReplaced(String path) {
    return plan.getEdge().getReplacesOutputs()
        && (plan.getOutputsList().contains(path) || path.equals(plan.getEdge().getDepfile()));
  }
}
