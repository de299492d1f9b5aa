package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.SourceReplacement;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the frozen attempts of a Ninja build across the replacement of a source. A spared attempt
 * still has the old file, so only a success whose observations hold for the new one counts.
 */
final class SparedAttempts {
  private SparedAttempts() {}

  /**
   * Returns the frozen readers that do not declare a replaced source. Any other live attempt could
   * execute with an old source after the acknowledgement of {@code restart}.
   */
  static BitSet findTasks(Run run, RestartCommand restart) {
    SourceReplacement sources = restart.getSources();
    BitSet tasks = new BitSet();
    if (!sources.getSparesLiveReaders() || !run.getHeader().getHasReusableResults()) {
      return tasks;
    }
    Set<String> paths =
        sources.getSaved().getBundle().getEntriesList().stream()
            .map(FileEntry::getPath)
            .collect(Collectors.toSet());
    sources.getReadersList().stream()
        .mapToInt(Integer::intValue)
        .filter(SupersessionPlan.findFrozenTasks(run, restart.getCut()))
        .filter(task -> run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED)
        .filter(task -> !declaresAny(run.getGraph().getTask(task), paths))
        .forEach(tasks::set);
    // The engineer expects the new file in a task that a breakpoint holds.
    run.getHeader().getHitsList().forEach(hit -> tasks.clear(hit.getAttempt().getTask()));
    return tasks;
  }

  /** Adds the paths of {@code sources} to those of {@code tasks} that are still live. */
  static void markAttempts(Run run, BitSet tasks, SourceReplacement sources) {
    String buildDirectory =
        run.getGraph().getPlan().getSettings().getWorkspace().getBuildDirectory();
    List<String> paths =
        sources.getSaved().getBundle().getEntriesList().stream()
            .map(FileEntry::getPath)
            .map(path -> path.startsWith("/") ? path : buildDirectory + "/" + path)
            .toList();
    // A duplicate has the old files too, and could become the current attempt without a mark.
    SpeculationManager.discardDuplicates(run, tasks::get);
    tasks.stream()
        .filter(task -> run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED)
        .forEach(task -> run.updateAttempt(task, attempt -> attempt.addAllReplacedSources(paths)));
  }

  static boolean isSpared(TaskState state) {
    return state.getCurrent().getReplacedSourcesCount() > 0;
  }

  /** Returns whether an old file may have caused {@code result}, and no verdict could tell. */
  static boolean mustDiscardResult(TaskState state, AttemptResult result) {
    Termination termination = result.getTermination();
    return isSpared(state)
        && switch (termination.getCause()) {
          case SUCCESS -> !result.hasObservations();
          // Their retries need the stored cause.
          case DISTURBED -> false;
          case LOST ->
              !termination.getWorkerFailed()
                  && !termination.getDiskFull()
                  && !termination.getToolchainDiffers();
          default -> true;
        };
  }

  private static boolean declaresAny(TaskPlan plan, Set<String> paths) {
    return paths.contains(plan.getEdge().getDyndep())
        || plan.getSourcesList().stream().map(FileEntry::getPath).anyMatch(paths::contains);
  }
}
