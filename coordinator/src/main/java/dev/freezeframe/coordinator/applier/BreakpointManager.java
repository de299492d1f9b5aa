package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointDeleted;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.BreakpointSet;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Applies the records that set, delete and hit breakpoints. */
public final class BreakpointManager {
  /** Every directive carries all breakpoints of its run. */
  private static final int MAX_BREAKPOINTS = 256;

  private final ClusterState cluster;

  BreakpointManager(ClusterState cluster) {
    this.cluster = cluster;
  }

  /** Returns the breakpoint's ID. */
  public long applySet(Run run, BreakpointSet command) {
    return run.applyOnce(
        command.getCommandId(),
        command.getFingerprint(),
        () -> {
          RunHeader header = run.getHeader();
          if (header.getBreakpointsCount() == MAX_BREAKPOINTS) {
            throw new RefusalException(
                RefusalException.Code.INVALID_STATE,
                "run "
                    + run.getId()
                    + " already has the maximum of "
                    + MAX_BREAKPOINTS
                    + " breakpoints");
          }
          int id = header.getLastBreakpointId() + 1;
          run.setHeader(
              header.toBuilder()
                  .setLastBreakpointId(id)
                  .addBreakpoints(command.getBreakpoint().toBuilder().setId(id))
                  .setDirectiveVersion(header.getDirectiveVersion() + 1));
          SpeculationManager.discardDuplicates(
              run,
              task -> RunStates.hasBreakpoint(run.getHeader(), run.getGraph().getTaskName(task)));
          return id;
        });
  }

  public long applyDeleted(Run run, BreakpointDeleted command) {
    return run.applyOnce(
        command.getCommandId(),
        command.getFingerprint(),
        () -> {
          if (!removeBreakpoints(run, breakpoint -> breakpoint.getId() == command.getId())) {
            throw new RefusalException(
                RefusalException.Code.NOT_FOUND,
                "run " + run.getId() + " has no breakpoint " + command.getId());
          }
          return command.getId();
        });
  }

  /** Pauses the run, or adds the hit to the pause in progress. */
  public void applyHit(Run run, BreakpointHit hit, long timeMs) {
    int task = hit.getAttempt().getTask();
    if (run.isDuplicate(hit.getAttempt())) {
      // It has failed, and the current attempt may still succeed.
      SpeculationManager.discardDuplicate(run, task);
      return;
    }
    run.checkCurrent(hit.getAttempt(), TaskState.Phase.ASSIGNED);
    if (hit.getOrdinal() <= run.getTask(task).getCurrent().getCommittedHitOrdinal()) {
      return;
    }
    SpeculationManager.discardDuplicate(run, task);
    run.updateAttempt(task, attempt -> attempt.setCommittedHitOrdinal(hit.getOrdinal()));
    Predicate<Breakpoint> wasHit =
        breakpoint -> hit.getBreakpointIdsList().contains(breakpoint.getId());
    Optional<Breakpoint> cause =
        run.getHeader().getBreakpointsList().stream().filter(wasHit).findFirst();
    if (cause.isEmpty()) {
      // The breakpoint was deleted while the hit was on its way.
      run.updateAttempt(task, attempt -> attempt.setReleasedHitOrdinal(hit.getOrdinal()));
      return;
    }
    removeBreakpoints(run, wasHit.and(Breakpoint::getOnce));
    RunHeader.Builder header = run.getHeader().toBuilder().addHits(hit);
    // The expiry of a pause would release the hit before anybody has seen it.
    if (header.getPause().hasTtlMs() && !cluster.followsRule(ReleasedRule.EVERY_PAUSE_MAY_EXPIRE)) {
      header.getPauseBuilder().clearTtlMs();
    }
    run.setHeader(header);
    if (!RunStates.isPaused(run.getHeader())) {
      EpochManager.beginPausedEpoch(
          run,
          EpochEvent.newBuilder()
              .setKind(EpochEvent.Kind.BREAKPOINT)
              .setUser(cause.get().getUser())
              .setReason("breakpoint " + cause.get().getId())
              .setTask(task)
              .setTimeMs(timeMs));
    }
  }

  private static boolean removeBreakpoints(Run run, Predicate<Breakpoint> filter) {
    RunHeader header = run.getHeader();
    List<Breakpoint> remaining =
        header.getBreakpointsList().stream().filter(filter.negate()).toList();
    if (remaining.size() == header.getBreakpointsCount()) {
      return false;
    }
    run.setHeader(
        header.toBuilder()
            .clearBreakpoints()
            .addAllBreakpoints(remaining)
            .setDirectiveVersion(header.getDirectiveVersion() + 1));
    return true;
  }
}
