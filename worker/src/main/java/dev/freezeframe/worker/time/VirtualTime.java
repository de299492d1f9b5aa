package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.disturbance.DelayRecord.TOLERANCE;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import dev.freezeframe.worker.linux.SeizedThread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Hides the stops of one task from it. Unless stated otherwise, the methods must be called on the
 * thread that stops the task with ptrace, in this order:
 *
 * <ol>
 *   <li>{@link #beginStop}, and for each thread {@link #sampleThread} and {@link #recordInterrupt}.
 *       Only these delay the confirmation of the stop.
 *   <li>{@link #confirmStop} stops the clock.
 *   <li>{@link #suspendTimers} makes the stop invisible. The first time, it patches each process's
 *       vDSO and installs a seccomp filter. A task whose stops are short has nothing installed.
 *   <li>{@link #endStop} starts the clock and the timers, and {@link #releaseThread} each wait.
 * </ol>
 *
 * <p>What cannot be hidden is reported as a disturbance.
 */
public final class VirtualTime {
  /** Stops of up to this length in total stay visible. */
  public static final Duration ACTIVATION_THRESHOLD = Duration.ofMillis(100);

  private static final Duration MAX_SUSPENSION_DELAY = Duration.ofMillis(300);

  /** The thread that stops the task. */
  public interface Tracer {
    /**
     * Stops and releases one thread of the running task. The result is false if the thread cannot
     * be traced. Thread-safe.
     */
    CompletableFuture<Boolean> interruptThread(int pid, int threadId);

    /**
     * Runs {@code action} on the tracer thread if that may be watching the running thread {@code
     * threadId} for signals, and returns its result, or else false. Thread-safe.
     */
    boolean tryRunForWatchedThread(int threadId, BooleanSupplier action);

    /** Lets a held thread get a CPU promptly for an injected call. */
    void raisePriority(int pid, int threadId);
  }

  /** How a process has last run. It differs from the task's state if no thread of it was held. */
  private record ProcessState(long offsetNanos, boolean hasFilter) {}

  /** What exists only if the machine supports virtual time. */
  private record Parts(
      TrappedCalls calls, TaskFilter filter, TaskProcesses processes, InspectionCache cache) {}

  private final VirtualTimeService service;
  private final Leaks leaks = new Leaks();
  private final VirtualClock clock = new VirtualClock();
  private final WaitDeadlines deadlines = new WaitDeadlines(this::getTracer, leaks);
  private final InterruptedWaits waits = new InterruptedWaits(clock, deadlines);
  private final StopSignals stopSignals = new StopSignals(this::inspectProcess, leaks);
  private final RetainedThreads retainedThreads = new RetainedThreads(this::getTracer, leaks);
  private final SteppedProcesses steppedProcesses = new SteppedProcesses(leaks);
  private final Optional<Parts> parts;
  private final Map<Integer, ProcessState> lateProcesses = new HashMap<>();
  private volatile Optional<Tracer> tracer = Optional.empty();
  private Optional<ClockStop> currentStop = Optional.empty();
  private long stoppedNanos;

  /** The total length of the stops that had an exposure. */
  private long exposedNanos;

  /** Whether every process has a filter with the rules of virtual time, or inherits one. */
  private volatile boolean hasFilter;

  private volatile OptionalLong lastStallEndNanos = OptionalLong.empty();
  private boolean active;

  VirtualTime(VirtualTimeService service, AttachmentCounter attachments) {
    this.service = service;
    parts = service.findSupport().map(support -> createParts(support, attachments));
  }

  private Parts createParts(VirtualTimeService.Support support, AttachmentCounter attachments) {
    var calls =
        new TrappedCalls(
            support.image(), clock, retainedThreads, steppedProcesses, this::getTracer, leaks);
    var filter = new TaskFilter(support.pool(), calls, attachments, leaks);
    return new Parts(
        calls,
        filter,
        new TaskProcesses(support, filter, this::getTracer),
        new InspectionCache(filter));
  }

  /** Must precede the first stop. {@code leakListener} is called on any thread. */
  public void connectTask(Tracer taskTracer, Consumer<Disturbance> leakListener) {
    tracer = Optional.of(taskTracer);
    leaks.setListener(leakListener);
  }

  /** Returns the interceptor for {@link VirtualTimeService#extendFilter}. Thread-safe. */
  public SeccompListener.Interceptor shareListener(SeccompFilter handlerFilter) {
    return parts
        .map(found -> found.filter().shareListener(handlerFilter))
        .orElse(SeccompListener.Interceptor.NONE);
  }

  /** Records whether the kernel has accepted that filter. Thread-safe. */
  public void setStartsWithFilter(boolean accepted) {
    hasFilter = accepted;
  }

  /** Returns whether calls of the task wait for the worker. Thread-safe. */
  public boolean hasFilter() {
    return hasFilter;
  }

  /** Returns when a signal was last found to have ended such a wait. Thread-safe. */
  public OptionalLong findLastCancellationNanos() {
    return parts
        .map(found -> found.filter().findLastCancellationNanos())
        .orElse(OptionalLong.empty());
  }

  /** Records that the worker has not run for {@code length}, until now. Thread-safe. */
  public void recordStall(Duration length) {
    parts.ifPresent(found -> found.filter().recordStall(length));
  }

  /** Like {@link #recordStall}, for a task that is stopped. Thread-safe. */
  public void recordStallInStop() {
    lastStallEndNanos = OptionalLong.of(System.nanoTime());
  }

  /** Returns when a call was last found that may have waited through a stall. Thread-safe. */
  public OptionalLong findStalledCallNanos() {
    return parts.map(found -> found.filter().findStalledCallNanos()).orElse(OptionalLong.empty());
  }

  public void beginStop() {
    currentStop = Optional.of(new ClockStop());
    waits.beginStop();
    parts.ifPresent(found -> found.calls().setStopping(true));
  }

  /**
   * Must precede the thread's interrupt. Returns whether the thread may sleep in an exec. Calls for
   * different threads can be concurrent.
   */
  public boolean sampleThread(int threadId) {
    if (parts.isEmpty()) {
      return true;
    }
    try {
      Optional<CallLine> line = CallLine.readLine(threadId);
      waits.sampleThread(threadId, line);
      return line.filter(found -> found.number() == TimeCall.EXECVE.getNumber()).isPresent();
    } catch (IOException _) {
      // A thread that may not be examined may not be traced either, which suspendTimers reports.
      return true;
    }
  }

  /** Records that the thread was interrupted after {@code startNanos}. */
  public void recordInterrupt(int threadId, long startNanos) {
    parts.ifPresent(found -> found.calls().recordInterrupt(threadId, startNanos));
  }

  public RetainedThreads getRetainedThreads() {
    return retainedThreads;
  }

  /** Records that no thread can execute. */
  public void confirmStop() {
    ClockStop stop = currentStop.orElseThrow();
    if (!stop.confirmed) {
      stop.confirmed = true;
      stop.startNanos = System.nanoTime();
      clock.stop();
      service.recordConfirmation();
    }
  }

  /**
   * The result says for how many more nanoseconds {@link #suspendTimers} can wait, so that it slows
   * no other task's stop, and is thread-safe. Only a timer that expires in the meantime makes that
   * time visible.
   */
  public LongSupplier createSuspensionDelay() {
    if (parts.filter(found -> found.processes().hasTimers()).isPresent()) {
      return () -> 0;
    }
    long latestNanos = currentStop.orElseThrow().startNanos + MAX_SUSPENSION_DELAY.toNanos();
    return () -> {
      long quietNanos = service.getLastConfirmationNanos() + ACTIVATION_THRESHOLD.toNanos();
      return Math.max(Math.min(quietNanos, latestNanos) - System.nanoTime(), 0);
    };
  }

  /** Returns whether the current stop may not end without {@link #suspendTimers}. */
  public boolean needsSuspension() {
    return active
        || stoppedNanos + currentStop.orElseThrow().getLengthNanos()
            > ACTIVATION_THRESHOLD.toNanos();
  }

  /** Prepares the held threads' waits for their restart, also in a stop that is not confirmed. */
  public void examineWaits(List<StoppedProcess> processes) {
    for (StoppedProcess process : processes) {
      process.heldThreadIds().forEach(threadId -> examineWait(process.pid(), threadId));
    }
  }

  /**
   * Disarms the timers of a confirmed stop. Can be repeated for processes that have trapped since.
   * If one process cannot be put under virtual time, none is, so that their clocks still agree.
   *
   * @param untracedThreadIds the live threads that the caller has not seized
   */
  public void suspendTimers(List<StoppedProcess> processes, List<Integer> untracedThreadIds) {
    ClockStop stop = currentStop.orElseThrow();
    examineWaits(processes);
    if (!stop.confirmed) {
      return;
    }
    if (stop.suspension.isEmpty()) {
      reuseInspection(stop, processes, untracedThreadIds);
    }
    List<TaskProcesses.Target> targets = new ArrayList<>();
    Optional<String> obstacle =
        service
            .findObstacle()
            .or(() -> findUntracedProcess(stop, untracedThreadIds))
            .or(() -> inspectProcesses(stop, processes, targets));
    stop.obstacle = obstacle.filter(_ -> stop.suspension.isEmpty());
    if (stop.obstacle.isPresent()) {
      return;
    }
    obstacle.ifPresent(leaks::reportLeak);
    if (stop.suspension.isEmpty()) {
      stop.suspension = Optional.of(new Suspension(clock, getProcesses(), leaks));
      active = true;
      parts.orElseThrow().filter().activateTranslation();
    }
    Suspension suspension = stop.suspension.get();
    for (TaskProcesses.Target target : targets) {
      suspension.suspendProcess(target, getState(target.process().pid()).offsetNanos());
      lateProcesses.remove(target.process().pid());
    }
    Optional<String> finding = suspension.suspendDescriptors(processes);
    stop.exposure = stop.exposure.or(() -> finding);
  }

  private void reuseInspection(
      ClockStop stop, List<StoppedProcess> processes, List<Integer> untracedThreadIds) {
    Optional<List<TaskProcesses.Target>> targets =
        parts.flatMap(found -> found.cache().findTargets(processes));
    if (targets.isPresent() && active && untracedThreadIds.isEmpty()) {
      stop.suspension = Optional.of(new Suspension(clock, getProcesses(), leaks));
      targets.get().forEach(stop.suspension.get()::addUnchangedProcess);
    }
  }

  /** Sets back the clock of a task that has not started, if the stop has been suspended. */
  public void inheritOffset(Duration offset) {
    if (currentStop.orElseThrow().suspension.isPresent()) {
      clock.inheritOffset(offset.toNanos());
      currentStop.get().suspension.get().resetVisibleTime();
    }
  }

  /** Records that the process {@code pid}, which is among {@code processes}, goes to a debugger. */
  public void recordHandover(int pid, List<StoppedProcess> processes) {
    ClockStop stop = currentStop.orElseThrow();
    for (StoppedProcess process : processes) {
      if (process.pid() == pid) {
        stopSignals.recordHandover(process);
      }
      if (process.pid() == pid && stop.hasSuspendedProcess(pid)) {
        for (int threadId : process.heldThreadIds()) {
          try {
            stop.recordHandover(threadId);
          } catch (IOException e) {
            leaks.reportFailure(threadId, e);
          }
        }
      }
    }
  }

  /** Records whether only a slow machine has kept the current stop from being confirmed. */
  public void setStarved(boolean starved) {
    currentStop.orElseThrow().starved = starved;
  }

  /** Records the processes that gdb continues when the current stop ends. */
  public void setSteppedProcesses(List<Integer> pids) {
    steppedProcesses.setPids(pids, currentStop.orElseThrow());
  }

  /** Reports what the current stop cannot hide if it ends now. */
  public void reportExposure(List<StoppedProcess> processes) {
    ClockStop stop = currentStop.orElseThrow();
    stop.findContinuedThread(processes)
        .ifPresent(threadId -> leaks.reportLeak(threadId, "has run on under a debugger"));
    long totalNanos = exposedNanos + stop.getLengthNanos();
    if (stop.findExposure().isEmpty()) {
      reportVisibleTime(stop);
    } else if (totalNanos > TOLERANCE.toNanos() && stop.suspension.isEmpty()) {
      leaks.reportVisibleStop(stop.findExposure().orElseThrow());
    } else if (totalNanos > ACTIVATION_THRESHOLD.toNanos()) {
      leaks.report(stop.findExposure().orElseThrow(), totalNanos > TOLERANCE.toNanos());
    }
  }

  /** A thread that lacks a CPU is late without a stop too, so that is no reason for a discard. */
  private void reportVisibleTime(ClockStop stop) {
    long visibleNanos =
        stop.suspension.map(Suspension::getVisibleNanos).orElseGet(stop::getLengthNanos);
    if (visibleNanos <= TOLERANCE.toNanos()) {
      return;
    }
    if (!stop.confirmed) {
      if (!stop.starved) {
        leaks.reportVisibleStop("its clocks ran on, because one of its threads did not stop");
      }
      return;
    }
    boolean isStarved =
        lastStallEndNanos.stream().noneMatch(nanos -> nanos - stop.startNanos > 0)
            && stop.suspension
                .filter(found -> found.getIdleVisibleNanos() <= TOLERANCE.toNanos())
                .isPresent();
    String cause = "a timer expired or a clock was read before the worker could stop them";
    if (isStarved) {
      leaks.report(cause, /* affectsSuccess= */ false);
    } else {
      leaks.reportVisibleStop(cause);
    }
  }

  /** Starts the clock and the timers. The threads have to be released at once. */
  public void endStop(List<StoppedProcess> processes, List<Integer> untracedThreadIds) {
    ClockStop stop = currentStop.orElseThrow();
    examineWaits(processes);
    if (needsSuspension()) {
      suspendTimers(processes, untracedThreadIds);
    }
    reportExposure(processes);
    if (stop.suspension.isPresent()) {
      recordLateProcesses(stop, processes);
      parts
          .orElseThrow()
          .cache()
          .storeTargets(
              lateProcesses.isEmpty() ? stop.suspension.get().listCacheableTargets() : List.of());
      waits.dropExitedThreads();
      hasFilter = true;
      clock.startAfterHiddenStop();
      stop.suspension.get().resumeTimers();
      steppedProcesses.listPids().forEach(lateProcesses::remove);
      steppedProcesses.writeClock(service.findSupport().orElseThrow().image(), clock);
    } else {
      clock.startAfterVisibleStop();
    }
    processes.forEach(process -> continueSleeps(stop, process));
    stoppedNanos += stop.getLengthNanos();
    exposedNanos += stop.findExposure().isPresent() ? stop.getLengthNanos() : 0;
    currentStop = Optional.empty();
    parts.ifPresent(found -> found.calls().setStopping(false));
    retainedThreads.requestSeizures();
  }

  /** Reports those {@code untracedThreadIds} of a stop with SIGSTOP whose task can notice it. */
  public void checkSignaledThreads(List<Integer> untracedThreadIds, List<Integer> pids) {
    stopSignals.checkUntracedThreads(untracedThreadIds, Set.copyOf(pids));
  }

  /**
   * Takes back the SIGSTOP and SIGCONT of {@code signaledPids}, between endStop and the release.
   */
  public void discardStopSignals(List<Integer> signaledPids, List<StoppedProcess> processes) {
    stopSignals.discardSignals(signaledPids, processes);
  }

  /** Must precede the detachment of each held thread of a running task. */
  public void releaseThread(int pid, int threadId) {
    if (parts.isEmpty()) {
      return;
    }
    examineWait(pid, threadId);
    try {
      ProcessState lateState = lateProcesses.remove(pid);
      if (lateState != null) {
        updateLateProcess(new StoppedProcess(pid, List.of(threadId)), lateState);
      }
      stopSignals.updateLateProcess(pid, threadId);
      waits.releaseThread(pid, SeizedThread.borrowThread(threadId, false));
    } catch (IOException e) {
      leaks.reportFailure(threadId, e);
    }
  }

  /** Puts the new program of the held process {@code pid} under virtual time, if that is active. */
  public void patchNewProgram(int pid) {
    try {
      if (active) {
        parts.orElseThrow().calls().patchNewProgram(SeizedThread.borrowThread(pid, false));
      }
    } catch (IOException e) {
      leaks.reportFailure(pid, e);
    }
  }

  /** Releases the resources once the task has ended. */
  public void close() {
    deadlines.cancelDeadlines();
    currentStop.flatMap(stop -> stop.suspension).ifPresent(Suspension::close);
  }

  private Tracer getTracer() {
    return tracer.orElseThrow();
  }

  private TaskProcesses getProcesses() {
    return parts.orElseThrow().processes();
  }

  private TaskProcesses.Target inspectProcess(StoppedProcess process) throws IOException {
    if (parts.isEmpty()) {
      throw new IOException(service.findObstacle().orElseThrow());
    }
    return getProcesses().inspectProcess(process, getState(process.pid()).hasFilter());
  }

  private ProcessState getState(int pid) {
    return lateProcesses.getOrDefault(pid, new ProcessState(clock.getOffsetNanos(), hasFilter));
  }

  private void examineWait(int pid, int threadId) {
    try {
      if (parts.isPresent()) {
        waits.examineThread(pid, SeizedThread.borrowThread(threadId, false));
      }
    } catch (IOException e) {
      if (currentStop.isPresent() && !TaskAccess.hasExited(threadId)) {
        currentStop.get().exposure = Optional.of(Leaks.describeFailure(threadId, e));
      }
    }
  }

  /** A process that has been suspended can be left to a debugger until the end of the stop. */
  private static Optional<String> findUntracedProcess(ClockStop stop, List<Integer> threadIds) {
    return threadIds.stream()
        .filter(threadId -> stop.suspension.filter(found -> found.hasThread(threadId)).isEmpty())
        .findFirst()
        .map(threadId -> TaskAccess.describeProcess(threadId) + " has a tracer or permits none");
  }

  /** Adds the processes that have yet to be suspended to {@code targets}, or names an obstacle. */
  private Optional<String> inspectProcesses(
      ClockStop stop, List<StoppedProcess> processes, List<TaskProcesses.Target> targets) {
    for (StoppedProcess process : processes) {
      if (process.heldThreadIds().isEmpty() || stop.hasSuspendedProcess(process.pid())) {
        continue;
      }
      try {
        targets.add(inspectProcess(process));
      } catch (IOException e) {
        if (!TaskAccess.hasExited(process.heldThreadIds().getFirst())) {
          return Optional.of(Leaks.describeFailure(process.pid(), e));
        }
      }
    }
    return Optional.empty();
  }

  private void continueSleeps(ClockStop stop, StoppedProcess process) {
    boolean isHidden = stop.suspension.isPresent();
    for (int threadId : process.heldThreadIds()) {
      if (!waits.hasSleepToContinue(threadId)
          || (isHidden && !stop.hasSuspendedProcess(process.pid()))) {
        continue;
      }
      try {
        if (isHidden) {
          getTracer().raisePriority(process.pid(), threadId);
        }
        boolean leadsOtherThreads =
            threadId == process.pid() && TaskAccess.readStatus(threadId).getNumber("Threads") > 1;
        waits.continueSleep(SeizedThread.borrowThread(threadId, leadsOtherThreads), isHidden);
      } catch (IOException e) {
        leaks.reportFailure(threadId, e);
      }
    }
  }

  private void recordLateProcesses(ClockStop stop, List<StoppedProcess> processes) {
    for (StoppedProcess process : processes) {
      if (!stop.hasSuspendedProcess(process.pid())) {
        lateProcesses.put(process.pid(), getState(process.pid()));
      }
    }
    Set<Integer> pids = processes.stream().map(StoppedProcess::pid).collect(toSet());
    lateProcesses.keySet().retainAll(pids);
    getProcesses().retainProcesses(pids);
  }

  /** The timers of a process that was blocked in the kernel have run during the stops. */
  private void updateLateProcess(StoppedProcess process, ProcessState state) throws IOException {
    TaskProcesses.Target target = getProcesses().inspectProcess(process, state.hasFilter());
    boolean hasExpiredTimer = getProcesses().suspendProcess(target, state.offsetNanos());
    getProcesses().resumeProcess(target, clock);
    if (hasExpiredTimer && clock.getOffsetNanos() - state.offsetNanos() > TOLERANCE.toNanos()) {
      leaks.reportVisibleStop(
          TaskAccess.describeProcess(process.pid())
              + " had a timer that expired while it was blocked in a call");
    }
  }
}
