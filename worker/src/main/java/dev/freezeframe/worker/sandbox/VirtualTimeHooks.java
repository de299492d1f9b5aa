package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.freezer.BlockedCall;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.time.StoppedProcess;
import dev.freezeframe.worker.time.VirtualTime;
import dev.freezeframe.worker.tracer.StopHooks;
import dev.freezeframe.worker.tracer.StoppedTask;
import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.Tracee;
import dev.freezeframe.worker.tracer.TraceeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Drives a sandbox's {@link VirtualTime} from its stops. Runs on the tracer thread. */
final class VirtualTimeHooks implements StopHooks, VirtualTime.Tracer {
  private static final Duration TRAP_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration INTERRUPT_WAIT = Duration.ofMillis(2);
  private static final Duration MIN_POSTPONEMENT = Duration.ofMillis(50);

  private final VirtualTime time;
  private final EventLoop loop;
  private final Supplier<TaskFreezer> freezer;
  private final Consumer<Disturbance> leakListener;

  /** Present from the confirmation of a stop until its thaw. */
  private volatile Optional<StoppedTask> stoppedTask = Optional.empty();

  private Optional<TraceeSet> tracees = Optional.empty();
  private volatile boolean wasWatchedWithoutFilter;

  VirtualTimeHooks(
      VirtualTime time,
      EventLoop loop,
      Supplier<TaskFreezer> freezer,
      Consumer<Disturbance> leakListener) {
    this.time = time;
    this.loop = loop;
    this.freezer = freezer;
    this.leakListener = leakListener;
    time.connectTask(this, leakListener);
  }

  @Override
  public CompletableFuture<Boolean> interruptThread(int pid, int threadId) {
    return freezer
        .get()
        .submitAction(
            true,
            runningTracees -> {
              if (freezer.get().isStopped()) {
                return true;
              }
              // Any other wait than the expected one has only just begun, and needs no sample.
              Optional<Tracee> tracee = runningTracees.seizeThread(new TaskThread(pid, threadId));
              // This costs one wake-up, and the polls that would follow several.
              runningTracees.awaitEvents(tracee.stream().toList(), INTERRUPT_WAIT);
              return tracee.isPresent();
            });
  }

  /**
   * Stops the shell of a command that has not started, sets back its clocks by {@code offset} if
   * that is present, and thaws it. Thread-safe.
   */
  CompletableFuture<Boolean> prepareShell(Optional<Duration> offset) {
    var stopped = new CompletableFuture<Boolean>();
    TaskFreezer.Listener listener =
        new TaskFreezer.Listener() {
          @Override
          public void onStopped(List<BlockedCall> blockedCalls) {
            // On a slow disk, the shell can still be inside its exec.
            if (blockedCalls.isEmpty()) {
              stopped.complete(true);
            }
          }

          @Override
          public void onContinued() {}
        };
    return freezer
        .get()
        .requestStop(listener)
        .thenCompose(_ -> stopped)
        .thenCompose(
            _ ->
                freezer
                    .get()
                    .submitAction(false, _ -> offset.map(this::applyClockOffset).orElse(false)))
        .thenCompose(_ -> freezer.get().prepareThaw())
        .thenCompose(_ -> freezer.get().thaw());
  }

  private boolean applyClockOffset(Duration offset) {
    suspendTimers(stoppedTask.orElseThrow());
    time.inheritOffset(offset);
    return true;
  }

  @Override
  public boolean tryRunForWatchedThread(int threadId, BooleanSupplier action) {
    if (!freezer.get().mayWatchThreads()) {
      return false;
    }
    CompletableFuture<Boolean> result =
        freezer
            .get()
            .submitAction(
                false,
                runningTracees ->
                    !freezer.get().isStopped()
                        && runningTracees.findTracee(threadId).isEmpty()
                        && action.getAsBoolean());
    freezer.get().wakeTracer();
    return result.join();
  }

  @Override
  public void afterWatchedExec(int pid) {
    time.patchNewProgram(pid);
  }

  @Override
  public void raisePriority(int pid, int threadId) {
    tracees.ifPresent(found -> found.raisePriority(new TaskThread(pid, threadId)));
  }

  @Override
  public void beforeStop() {
    time.beginStop();
  }

  @Override
  public boolean beforeInterrupt(TaskThread thread) {
    return time.sampleThread(thread.threadId());
  }

  @Override
  public void afterInterrupt(TaskThread thread, long startNanos) {
    time.recordInterrupt(thread.threadId(), startNanos);
  }

  @Override
  public void afterTrap(TaskThread thread) {
    time.getRetainedThreads().restoreThread(thread.threadId());
  }

  @Override
  public boolean tryRetainThread(TaskThread thread, int tracerId) {
    return time.getRetainedThreads().tryRetainThread(thread.threadId(), tracerId);
  }

  @Override
  public boolean isRetained(TaskThread thread) {
    return time.getRetainedThreads().isRetained(thread.threadId());
  }

  @Override
  public void afterStop(StoppedTask task) {
    stoppedTask = Optional.of(task);
    tracees = Optional.of(task.tracees());
    time.confirmStop();
    LongSupplier delay = time.createSuspensionDelay();
    loop.submitAction(
        () -> loop.scheduleAction(delay.getAsLong(), () -> suspendIfDue(task, delay)));
  }

  /** Runs on the event loop, so that a postponement wakes no tracer thread. */
  private void suspendIfDue(StoppedTask task, LongSupplier delay) {
    if (!isCurrent(task)) {
      return;
    }
    long delayNanos = delay.getAsLong();
    if (delayNanos > 0) {
      loop.scheduleAction(
          Math.max(delayNanos, MIN_POSTPONEMENT.toNanos()), () -> suspendIfDue(task, delay));
      return;
    }
    var _ =
        freezer
            .get()
            .submitAction(
                false,
                _ -> {
                  if (isCurrent(task)) {
                    suspendTimers(task);
                  }
                  return true;
                });
  }

  @SuppressWarnings("ReferenceEquality") // Successive stops can be equal.
  private boolean isCurrent(StoppedTask task) {
    return stoppedTask.orElse(null) == task;
  }

  @Override
  public void beforeHandover(StoppedTask task, int pid) {
    suspendTimers(task);
    time.recordHandover(pid, listProcesses(task));
  }

  /** The filter of virtual time tells whether a debugger of the task notices a completion. */
  @Override
  public void beforeThaw(StoppedTask task) {
    time.setSteppedProcesses(task.steppedPids());
    time.examineWaits(listProcesses(task));
    if (time.needsSuspension()
        || isWatchedWithoutFilter(task)
        || task.tracees().listTracees().stream().anyMatch(Tracee::hasShortenedCall)) {
      suspendTimers(task);
    }
    time.setStarved(task.starved());
    time.reportExposure(listProcesses(task));
    if (task.signaled()) {
      time.checkSignaledThreads(listUntracedThreadIds(task), task.pids());
    }
  }

  @Override
  public void beforeRelease(StoppedTask task) {
    stoppedTask = Optional.empty();
    time.endStop(listProcesses(task), listUntracedThreadIds(task));
    if (isWatchedWithoutFilter(task)) {
      wasWatchedWithoutFilter = true;
    }
  }

  /** Returns whether the watch can have refused a tracer of the task unnoticed. Thread-safe. */
  boolean wasWatchedWithoutFilter() {
    return wasWatchedWithoutFilter;
  }

  private boolean isWatchedWithoutFilter(StoppedTask task) {
    return task.tracees().getWatch().isEnabled() && !time.hasFilter();
  }

  @Override
  public void afterContinue(StoppedTask task, List<Integer> signaledPids) {
    time.discardStopSignals(signaledPids, listProcesses(task));
  }

  @Override
  public void beforeDetach(Tracee tracee) {
    TaskThread thread = tracee.getThread();
    time.releaseThread(thread.pid(), thread.threadId());
    if (!time.hasFilter() && tracee.hasShortenedCall()) {
      leakListener.accept(
          new Disturbance(
              "a thread was traced until the end of its call, so that no debugger could attach",
              /* affectsSuccess= */ false));
    }
  }

  @Override
  public void afterClose() {
    time.close();
  }

  private void suspendTimers(StoppedTask task) {
    time.suspendTimers(listProcesses(task), listUntracedThreadIds(task));
  }

  private static List<Integer> listUntracedThreadIds(StoppedTask task) {
    return task.untracedThreads().stream()
        .map(TaskThread::threadId)
        .filter(threadId -> task.tracees().findTracee(threadId).isEmpty())
        .toList();
  }

  private List<StoppedProcess> listProcesses(StoppedTask task) {
    List<Tracee> allTracees = task.tracees().listTracees();
    Map<Integer, List<Integer>> threadIdsByPid = new LinkedHashMap<>();
    task.pids().forEach(pid -> threadIdsByPid.put(pid, new ArrayList<>()));
    for (Tracee tracee : allTracees) {
      TaskThread thread = tracee.getThread();
      deliverSignals(task.tracees(), tracee);
      if (tracee.isHeld()) {
        threadIdsByPid.computeIfAbsent(thread.pid(), _ -> new ArrayList<>()).add(thread.threadId());
      }
    }
    return threadIdsByPid.entrySet().stream()
        .map(entry -> new StoppedProcess(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** An injected call would discard a signal that the thread was about to receive. */
  private static void deliverSignals(TraceeSet tracees, Tracee tracee) {
    while (tracee.findTrap().map(Ptrace.Trap::getDequeuedSignal).orElse(0) != 0) {
      tracee.trapAgain(tracee.findTrap().orElseThrow().getDequeuedSignal());
      tracees.waitForTraps(List.of(tracee), TRAP_TIMEOUT);
    }
  }
}
