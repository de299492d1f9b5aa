package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.scheduler.EarlyReceivers;
import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.ActivityReport.Activity;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The receivers whose timeouts must not advance: {@link EarlyReceivers}, and all that may wait for
 * a delayed task through files and channels. A task is delayed if it is ready but was lost or
 * matches no worker, if its dependency runs on a silent worker, awaits a held sender or is stopped
 * by a debugger, or if it executes as an early receiver. So is one that saves its result while a
 * worker is silent. The workers detect a live sender that is unreachable, and pass that on through
 * channels.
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
  private final Predicate<WorkerId> isSilent;
  private final BooleanSupplier hasSilentWorker;
  private final ObjIntConsumer<Run> onChanged;
  private final CoalescedAction immediateUpdate;
  private final CoalescedAction periodicUpdate;

  /** Has an entry for each unfinished run with channels. */
  private final Map<Run, TrackedRun> trackedRuns = new LinkedHashMap<>();

  DelayedReceivers(
      ControlThread thread,
      LongSupplier logTimeMs,
      Function<Run, SchedulingView> schedulingViews,
      Predicate<WorkerId> isSilent,
      BooleanSupplier hasSilentWorker,
      ObjIntConsumer<Run> onChanged) {
    this.schedulingViews = schedulingViews;
    this.logTimeMs = logTimeMs;
    this.isSilent = isSilent;
    this.hasSilentWorker = hasSilentWorker;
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
    boolean savesMayStall = !trackedRuns.isEmpty() && hasSilentWorker.getAsBoolean();
    trackedRuns.forEach(
        (run, tracked) -> {
          SchedulingView view = schedulingViews.apply(run);
          BitSet changed = tracked.receivers;
          BitSet early =
              tracked.earlyReceivers.findReceivers(logTimeMs.getAsLong(), view.isDeferred());
          tracked.receivers = findReceiversOfDelayedTasks(run, view, early, savesMayStall);
          tracked.receivers.or(early);
          changed.xor(tracked.receivers);
          changed.stream().forEach(task -> onChanged.accept(run, task));
          periodicUpdate.request();
        });
  }

  private BitSet findReceiversOfDelayedTasks(
      Run run, SchedulingView view, BitSet earlyReceivers, boolean savesMayStall) {
    IntStream roots =
        IntStream.range(0, run.getGraph().getTaskCount())
            .mapMulti(
                (task, sink) -> {
                  TaskState state = run.getTask(task);
                  if (state.getPhase() == TaskState.Phase.ASSIGNED) {
                    if (earlyReceivers.get(task) || (savesMayStall && isSaving(task, view))) {
                      sink.accept(task);
                    } else if (view.awaitsHeldSender().test(task)
                        || isSilent.test(WorkerId.of(state.getCurrent().getWorker()))) {
                      Arrays.stream(run.getGraph().getDependents(task))
                          .filter(next -> run.getTask(next).getPhase() == TaskState.Phase.PENDING)
                          .forEach(sink);
                    }
                  } else if (lacksWorker(run, task, view)) {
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

  /** The leader does not know which worker takes the second copy, so it may be a silent one. */
  private static boolean isSaving(int task, SchedulingView view) {
    return task < view.activities().size()
        && view.activities().get(task) == Activity.SAVING_OUTPUTS;
  }

  /** A deferred task waits for other tasks, which may in turn wait for a timeout. */
  private static boolean lacksWorker(Run run, int task, SchedulingView view) {
    return run.isReady(task)
        && !view.isDeferred().test(task)
        && (wasLost(run.getTask(task))
            || view.blockingReasons().get(run.getGraph().getRequirements(task))
                == SchedulingView.BlockingReason.MATCHING_WORKER);
  }

  private static boolean wasLost(TaskState state) {
    if (state.getEarlierCount() == 0) {
      return false;
    }
    AttemptState last = state.getEarlierList().getLast();
    return last.getSupersessionCause() == AttemptState.SupersessionCause.WORKER_LOST
        || last.getSupersessionCause() == AttemptState.SupersessionCause.ARTIFACTS_LOST
        || last.getResult().getTermination().getCause() == Termination.Cause.LOST;
  }
}
