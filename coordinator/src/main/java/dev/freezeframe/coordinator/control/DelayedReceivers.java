package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.membership.Leases;
import dev.freezeframe.coordinator.scheduler.EarlyReceivers;
import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The receivers whose timeouts must not advance: {@link EarlyReceivers}, and all that may wait for
 * a delayed task through files and channels. The workers detect a live sender that is unreachable,
 * and pass that on through channels. A task is delayed if it:
 *
 * <ul>
 *   <li>waits for the end of its superseded attempt on a silent worker;
 *   <li>is ready, but was lost, matches no worker, or waits for its pool in order to run again;
 *   <li>waits for something that a silent worker may have: a blob, room for a copy or a slot. For a
 *       transfer it suffices that no peer answers the task's own worker;
 *   <li>has a dependency that runs on a silent worker, awaits a held sender or is stopped by a
 *       debugger;
 *   <li>executes as an early receiver.
 * </ul>
 *
 * <p>On a cycle, a wait for a pool counts only if a silent worker has one of its slots. A hold can
 * rerun its receiver, and with it the cycle, which would otherwise repeat that wait.
 */
final class DelayedReceivers implements StateListener {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);

  private static final class TrackedRun {
    final EarlyReceivers earlyReceivers;
    BitSet receivers = new BitSet();

    TrackedRun(Run run) {
      earlyReceivers = new EarlyReceivers(run);
    }
  }

  private final LongSupplier logTimeMs;
  private final Function<Run, SchedulingView> schedulingViews;
  private final Leases leases;
  private final ObjIntConsumer<Run> onChanged;
  private final CoalescedAction immediateUpdate;
  private final CoalescedAction periodicUpdate;

  /** Has an entry for each unfinished run with channels. */
  private final Map<Run, TrackedRun> trackedRuns = new LinkedHashMap<>();

  DelayedReceivers(
      ControlThread thread,
      LongSupplier logTimeMs,
      Function<Run, SchedulingView> schedulingViews,
      Leases leases,
      ObjIntConsumer<Run> onChanged) {
    this.schedulingViews = schedulingViews;
    this.logTimeMs = logTimeMs;
    this.leases = leases;
    this.onChanged = onChanged;
    this.immediateUpdate = new CoalescedAction(thread, this::updateRuns);
    this.periodicUpdate = new CoalescedAction(thread, UPDATE_INTERVAL, this::updateRuns);
  }

  boolean isUpstreamDelayed(Run run, int task) {
    TrackedRun tracked = trackedRuns.get(run);
    return tracked != null && tracked.receivers.get(task);
  }

  @Override
  public void onRunAdded(Run run) {
    if (RunStates.isFinished(run.getHeader())) {
      trackedRuns.remove(run);
    } else if (run.getGraph().hasChannels() && !trackedRuns.containsKey(run)) {
      trackedRuns.put(run, new TrackedRun(run));
      immediateUpdate.request();
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    onRunAdded(run);
  }

  @Override
  public void onRunRemoved(Run run) {
    trackedRuns.remove(run);
  }

  /** The receivers of a lost task start again at once, and may have short timeouts. */
  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    if (trackedRuns.containsKey(run)
        && previous.getPhase() != TaskState.Phase.PENDING
        && run.getTask(task).getPhase() == TaskState.Phase.PENDING) {
      immediateUpdate.request();
    }
  }

  private void updateRuns() {
    boolean hasSilentWorker = !trackedRuns.isEmpty() && leases.hasSilentWorker();
    trackedRuns.forEach(
        (run, tracked) -> {
          SchedulingView view = schedulingViews.apply(run);
          BitSet changed = tracked.receivers;
          BitSet early =
              tracked.earlyReceivers.findReceivers(logTimeMs.getAsLong(), view.isDeferred());
          tracked.receivers =
              findReceiversOfDelayedTasks(
                  run, view, early, tracked.earlyReceivers::isOnCycle, hasSilentWorker);
          tracked.receivers.or(early);
          changed.xor(tracked.receivers);
          changed.stream().forEach(task -> onChanged.accept(run, task));
          periodicUpdate.request();
        });
  }

  private BitSet findReceiversOfDelayedTasks(
      Run run,
      SchedulingView view,
      BitSet earlyReceivers,
      IntPredicate isOnCycle,
      boolean hasSilentWorker) {
    Set<Requirements> silentSlots = hasSilentWorker ? findSilentSlots(run) : Set.of();
    IntStream roots =
        IntStream.range(0, run.getGraph().getTaskCount())
            .mapMulti(
                (task, sink) -> {
                  TaskState state = run.getTask(task);
                  if (state.getPhase() == TaskState.Phase.ASSIGNED) {
                    WorkerId worker = WorkerId.of(state.getCurrent().getWorker());
                    if (earlyReceivers.get(task)
                        || ((hasSilentWorker || view.awaitsHeldSender().test(task))
                            && mayWaitForAnyWorker(task, worker, view))) {
                      sink.accept(task);
                    } else if (view.awaitsHeldSender().test(task) || leases.isSilent(worker)) {
                      Arrays.stream(run.getGraph().getDependents(task))
                          .filter(next -> run.getTask(next).getPhase() == TaskState.Phase.PENDING)
                          .forEach(sink);
                    }
                  } else if ((state.getPhase() == TaskState.Phase.PENDING
                          && awaitsSilentWorker(state))
                      || lacksWorker(run, task, view, isOnCycle, silentSlots)) {
                    sink.accept(task);
                  }
                });
    BitSet delayed = new BitSet();
    Reachability.addReachableTasks(roots, run::listUnfinishedSuccessors, delayed);
    BitSet receivers = new BitSet();
    delayed.stream()
        .forEach(task -> run.getGraph().getTask(task).getReceiversList().forEach(receivers::set));
    return receivers;
  }

  private boolean awaitsSilentWorker(TaskState state) {
    return state.hasUnreaped() && leases.isSilent(WorkerId.of(state.getUnreaped().getWorker()));
  }

  /** Returns the requirements of the tasks that occupy a slot on a silent worker. */
  private Set<Requirements> findSilentSlots(Run run) {
    return IntStream.range(0, run.getGraph().getTaskCount())
        .filter(
            task -> {
              TaskState state = run.getTask(task);
              return awaitsSilentWorker(state)
                  || (state.getPhase() == TaskState.Phase.ASSIGNED
                      && leases.isSilent(WorkerId.of(state.getCurrent().getWorker())));
            })
        .mapToObj(run.getGraph()::getRequirements)
        .collect(Collectors.toSet());
  }

  /** The leader does not know with which worker a task exchanges blobs. */
  private boolean mayWaitForAnyWorker(int task, WorkerId worker, SchedulingView view) {
    if (task >= view.activities().size() || leases.mayBeReconnecting(worker)) {
      return false;
    }
    return switch (view.activities().get(task)) {
      case FETCHING_INPUTS, SAVING_OUTPUTS -> true;
      case WAITING_FOR_SLOT -> leases.isSilent(worker);
      case EXECUTING, RECEIVING, POLLING, UNRECOGNIZED -> false;
    };
  }

  /**
   * A deferred task waits for other tasks, which may in turn wait for a timeout. A wait for any
   * free worker is ordinary on a busy cluster.
   */
  private static boolean lacksWorker(
      Run run,
      int task,
      SchedulingView view,
      IntPredicate isOnCycle,
      Set<Requirements> silentSlots) {
    if (!run.isReady(task) || view.isDeferred().test(task)) {
      return false;
    }
    TaskState state = run.getTask(task);
    Requirements requirements = run.getGraph().getRequirements(task);
    return wasLost(state)
        || switch (view.blockingReasons().get(requirements)) {
          case MATCHING_WORKER -> true;
          case POOL ->
              silentSlots.stream().anyMatch(slot -> slot.getPool().equals(requirements.getPool()))
                  || (state.getEarlierCount() > 0 && !isOnCycle.test(task));
          case FREE_CAPACITY ->
              requirements.getLabelsCount() > 0
                  && silentSlots.stream()
                      .anyMatch(slot -> slot.getLabelsMap().equals(requirements.getLabelsMap()));
          case CYCLE_MEMORY, JOB_LIMIT -> false;
          case null -> false;
        };
  }

  private static boolean wasLost(TaskState state) {
    if (state.getEarlierCount() == 0) {
      return false;
    }
    AttemptState last = state.getEarlierList().getLast();
    return last.getSupersessionCause() == AttemptState.SupersessionCause.WORKER_LOST
        || last.getSupersessionCause() == AttemptState.SupersessionCause.MOVED
        || last.getSupersessionCause() == AttemptState.SupersessionCause.ARTIFACTS_LOST
        || last.getResult().getTermination().getCause() == Termination.Cause.LOST;
  }
}
