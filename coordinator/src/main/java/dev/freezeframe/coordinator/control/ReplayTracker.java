package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.applier.Replays;
import dev.freezeframe.coordinator.membership.PeerRing;
import dev.freezeframe.coordinator.membership.TopologyPlanner;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.AwaitedReplay;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Replay;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Derives from replicated state what the worker of each {@linkplain Replays replay} has to know.
 */
final class ReplayTracker implements StateListener {
  /** An attempt that was assigned further in the future shows that the clock was set back. */
  private static final long CLOCK_TOLERANCE_MS = 1000;

  private final ClusterState cluster;
  private final Duration fenceTimeout;
  private final ObjIntConsumer<Run> assignmentSender;
  private final CoalescedAction update;
  private final Set<Run> outdatedRuns = new LinkedHashSet<>();

  /** The tasks whose replay has changed since their assignment was last queued. */
  private final Map<Run, BitSet> unannouncedTasks = new LinkedHashMap<>();

  /** By task. */
  private final Map<Run, Map<Integer, Replay>> awaitedReplays = new HashMap<>();

  private final Map<Run, BitSet> tasksOnCycles = new HashMap<>();
  private Optional<PeerRing> ring = Optional.empty();

  ReplayTracker(
      ClusterState cluster,
      ControlThread thread,
      Duration fenceTimeout,
      ObjIntConsumer<Run> assignmentSender) {
    this.cluster = cluster;
    this.fenceTimeout = fenceTimeout;
    this.assignmentSender = assignmentSender;
    this.update = new CoalescedAction(thread, this::announceChanges);
  }

  void describeAttempt(Assignment.Builder assignment) {
    Run run = cluster.findRun(assignment.getAttempt().getRun()).orElse(null);
    int task = assignment.getAttempt().getTask();
    if (run == null
        || assignment.getDisposition() != Assignment.Disposition.EXECUTE
        || !run.getGraph().hasChannels(task)) {
      return;
    }
    assignment.setRecordsHistory(needsHistory(run, task));
    if (run.getTask(task).getCurrent().getIsReplay()) {
      assignment.setReplay(
          getAwaitedReplays(run).getOrDefault(task, createReplay(run, task).build()));
    }
  }

  /** Returns whether a live replay is awaited, or has not run for as long as its predecessor. */
  boolean hasLaggingReplay(Run run, long runningTimeMs) {
    return run.listLiveReplays()
        .anyMatch(
            task -> {
              long ageMs =
                  runningTimeMs - run.getTask(task).getCurrent().getAssignedAtRunningTimeMs();
              return getAwaitedReplays(run).containsKey(task)
                  || (ageMs >= -CLOCK_TOLERANCE_MS && ageMs < getPredecessorDurationMs(run, task));
            });
  }

  @Override
  public void onRunAdded(Run run) {
    if (run.listTasksAwaitingReplays().findAny().isPresent()) {
      outdatedRuns.add(run);
      update.request();
    }
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    AttemptState attempt = run.getTask(task).getCurrent();
    if (attempt.getIsReplay()
        || attempt.getAwaitedReplaysCount() > 0
        || previous.getCurrent().getIsReplay()
        || previous.getCurrent().getAwaitedReplaysCount() > 0) {
      outdatedRuns.add(run);
      update.request();
    }
  }

  @Override
  public void onGraphChanged(Run run) {
    tasksOnCycles.remove(run);
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    if (RunStates.isFinished(run.getHeader())) {
      tasksOnCycles.remove(run);
    }
  }

  @Override
  public void onRunRemoved(Run run) {
    outdatedRuns.remove(run);
    unannouncedTasks.remove(run);
    awaitedReplays.remove(run);
    tasksOnCycles.remove(run);
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    ring = Optional.empty();
  }

  private void announceChanges() {
    List.copyOf(outdatedRuns).forEach(this::getAwaitedReplays);
    unannouncedTasks.forEach(
        (run, tasks) -> tasks.stream().forEach(task -> assignmentSender.accept(run, task)));
    unannouncedTasks.clear();
  }

  private Map<Integer, Replay> getAwaitedReplays(Run run) {
    Map<Integer, Replay> previous = awaitedReplays.getOrDefault(run, Map.of());
    if (!outdatedRuns.remove(run)) {
      return previous;
    }
    Map<Integer, Replay> next = computeAwaitedReplays(run);
    awaitedReplays.put(run, next);
    BitSet changedTasks = unannouncedTasks.computeIfAbsent(run, _ -> new BitSet());
    Stream.concat(previous.keySet().stream(), next.keySet().stream())
        .filter(task -> !Objects.equals(previous.get(task), next.get(task)))
        .forEach(changedTasks::set);
    return next;
  }

  private Map<Integer, Replay> computeAwaitedReplays(Run run) {
    Map<Integer, Replay.Builder> builders = new TreeMap<>();
    long maxElapsedMs = 0;
    for (int receiver : run.listTasksAwaitingReplays().toArray()) {
      for (AwaitedReplay awaited : run.getTask(receiver).getCurrent().getAwaitedReplaysList()) {
        Replay.Builder replay =
            builders.computeIfAbsent(awaited.getSender(), sender -> createReplay(run, sender));
        maxElapsedMs = Math.max(maxElapsedMs, awaited.getPrefix().getReceiverElapsedMs());
        if (!awaited.hasPrefix()) {
          replay.setAwaitsPrefixes(true).clearPrefixes();
        } else if (!replay.getAwaitsPrefixes()) {
          replay.putPrefixes(receiver, awaited.getPrefix());
        }
      }
    }
    // A replay may be slower than its predecessor, but a longer wait costs more than it can save.
    long maxWaitMs = 2 * maxElapsedMs + fenceTimeout.toMillis();
    Map<Integer, Replay> replays = new TreeMap<>();
    for (int task : Replays.findAwaitedTasks(run).stream().toArray()) {
      replays.put(
          task,
          builders
              .getOrDefault(task, createReplay(run, task))
              .setIsAwaited(true)
              .setFollowedAttempt(run.getTask(task).getCurrent().getFollowedAttempt())
              .addAllHistoryHolders(listHistoryHolders(run, task))
              .setIsOnCycle(isOnCycle(run, task))
              .setMaxWaitMs(maxWaitMs)
              .build());
    }
    return replays;
  }

  private static Replay.Builder createReplay(Run run, int task) {
    return Replay.newBuilder().setPredecessorDurationMs(getPredecessorDurationMs(run, task));
  }

  private static long getPredecessorDurationMs(Run run, int task) {
    return run.getTask(task).getEarlierList().stream()
        .filter(AttemptState::hasWorker)
        .mapToLong(old -> old.getEndedAtRunningTimeMs() - old.getAssignedAtRunningTimeMs())
        .reduce(0, Math::max);
  }

  private List<WorkerAddress> listHistoryHolders(Run run, int task) {
    if (!needsHistory(run, task)) {
      return List.of();
    }
    TaskState state = run.getTask(task);
    return state.getEarlierList().stream()
        .filter(earlier -> earlier.getNumber() == state.getCurrent().getFollowedAttempt())
        .findFirst()
        .flatMap(followed -> cluster.findWorker(WorkerId.of(followed.getWorker())))
        .map(
            worker ->
                getRing()
                    .findPeers(worker.getRegistration().getAddress(), TopologyPlanner.PEER_COUNT))
        .orElse(List.of());
  }

  private PeerRing getRing() {
    if (ring.isEmpty()) {
      ring =
          Optional.of(
              new PeerRing(
                  cluster.getWorkers().entrySet().stream()
                      .filter(worker -> !worker.getValue().getFenced())
                      .filter(worker -> !cluster.isDrained(worker.getKey()))
                      .map(worker -> worker.getValue().getRegistration().getAddress())
                      .toList()));
    }
    return ring.orElseThrow();
  }

  /** One sender that cannot react to the task's own messages delivers the same in any attempt. */
  private boolean needsHistory(Run run, int task) {
    int senderCount = run.getGraph().getSenders(task).length;
    return run.getGraph().getTask(task).getReceiversCount() > 0
        && senderCount > 0
        && (senderCount > 1 || isOnCycle(run, task));
  }

  private boolean isOnCycle(Run run, int task) {
    return tasksOnCycles.computeIfAbsent(run, ReplayTracker::findTasksOnCycles).get(task);
  }

  /** The cycle may also lead through files. */
  private static BitSet findTasksOnCycles(Run run) {
    int[] components = run.getGraph().findWaitComponents();
    BitSet tasks = new BitSet();
    for (int task = 0; task < components.length; task++) {
      for (int sender : run.getGraph().getSenders(task)) {
        if (components[sender] == components[task]) {
          tasks.set(task);
        }
      }
    }
    return tasks;
  }
}
