package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.scheduler.Partitions.Link;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ActivityReport.Activity;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves attempts that wait for a worker to which theirs cannot connect. It avoids each isolated
 * worker, and one end of each broken link across which a receiver has waited, until the connection
 * opens. An attempt is restarted only if a worker that is not avoided could run it.
 */
final class PartitionResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionResolver.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** A cycle of channels may fit only where it was. The run then waits for the partition's end. */
  private static final int MAX_RESTART_COUNT = 3;

  private record Move(RunSchedule schedule, int task, WorkerId worker, String reason) {
    AttemptId getAttempt() {
      return schedule.getRun().getCurrentAttempt(task);
    }
  }

  private final Collection<RunSchedule> schedules;
  private final WorkerPool pool;
  private final Proposals proposals;
  private final ControlThread thread;
  private final CoalescedAction placementPass;
  private final CoalescedAction check;
  private final Partitions partitions;
  private final Map<Link, WorkerId> avoidedEnds = new LinkedHashMap<>();
  private final Queue<Map.Entry<AttemptId, Move>> pendingMoves = new ArrayDeque<>();
  private Set<Link> brokenLinks = Set.of();
  private Set<WorkerId> isolatedWorkers = Set.of();
  private Map<WorkerId, List<WorkerId>> unreachablePeers = Map.of();
  private Map<WorkerId, Long> brokenLinkCounts = Map.of();

  /** What the previous check would have moved. A wait that one check sees may be brief. */
  private Set<AttemptId> suspectedAttempts = Set.of();

  private boolean isRestartInFlight;

  /** {@code schedules} is a live view. */
  PartitionResolver(
      Collection<RunSchedule> schedules,
      WorkerPool pool,
      Proposals proposals,
      ControlThread thread,
      CoalescedAction placementPass,
      Duration fenceTimeout) {
    this.schedules = schedules;
    this.pool = pool;
    this.proposals = proposals;
    this.thread = thread;
    this.placementPass = placementPass;
    this.partitions = new Partitions(fenceTimeout);
    this.check = new CoalescedAction(thread, CHECK_INTERVAL, this::checkPartitions);
  }

  void recordReport(WorkerId worker, List<WorkerId> peers, boolean isIsolated) {
    partitions.recordReport(worker, peers, isIsolated, thread.getNanoTime());
    if (partitions.hasReports()) {
      check.request();
    }
  }

  void removeWorker(WorkerId worker) {
    partitions.removeWorker(worker);
  }

  boolean hasReport(WorkerId worker) {
    return partitions.hasReport(worker);
  }

  /** Returns an immutable map from each worker to those to which it cannot connect. */
  Map<WorkerId, List<WorkerId>> getUnreachablePeers() {
    return unreachablePeers;
  }

  private void checkPartitions() {
    readPartitions();
    updateAvoidedWorkers();
    Map<AttemptId, Move> moves = new LinkedHashMap<>();
    for (RunSchedule schedule : schedules) {
      if (RunStates.isRunning(schedule.getRun().getHeader())) {
        findMoves(schedule).forEach(move -> moves.putIfAbsent(move.getAttempt(), move));
      }
    }
    pendingMoves.clear();
    moves.entrySet().stream()
        .filter(move -> suspectedAttempts.contains(move.getKey()))
        .forEach(pendingMoves::add);
    suspectedAttempts = moves.keySet();
    restartNextAttempt();
    if (partitions.hasReports()) {
      check.request();
    }
  }

  private void readPartitions() {
    brokenLinks = partitions.findBrokenLinks(thread.getNanoTime());
    isolatedWorkers = partitions.findIsolatedWorkers(thread.getNanoTime());
    avoidedEnds.keySet().retainAll(brokenLinks);
    unreachablePeers =
        brokenLinks.stream()
            .collect(
                Collectors.groupingBy(
                    Link::source,
                    LinkedHashMap::new,
                    Collectors.mapping(Link::target, Collectors.toUnmodifiableList())));
    brokenLinkCounts =
        brokenLinks.stream()
            .map(link -> Set.of(link.source(), link.target()))
            .distinct()
            .flatMap(Set::stream)
            .collect(Collectors.groupingBy(worker -> worker, HashMap::new, Collectors.counting()));
  }

  private void updateAvoidedWorkers() {
    Set<WorkerId> avoided = new LinkedHashSet<>(isolatedWorkers);
    avoided.addAll(avoidedEnds.values());
    if (pool.setPartitionedWorkers(avoided)) {
      placementPass.request();
    }
  }

  private List<Move> findMoves(RunSchedule schedule) {
    return unreachablePeers.keySet().stream()
        .flatMap(
            worker ->
                schedule.getRun().getPlacements(worker).keySet().stream()
                    .filter(task -> findWorker(schedule, task).equals(Optional.of(worker)))
                    .flatMap(task -> findMove(schedule, task, worker).stream()))
        .toList();
  }

  private Optional<Move> findMove(RunSchedule schedule, int task, WorkerId worker) {
    Activity activity = schedule.reservations.getActivity(task);
    boolean isReceiving = activity == Activity.RECEIVING || activity == Activity.POLLING;
    if (isolatedWorkers.contains(worker)
        && (isReceiving
            || activity == Activity.FETCHING_INPUTS
            || activity == Activity.SAVING_OUTPUTS)) {
      var move = new Move(schedule, task, worker, worker + " cannot connect to any of its peers");
      if (isPossible(move)) {
        return Optional.of(move);
      }
    }
    if (isReceiving) {
      for (int sender : schedule.getRun().getGraph().getSenders(task)) {
        Optional<Move> move =
            findWorker(schedule, sender)
                .map(senderWorker -> new Link(worker, senderWorker))
                .filter(brokenLinks::contains)
                .flatMap(link -> chooseEnd(schedule, sender, task, link));
        if (move.isPresent()) {
          return move;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Prefers an end that is already avoided, then the one with more broken links, and then the
   * receiver, whose restart reruns no sender.
   */
  private Optional<Move> chooseEnd(RunSchedule schedule, int sender, int receiver, Link link) {
    Run run = schedule.getRun();
    String reason =
        "task %s on %s waited for a message, and cannot connect to its sender %s on %s"
            .formatted(
                run.getGraph().getTaskName(receiver),
                link.source(),
                run.getGraph().getTaskName(sender),
                link.target());
    Optional<Move> chosen =
        Stream.of(
                new Move(schedule, receiver, link.source(), reason),
                new Move(schedule, sender, link.target(), reason))
            .filter(this::isPossible)
            .sorted(
                Comparator.<Move, Boolean>comparing(move -> !pool.isPartitioned(move.worker()))
                    .thenComparingLong(move -> -brokenLinkCounts.getOrDefault(move.worker(), 0L)))
            .findFirst();
    if (chosen.isPresent() && !chosen.get().worker().equals(avoidedEnds.get(link))) {
      avoidedEnds.put(link, chosen.get().worker());
      updateAvoidedWorkers();
    }
    return chosen;
  }

  private boolean isPossible(Move move) {
    return countRestarts(move) < MAX_RESTART_COUNT
        && pool.hasUnimpairedAlternative(
            move.worker(), move.schedule().getRequirements(move.task()));
  }

  /**
   * A partition usually affects a whole machine, so trying each of its workers once counts once.
   */
  private long countRestarts(Move move) {
    List<WorkerId> workers =
        move.schedule().partitionRestartWorkers.getOrDefault(move.task(), List.of());
    long repetitionCount = workers.size() - workers.stream().distinct().count();
    return repetitionCount + workers.stream().map(pool::getMachine).distinct().count();
  }

  /** Returns the worker of an attempt that may execute. */
  private static Optional<WorkerId> findWorker(RunSchedule schedule, int task) {
    TaskState state = schedule.getRun().getTask(task);
    return state.getPhase() == TaskState.Phase.ASSIGNED && !TaskStates.isSuspended(state)
        ? Optional.of(WorkerId.of(state.getCurrent().getWorker()))
        : Optional.empty();
  }

  /** Each restart names the epoch that it expects, so one follows the commit of another. */
  private void restartNextAttempt() {
    while (!isRestartInFlight && !pendingMoves.isEmpty()) {
      Map.Entry<AttemptId, Move> next = pendingMoves.remove();
      Move move = next.getValue();
      Run run = move.schedule().getRun();
      if (RunStates.isRunning(run.getHeader())
          && run.isCurrent(next.getKey(), TaskState.Phase.ASSIGNED)) {
        isRestartInFlight = true;
        LOGGER
            .atWarn()
            .addKeyValue("run", run.getId())
            .addKeyValue("task", run.getGraph().getTaskName(move.task()))
            .addKeyValue("reason", move.reason())
            .log("restarting a task because of a partition");
        proposals.propose(
            Scheduler.createRestart(run, move.task(), move.reason()),
            () -> {
              isRestartInFlight = false;
              if (!move.getAttempt().equals(next.getKey())) {
                move.schedule()
                    .partitionRestartWorkers
                    .computeIfAbsent(move.task(), _ -> new ArrayList<>())
                    .add(move.worker());
              }
              restartNextAttempt();
            });
      }
    }
  }
}
