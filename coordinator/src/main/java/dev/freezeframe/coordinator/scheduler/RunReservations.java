package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.SnapshotList;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerId;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What one run's assigned and proposed attempts take from their workers, given their activities.
 */
final class RunReservations {
  private record Reservation(WorkerId worker, WorkerPool.Usage usage) {}

  private final Run run;
  private final UserShare user;
  private final WorkerPool workers;
  private final Map<Integer, Reservation> reservations = new LinkedHashMap<>();

  /** For a task's duplicate, or for the next attempt of a task that is being moved. */
  private final Map<Integer, Reservation> extraReservations = new HashMap<>();

  private final SnapshotList<ActivityReport.Activity> activities = new SnapshotList<>(List.of());

  /** Polling attempts that have given back their CPU slots. */
  private final BitSet yieldingTasks = new BitSet();

  private boolean holdsCpus;
  private long usedMilliCpus;
  private long claimedMilliCpus;
  private long reservedMemoryBytes;

  RunReservations(Run run, UserShare user, WorkerPool workers) {
    this.run = run;
    this.user = user;
    this.workers = workers;
    this.holdsCpus = RunStates.isRunning(run.getHeader());
  }

  /** Returns a live view of the tasks whose current attempt has a reservation. */
  Set<Integer> getTasks() {
    return Collections.unmodifiableSet(reservations.keySet());
  }

  Optional<WorkerId> findWorker(int task) {
    return Optional.ofNullable(reservations.get(task)).map(Reservation::worker);
  }

  /** Creates or adjusts the reservation of {@code task}, which has none on another worker. */
  void putReservation(int task, WorkerId worker) {
    WorkerPool.Usage usage = computeUsage(task, worker);
    Reservation previous = reservations.put(task, new Reservation(worker, usage));
    changeUsage(
        previous == null ? new Reservation(worker, WorkerPool.Usage.NONE) : previous, usage);
  }

  /** Returns the worker of the removed reservation, if there was one. */
  Optional<WorkerId> removeReservation(int task) {
    Optional<Reservation> removed = Optional.ofNullable(reservations.remove(task));
    removed.ifPresent(reservation -> changeUsage(reservation, WorkerPool.Usage.NONE));
    return removed.map(Reservation::worker);
  }

  void releaseAllExtraCapacity() {
    List.copyOf(extraReservations.keySet()).forEach(this::releaseExtraCapacity);
  }

  /** Gives each task that the graph has gained the initial activity. */
  void extendActivities(int taskCount) {
    activities.addCopies(taskCount - activities.size(), ActivityReport.Activity.FETCHING_INPUTS);
  }

  /** Takes effect at the next {@link #putReservation}, as {@link #markYielding} does. */
  void setActivity(int task, ActivityReport.Activity activity) {
    activities.set(task, activity);
    yieldingTasks.clear(task);
  }

  void markYielding(int task) {
    yieldingTasks.set(task);
  }

  List<ActivityReport.Activity> takeActivitySnapshot() {
    return activities.takeSnapshot();
  }

  /** Returns the CPUs that count toward the run's fair share. */
  long getChargedMilliCpus() {
    return usedMilliCpus + claimedMilliCpus;
  }

  long getReservedMemoryBytes() {
    return reservedMemoryBytes;
  }

  void changeClaimCount(ReadyQueue queue, long change) {
    claimedMilliCpus += change * queue.requirements.getMilliCpus();
    user.changeClaimedMilliCpus(change * queue.requirements.getMilliCpus());
  }

  /** Lasts while the task has a duplicate, a proposal or a superseded attempt to wait for. */
  void reserveExtraCapacity(int task, WorkerId worker) {
    Reservation next =
        new Reservation(
            worker,
            new WorkerPool.Usage(
                holdsCpus ? getMilliCpus(task, worker) : 0,
                run.getGraph().getRequirements(task).getMemoryBytes(),
                0));
    if (!next.equals(extraReservations.get(task))) {
      releaseExtraCapacity(task);
      extraReservations.put(task, next);
      changeUsage(new Reservation(worker, WorkerPool.Usage.NONE), next.usage());
    }
  }

  void releaseExtraCapacity(int task) {
    Reservation reservation = extraReservations.remove(task);
    if (reservation != null) {
      changeUsage(reservation, WorkerPool.Usage.NONE);
    }
  }

  int getExtraReservationCount() {
    return extraReservations.size();
  }

  WorkerPool.Usage getUsage(int task, WorkerId worker) {
    Reservation reservation = reservations.get(task);
    if (reservation == null || !reservation.worker().equals(worker)) {
      reservation = extraReservations.get(task);
    }
    return reservation != null && reservation.worker().equals(worker)
        ? reservation.usage()
        : WorkerPool.Usage.NONE;
  }

  /**
   * Gives back, or takes again, the CPU slots of all of the run's attempts. They keep their memory.
   */
  void setHoldsCpus(boolean holdsCpus) {
    if (this.holdsCpus != holdsCpus) {
      this.holdsCpus = holdsCpus;
      reservations.forEach((task, reservation) -> putReservation(task, reservation.worker()));
      new HashMap<>(extraReservations)
          .forEach((task, reservation) -> reserveExtraCapacity(task, reservation.worker()));
    }
  }

  ActivityReport.Activity getActivity(int task) {
    return activities.get(task);
  }

  boolean isWaitingReceiver(int task) {
    return switch (activities.get(task)) {
      case RECEIVING, POLLING -> true;
      default -> false;
    };
  }

  private void changeUsage(Reservation reservation, WorkerPool.Usage usage) {
    long change = usage.milliCpus() - reservation.usage().milliCpus();
    usedMilliCpus += change;
    user.changeUsedMilliCpus(change);
    reservedMemoryBytes += usage.memoryBytes() - reservation.usage().memoryBytes();
    workers.changeUsage(reservation.worker(), reservation.usage(), usage);
  }

  private long getMilliCpus(int task, WorkerId worker) {
    long milliCpus = run.getGraph().getRequirements(task).getMilliCpus();
    return run.getGraph().hasSharedWorkspace()
        ? workers.scaleEdgeMilliCpus(worker, milliCpus)
        : milliCpus;
  }

  private WorkerPool.Usage computeUsage(int task, WorkerId worker) {
    Requirements requirements = run.getGraph().getRequirements(task);
    long milliCpus = getMilliCpus(task, worker);
    ActivityReport.Activity activity = activities.get(task);
    boolean saving = activity == ActivityReport.Activity.SAVING_OUTPUTS;
    boolean computing =
        !saving && activity != ActivityReport.Activity.RECEIVING && !yieldingTasks.get(task);
    boolean mayExecute = holdsCpus && !TaskStates.isSuspended(run.getTask(task));
    return new WorkerPool.Usage(
        mayExecute && computing ? milliCpus : 0,
        requirements.getMemoryBytes(),
        mayExecute && saving ? 1 : 0);
  }
}
