package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Finds what needs repair in successive views of one run. It examines only the tasks that have
 * changed or had a finding, so it must be replaced when a bundle can have become unhealthy
 * otherwise. Free of I/O.
 */
final class RunScanner {
  record Findings(List<BundleReference> bundles, List<UnrecordedLog> logs) {
    boolean isEmpty() {
      return bundles.isEmpty() && logs.isEmpty();
    }
  }

  private final BitSet tasksToExamine = new BitSet();
  private List<TaskState> scannedTasks = List.of();

  Findings scanRun(RunView run, ClusterView cluster, Predicate<SavedBundle> needsRepair) {
    List<TaskState> tasks = run.tasks();
    for (int task = 0; task < tasks.size(); task++) {
      // An unchanged state is the same object, which this does not dereference.
      if (task >= scannedTasks.size() || !Objects.equals(tasks.get(task), scannedTasks.get(task))) {
        tasksToExamine.set(task);
      }
    }
    scannedTasks = tasks;
    var findings =
        new Findings(
            BundleReference.listBundles(run, tasksToExamine.stream(), needsRepair),
            UnrecordedLog.listLogs(run, tasksToExamine.stream(), cluster));
    tasksToExamine.clear();
    findings.bundles().stream()
        .flatMap(bundle -> bundle.attempt().stream())
        .forEach(attempt -> tasksToExamine.set(attempt.getTask()));
    findings.logs().forEach(log -> tasksToExamine.set(log.attempt().getTask()));
    return findings;
  }
}
