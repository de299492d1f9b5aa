package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.PlanRevision;
import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.CutEvidence;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Everything that has to be undone together with some attempts.
 *
 * <p>A consumer of files that has succeeded with known observations only becomes <em>stale</em>:
 * its result is hidden until a verdict restores or supersedes it. A restart in a frozen run
 * <em>suspends</em> a live one; see {@link Suspension}. Every other started consumer is superseded,
 * and so is whatever follows a superseded task through {@code needs} or messages, except the
 * receivers of a <em>replay</em>; see {@link Replays}.
 */
public final class SupersessionPlan {
  /** Knows that a live receiver has consumed nothing from a sender. */
  public interface Exemption {
    Exemption NONE = (_, _) -> false;

    boolean hasConsumedNothing(int sender, int receiver);
  }

  private record Visit(int task, boolean mayKeepResult) {}

  private final Run run;
  private final boolean isBeforeVersion3;
  private final Exemption exemption;
  private final boolean rerunsConsumers;
  private IntPredicate isSuspendable = _ -> false;
  private final Deque<Visit> frontier = new ArrayDeque<>();
  private final BitSet traversed = new BitSet();
  private final Map<Integer, AttemptState.SupersessionCause> causesByRoot = new HashMap<>();

  /** The tasks that must execute. */
  final BitSet superseded = new BitSet();

  /** The tasks that need a verdict for new files, including those that already awaited one. */
  final BitSet stale = new BitSet();

  /** The live attempts that become suspended. */
  final BitSet suspended = new BitSet();

  /** The live readers of replaced sources that continue, unless an ancestor supersedes them. */
  final BitSet spared = new BitSet();

  /** The {@link #superseded} tasks whose next attempt is a replay. */
  final BitSet replays = new BitSet();

  /** The receivers that await the {@link #replays}, unless they are superseded or pending. */
  final BitSet keptReceivers = new BitSet();

  /** The pending replays that lose their receivers. */
  final BitSet revokedReplays = new BitSet();

  /** The replays whose predecessor was lost, so that its silence was not its own fault. */
  private final BitSet lostTasks = new BitSet();

  private SupersessionPlan(
      Run run, boolean isBeforeVersion3, Exemption exemption, boolean rerunsConsumers) {
    this.run = run;
    this.isBeforeVersion3 = isBeforeVersion3;
    this.exemption = exemption;
    this.rerunsConsumers = rerunsConsumers;
  }

  /** Plans the supersession of the started tasks among {@code roots}. */
  static SupersessionPlan forTasks(
      Run run,
      Collection<Integer> roots,
      AttemptState.SupersessionCause cause,
      ClusterState cluster) {
    SupersessionPlan plan =
        new SupersessionPlan(
            run,
            cluster.followsRule(ReleasedRule.SUPERSESSION_FOLLOWS_ONLY_CONSUMERS),
            Exemption.NONE,
            false);
    roots.forEach(root -> plan.causesByRoot.put(root, cause));
    roots.forEach(root -> plan.addTask(root, false));
    // A verdict only continues a supersession that has already undone those receivers.
    if (cause != AttemptState.SupersessionCause.INPUTS_CHANGED) {
      plan.addPollingReceivers();
    }
    return plan;
  }

  /** Like {@link #forTasks}, but the senders among the started {@code roots} get a replay. */
  static SupersessionPlan forReplay(
      Run run,
      Collection<Integer> roots,
      AttemptState.SupersessionCause cause,
      ClusterState cluster) {
    if (!run.getHeader().getReplaysSenders()) {
      return forTasks(run, roots, cause, cluster);
    }
    SupersessionPlan plan = new SupersessionPlan(run, false, Exemption.NONE, false);
    roots.forEach(root -> plan.addReplay(root, cause));
    for (int root : roots) {
      TaskState state = run.getTask(root);
      Termination.Cause end = state.getCurrent().getResult().getTermination().getCause();
      plan.lostTasks.set(
          root,
          cause == AttemptState.SupersessionCause.WORKER_LOST || end == Termination.Cause.LOST);
      // The replay of a suspended attempt would wait for suspended senders, and they for it. That
      // of a disturbed one holds its receivers, so the members of a cycle could disturb each other.
      if (TaskStates.isSuspended(state) || end == Termination.Cause.DISTURBED) {
        plan.frontier.push(new Visit(root, false));
      }
      plan.keepReceivers(root);
    }
    plan.visitFrontier();
    plan.addPollingReceivers();
    return plan;
  }

  private void addReplay(int task, AttemptState.SupersessionCause cause) {
    causesByRoot.put(task, cause);
    superseded.set(task);
    replays.set(task, run.getGraph().getTask(task).getReceiversCount() > 0);
    pushDependents(task);
  }

  private void keepReceivers(int sender) {
    for (int receiver : run.getGraph().getTask(sender).getReceiversList()) {
      if (run.getTask(receiver).getPhase() != TaskState.Phase.FAILED) {
        keptReceivers.set(receiver);
      } else if (!superseded.get(receiver)) {
        frontier.push(new Visit(receiver, false));
      }
    }
  }

  /**
   * Lets the restarted {@code senders} repeat their messages. Nothing that derives from the old
   * ones may be visible meanwhile, so each started task downstream is suspended or else superseded.
   * A sender that is itself downstream gets no replay, since it would need those messages.
   */
  private void suspendReceivers(List<Integer> senders) {
    senders.forEach(sender -> addReplay(sender, AttemptState.SupersessionCause.RESTARTED));
    Deque<Integer> unvisited = new ArrayDeque<>(senders);
    while (!unvisited.isEmpty()) {
      int sender = unvisited.pop();
      for (int receiver : run.getGraph().getTask(sender).getReceiversList()) {
        TaskState state = run.getTask(receiver);
        if (replays.get(sender) && isExempt(sender, receiver)) {
          continue;
        }
        if (superseded.get(receiver)
            || !isSuspendable.test(receiver)
            || !Suspension.canSuspendReceiver(run, receiver)
            || TaskStates.findAwaitedReplay(state, sender).isPresent()) {
          frontier.push(new Visit(receiver, false));
        } else if (!keptReceivers.get(receiver)) {
          keptReceivers.set(receiver);
          suspended.set(receiver, !TaskStates.isSuspended(state));
          pushLiveDependents(receiver);
          unvisited.push(receiver);
        }
      }
    }
    visitFrontier();
  }

  /**
   * Releases the receivers that no remaining replay reaches: they have consumed nothing from what
   * has been superseded since. A restarted sender that nobody awaits is an ordinary attempt.
   */
  private void pruneReplays() {
    keptReceivers.andNot(superseded);
    BitSet reached = new BitSet();
    Reachability.addReachableTasks(replays.stream(), this::listKeptReceivers, reached);
    keptReceivers.stream().filter(task -> !reached.get(task)).forEach(suspended::clear);
    keptReceivers.and(reached);
    for (int sender : replays.stream().toArray()) {
      replays.set(sender, listKeptReceivers(sender).findAny().isPresent());
    }
  }

  private IntStream listKeptReceivers(int sender) {
    return run.getGraph().getTask(sender).getReceiversList().stream()
        .mapToInt(Integer::intValue)
        .filter(keptReceivers::get)
        .filter(receiver -> !(replays.get(sender) && isExempt(sender, receiver)));
  }

  /** Plans a new verdict on {@code task}, which has gained a dependency. */
  static SupersessionPlan forChangedView(Run run, int task, ClusterState cluster) {
    SupersessionPlan plan =
        new SupersessionPlan(
            run,
            cluster.followsRule(ReleasedRule.SUPERSESSION_FOLLOWS_ONLY_CONSUMERS),
            Exemption.NONE,
            false);
    plan.addTask(task, true);
    return plan;
  }

  /** Plans the change to the {@code revised} graph, in which every task has other files. */
  static SupersessionPlan forRevision(Run run, TaskGraph revised, ClusterState cluster) {
    SupersessionPlan plan =
        new SupersessionPlan(
            run,
            cluster.followsRule(ReleasedRule.SUPERSESSION_FOLLOWS_ONLY_CONSUMERS),
            Exemption.NONE,
            false);
    for (int task = 0; task < run.getGraph().getTaskCount(); task++) {
      plan.addTask(
          task,
          !run.getTask(task).hasOverride()
              && PlanRevision.isSameAction(run.getGraph().getTask(task), revised.getTask(task)));
    }
    return plan;
  }

  public static SupersessionPlan forRestart(
      Run run, RestartCommand restart, Exemption exemption, boolean isBeforeVersion3) {
    SupersessionPlan plan =
        new SupersessionPlan(run, isBeforeVersion3, exemption, restart.getRerunConsumers());
    if (restart.getCut().getSuspendsConsumers()) {
      plan.isSuspendable = findFrozenTasks(run, restart.getCut());
    }
    boolean mayReplay = run.getHeader().getReplaysSenders() && !restart.getRerunConsumers();
    Map<Boolean, List<Integer>> tasksByReplay =
        RestartManager.listRestartedTasks(restart).stream()
            .collect(
                Collectors.partitioningBy(
                    task ->
                        mayReplay
                            && TaskStates.hasStarted(run.getTask(task))
                            && !TaskStates.isSuspended(run.getTask(task))
                            && run.getGraph().getTask(task).getReceiversCount() > 0));
    plan.suspendReceivers(tasksByReplay.getOrDefault(true, List.of()));
    for (int task : tasksByReplay.getOrDefault(false, List.of())) {
      plan.causesByRoot.put(task, AttemptState.SupersessionCause.RESTARTED);
      plan.addTask(task, false);
    }
    plan.spared.or(SparedAttempts.findTasks(run, restart));
    restart.getSources().getReadersList().stream()
        .filter(reader -> !plan.spared.get(reader))
        .forEach(reader -> plan.addTask(reader, true));
    if (RunStates.isFinished(run.getHeader()) && !isBeforeVersion3) {
      plan.addReceiversOfStoppedSenders();
    }
    plan.addPollingReceivers();
    plan.pruneReplays();
    return plan;
  }

  /** Returns the live tasks that are known to have acknowledged the run's current epoch. */
  static IntPredicate findFrozenTasks(Run run, CutEvidence cut) {
    RunHeader header = run.getHeader();
    if (header.getState() == RunHeader.State.PARTIALLY_FROZEN
        && header.getEpoch() == cut.getEpoch()
        && cut.hasMissing()) {
      Set<Integer> missingTasks = Set.copyOf(cut.getMissing().getTasksList());
      return task -> !missingTasks.contains(task);
    }
    return _ -> header.getState() == RunHeader.State.FROZEN;
  }

  /**
   * A receiver that adds up its expired waits would give up on a task that has to start again, or
   * has done so already. That does not apply to the replay of a lost attempt, for which the run's
   * clock stands still.
   */
  private void addPollingReceivers() {
    TaskGraph graph = run.getGraph();
    findDelayedTasks(task -> !(lostTasks.get(task) && replays.get(task))).stream()
        .flatMap(
            task -> graph.getTask(task).getReceiversList().stream().mapToInt(Integer::intValue))
        .filter(receiver -> run.getTask(receiver).getCurrent().getHasExpiredWait())
        .forEach(receiver -> addTask(receiver, false));
  }

  /** Returns the live receivers that go on, and may wait for a task that this plan undoes. */
  BitSet findWaitingReceivers() {
    BitSet receivers = new BitSet();
    findDelayedTasks(_ -> true).stream()
        .filter(task -> !superseded.get(task))
        .filter(task -> run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED)
        .filter(task -> run.getGraph().getSenders(task).length > 0)
        .forEach(receivers::set);
    return receivers;
  }

  /**
   * In a run with channels, returns the undone tasks that match {@code filter}, and the unfinished
   * ones that wait for them.
   */
  private BitSet findDelayedTasks(IntPredicate filter) {
    BitSet delayed = new BitSet();
    if (run.getGraph().hasChannels() && !isBeforeVersion3) {
      Reachability.addReachableTasks(
          listAffectedTasks().filter(filter), run::listUnfinishedSuccessors, delayed);
    }
    return delayed;
  }

  /**
   * The end of a run keeps the finished receivers of the senders that it stops. Those senders
   * execute again when the run is revived, and no attempt may stay with an earlier one's messages.
   */
  private void addReceiversOfStoppedSenders() {
    for (int sender = 0; sender < run.getGraph().getTaskCount(); sender++) {
      if (mayBeStoppedByEndOfRun(run.getTask(sender))) {
        run.getGraph()
            .getTask(sender)
            .getReceiversList()
            .forEach(receiver -> addTask(receiver, false));
      }
    }
  }

  private static boolean mayBeStoppedByEndOfRun(TaskState state) {
    if (TaskStates.hasStarted(state) || state.getEarlierCount() == 0) {
      return false;
    }
    AttemptState last = state.getEarlierList().getLast();
    return switch (last.getSupersessionCause()) {
      case RUN_ENDED -> true;
      case UNKNOWN -> !last.hasResult();
      default -> false;
    };
  }

  AttemptState.SupersessionCause getCause(int task) {
    return causesByRoot.getOrDefault(task, AttemptState.SupersessionCause.UPSTREAM_SUPERSEDED);
  }

  /** Returns the tasks that lose a live attempt, or a result that is visible or stale. */
  public IntStream listAffectedTasks() {
    BitSet affected = new BitSet();
    superseded.stream()
        .filter(task -> TaskStates.hasStarted(run.getTask(task)))
        .forEach(affected::set);
    listNewlyStaleTasks().forEach(affected::set);
    return affected.stream();
  }

  /** Returns the tasks whose visible result becomes stale, or whose attempt becomes suspended. */
  public IntStream listNewlyStaleTasks() {
    return IntStream.concat(
        stale.stream().filter(task -> run.getTask(task).getPhase() == TaskState.Phase.SUCCEEDED),
        suspended.stream());
  }

  private void addTask(int task, boolean mayKeepResult) {
    // A live attempt has the old files, even if it is suspended.
    boolean isLive = run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED;
    frontier.push(new Visit(task, mayKeepResult && !isLive));
    visitFrontier();
  }

  private void visitFrontier() {
    while (!frontier.isEmpty()) {
      visitTask(frontier.pop());
    }
  }

  private void visitTask(Visit visit) {
    int task = visit.task();
    TaskState state = run.getTask(task);
    boolean pending = state.getPhase() == TaskState.Phase.PENDING;
    // A task cannot be expected to repeat itself once something upstream is undone for good.
    if (replays.get(task)) {
      replays.clear(task);
      pushReceivers(task);
    } else if (pending && state.getCurrent().getIsReplay() && !revokedReplays.get(task)) {
      revokedReplays.set(task);
      pushReceivers(task);
    }
    if (superseded.get(task)) {
      return;
    }
    if (pending && !state.hasRevalidation()) {
      // Its verdict has extended the graph from a file that may change now.
      if (TaskStates.extendsGraph(run.getGraph().getTask(task)) && !isBeforeVersion3) {
        superseded.set(task);
      }
      // The task has no attempt to undo, but the results of its consumers may be stale.
      if (rerunsConsumers && !traversed.get(task)) {
        traversed.set(task);
        pushConsumersOfSuperseded(task);
      }
      return;
    }
    boolean maySuspend =
        (TaskStates.isSuspended(state) && !run.getGraph().hasChannels(task))
            || (isSuspendable.test(task) && Suspension.canSuspend(run, task));
    if (!visit.mayKeepResult()
        || rerunsConsumers
        || !(run.getHeader().getHasReusableResults() || isBeforeVersion3)
        || !(pending || maySuspend || canBecomeStale(task))) {
      superseded.set(task);
      stale.clear(task);
      suspended.clear(task);
      pushConsumersOfSuperseded(task);
    } else if (maySuspend) {
      suspended.set(task, !TaskStates.isSuspended(state));
      pushLiveDependents(task);
    } else if (!stale.get(task)) {
      stale.set(task);
      // The results downstream of a pending task are hidden already.
      if (!pending) {
        for (int dependent : run.getGraph().getDependents(task)) {
          frontier.push(new Visit(dependent, true));
        }
      }
    }
  }

  private boolean canBecomeStale(int task) {
    TaskState state = run.getTask(task);
    return state.getPhase() == TaskState.Phase.SUCCEEDED
        && state.getCurrent().getResult().hasObservations()
        && !run.getGraph().hasChannels(task);
  }

  private void pushConsumersOfSuperseded(int task) {
    pushDependents(task);
    if (TaskStates.hasStarted(run.getTask(task))) {
      pushReceivers(task);
    }
  }

  private void pushDependents(int task) {
    TaskGraph graph = run.getGraph();
    for (int dependent : graph.getDependents(task)) {
      frontier.push(new Visit(dependent, true));
    }
    if (TaskStates.hasStarted(run.getTask(task))) {
      for (int dependent : graph.getOrderedDependents(task)) {
        frontier.push(new Visit(dependent, false));
      }
    }
  }

  /** A consumer may have started while the attempt of {@code task} was saving its outputs. */
  private void pushLiveDependents(int task) {
    Arrays.stream(run.getGraph().getDependents(task))
        .filter(dependent -> run.getTask(dependent).getPhase() == TaskState.Phase.ASSIGNED)
        .forEach(dependent -> frontier.push(new Visit(dependent, false)));
  }

  private void pushReceivers(int task) {
    for (int receiver : run.getGraph().getTask(task).getReceiversList()) {
      if (!isExempt(task, receiver)) {
        frontier.push(new Visit(receiver, false));
      }
    }
  }

  /** A replay stands for its predecessor, which may have consumed more. */
  private boolean isExempt(int sender, int receiver) {
    TaskState state = run.getTask(receiver);
    return !state.getCurrent().getIsReplay()
        && TaskStates.findAwaitedReplay(state, sender).isEmpty()
        && exemption.hasConsumedNothing(sender, receiver);
  }
}
