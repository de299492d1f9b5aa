package dev.freezeframe.coordinator.restart;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelEnds;
import dev.freezeframe.protocol.CutEvidence;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies the part of a restart that follows its new epoch, and completes it as attempts are
 * reaped.
 */
public final class RestartManager {
  private final ClusterState cluster;

  public RestartManager(ClusterState cluster) {
    this.cluster = cluster;
  }

  /** Returns the tasks that the command restarts directly. */
  public static List<Integer> getRoots(RestartCommand restart) {
    return Stream.concat(
            Stream.of(restart.getTask()), restart.getSources().getReadersList().stream())
        .toList();
  }

  /** Returns the tasks that the restart supersedes, or refuses it. */
  public static BitSet planRestart(Run run, RestartCommand restart) {
    if (run.getHeader().getState() == RunHeader.State.CANCELLED) {
      throw run.createStateRefusal("restart a task");
    }
    if (restart.hasSources()
        && restart.getSources().getSupersessionCount() != run.getHeader().getSupersessionCount()) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "attempts were superseded while the readers of the sources were being computed");
    }
    return Supersession.computeClosure(
        run, getRoots(restart), verifyEvidence(run, restart.getCut()));
  }

  /**
   * Returns what the command's evidence proves. Once the run has left the frozen epoch that it was
   * taken from, any receiver may have consumed more.
   */
  private static Supersession.Exemption verifyEvidence(Run run, CutEvidence cut) {
    if (run.getHeader().getState() != RunHeader.State.FROZEN
        || run.getHeader().getEpoch() != cut.getEpoch()) {
      return Supersession.Exemption.NONE;
    }
    Set<ChannelEnds> unconsumed = new HashSet<>(cut.getUnconsumedList());
    return (sender, receiver) ->
        unconsumed.contains(Identifiers.createChannelEnds(sender, receiver));
  }

  /** Stores the overrides and supersedes the tasks that {@link #planRestart} returned. */
  public void applyRestart(Run run, RestartCommand restart, BitSet closure) {
    if (!restart.getOverride().equals(TaskOverride.getDefaultInstance())) {
      run.setTask(
          restart.getTask(),
          run.getTask(restart.getTask()).toBuilder().mergeOverride(restart.getOverride()));
    }
    if (restart.hasSources()) {
      replaceSources(run, restart.getSources().getSaved());
    }
    Supersession.supersedeClosure(run, closure, cluster);
  }

  private static void replaceSources(Run run, SavedBundle sources) {
    Map<String, FileEntry> overrides = new LinkedHashMap<>();
    run.getHeader()
        .getSourceOverridesList()
        .forEach(entry -> overrides.put(entry.getPath(), entry));
    sources.getBundle().getEntriesList().forEach(entry -> overrides.put(entry.getPath(), entry));
    run.setHeader(
        run.getHeader().toBuilder()
            .addSourceBundles(sources)
            .clearSourceOverrides()
            .addAllSourceOverrides(overrides.values()));
  }

  public void applyReaped(Run run, AttemptId attempt) {
    TaskState state = run.getTask(attempt.getTask());
    if (state.hasUnreaped() && state.getUnreaped().getNumber() == attempt.getNumber()) {
      run.setTask(attempt.getTask(), state.toBuilder().clearUnreaped());
    }
  }

  public void applyArtifactsLost(Run run, AttemptId attempt) {
    // A failed attempt has no outputs, but a receiver may be waiting for its messages.
    if (!run.isCurrent(attempt, TaskState.Phase.FAILED)) {
      run.checkCurrent(attempt, TaskState.Phase.SUCCEEDED);
    }
    if (!RunStates.isRunning(run.getHeader())) {
      throw run.createStateRefusal("rerun the producer of lost artifacts");
    }
    Supersession.supersedeWithConsumers(run, List.of(attempt.getTask()), cluster);
  }
}
