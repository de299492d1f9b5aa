package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The seized threads of one sandbox. Runs on the thread of its {@link TaskTracer}. */
final class TraceeSet {
  private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);

  /** A thread that has not trapped by then is judged after the thaw, before it executes. */
  private static final Duration TRAP_TIMEOUT = Duration.ofMillis(100);

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

  /** Ends the search for threads of a task that still executes and creates further ones. */
  private static final int MAX_LISTING_COUNT = 4;

  private final Supplier<List<Integer>> pidSource;
  private final IntPredicate usesSignals;
  private final Consumer<String> interruptionListener;
  private final ReleasedThreads releasedThreads;
  private final Ptrace ptrace = new Ptrace();
  private final ProcessTable table = new ProcessTable();
  private final Tracee.Context context;
  private final SleepExtender sleepExtender;
  private final Map<TaskThread, Tracee> tracees = new LinkedHashMap<>();

  /** The threads that were left to a debugger in a call that the stop has affected. */
  private final Map<TaskThread, Registers> expectedRegisters = new HashMap<>();

  TraceeSet(
      Supplier<List<Integer>> pidSource,
      IntPredicate usesSignals,
      ProgramTraits traits,
      OpenCompletions completions,
      ReleasedThreads releasedThreads,
      Consumer<String> interruptionListener) {
    this.pidSource = pidSource;
    this.usesSignals = usesSignals;
    this.releasedThreads = releasedThreads;
    this.interruptionListener = interruptionListener;
    sleepExtender = new SleepExtender(traits);
    context =
        new Tracee.Context(
            ptrace, table, new CallJudge(table, traits), completions, this::reportInterruption);
  }

  boolean isEmpty() {
    return tracees.isEmpty();
  }

  boolean areAllHeld() {
    return tracees.values().stream().allMatch(Tracee::isHeld);
  }

  /** Handles traps and exits, and returns whether there was one. */
  boolean pollEvents() {
    boolean found = false;
    for (Tracee tracee : tracees.values()) {
      found |= tracee.pollEvent();
    }
    tracees.values().removeIf(Tracee::isReleased);
    return found;
  }

  void suspendCompletions() {
    tracees.values().forEach(Tracee::suspendCompletion);
  }

  /** {@code thawCount} must have been read after the last call of {@link #pollEvents}. */
  void resumeThreads(long thawCount) {
    tracees.values().forEach(tracee -> tracee.resume(thawCount));
    tracees.values().removeIf(Tracee::isReleased);
    context.completions().searchForTracerIfDue();
  }

  /**
   * Keeps the threads of a confirmed stop from executing, even after a SIGCONT, and has them killed
   * if the worker dies. Only a signal stop needs that. Returns whether it holds for all processes
   * that match {@code pidFilter}.
   */
  boolean holdThreads(IntPredicate pidFilter, BooleanSupplier cancelled) {
    boolean complete =
        seizeThreads(thread -> pidFilter.and(usesSignals).test(thread.pid())).isEmpty();
    while (tracees.values().stream().anyMatch(Tracee::isCompleting) && !cancelled.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      pollHeldThreads();
    }
    return complete;
  }

  /** gdb sends SIGCONT to a process that it finds stopped by another signal than SIGSTOP. */
  Optional<String> findAttachmentObstacle(int pid) {
    if (seizeThreads(thread -> thread.pid() == pid).stream()
        .anyMatch(thread -> thread.readStatus(table).getNumber("TracerPid") != 0)) {
      return Optional.of("the process already has a tracer");
    }
    waitForTraps(RELEASE_TIMEOUT);
    return tracees.values().stream()
            .anyMatch(tracee -> tracee.getThread().pid() == pid && tracee.isSuspendedByJobControl())
        ? Optional.of("job control has suspended the process, and gdb would continue it")
        : Optional.empty();
  }

  /**
   * A thread in a frozen cgroup does not act on the SIGSTOP of {@code PTRACE_ATTACH}. If its
   * debugger has exited since, nothing would continue it after the thaw.
   */
  void discardAttachmentSignals() {
    for (TaskThread thread : listThreads()) {
      ThreadStatus status = thread.readStatus(table);
      if (status.hasSignal("SigPnd", Signal.STOP.getNumber())
          && (status.getNumber("TracerPid") == 0 || tracees.containsKey(thread))
          && !usesSignals.test(thread.pid())
          && !status.hasState('T')
          && !(tracees.containsKey(thread) && tracees.get(thread).isInGroupStop())) {
        Signal.CONTINUE.sendToPid(thread.pid());
        if (status.hasSignal("SigCgt", Signal.CONTINUE.getNumber())) {
          interruptionListener.accept(thread.describeProcess(table) + " handles SIGCONT");
        }
      }
    }
  }

  /**
   * Leaves the stopped processes that match {@code pidFilter} to the freezer alone. Those that also
   * match {@code mayBeContinued} are added to the {@link ReleasedThreads}. Returns the PIDs that
   * match and have no seized thread left.
   */
  List<Integer> releaseProcesses(IntPredicate pidFilter, IntPredicate mayBeContinued) {
    waitForTraps(RELEASE_TIMEOUT);
    List<Tracee> released =
        listHeldTracees().stream()
            .filter(tracee -> pidFilter.test(tracee.getThread().pid()))
            .toList();
    for (Tracee tracee : released) {
      if (!tracee.findOutcome().equals(CallOutcome.UNAFFECTED)) {
        tracee
            .readRegisters()
            .ifPresent(registers -> expectedRegisters.putIfAbsent(tracee.getThread(), registers));
      }
    }
    detachIntoStop(released, RELEASE_TIMEOUT);
    List<TaskThread> threads =
        listThreads().stream().filter(thread -> pidFilter.test(thread.pid())).toList();
    threads.stream()
        .filter(thread -> !tracees.containsKey(thread))
        .filter(thread -> mayBeContinued.test(thread.pid()) && usesSignals.test(thread.pid()))
        .forEach(releasedThreads::addThread);
    return threads.stream()
        .map(TaskThread::pid)
        .distinct()
        .filter(pid -> tracees.keySet().stream().noneMatch(thread -> thread.pid() == pid))
        .toList();
  }

  /**
   * Judges every thread's call before a thaw, and releases the threads that need nothing further.
   * Unless the stop is {@code confirmed}, it can still reach a thread in any call, so all threads
   * stay seized until the thaw. Returns the IDs of the threads whose sleeps have been extended.
   */
  Set<Integer> examineCalls(boolean confirmed, ThawPolicy policy) {
    context.judge().setSuspectsDescriptors(policy.suspectsDescriptors());
    OptionalLong extensionStartNanos = policy.sleepExtensionStartNanos();
    Predicate<TaskThread> needsRegisters =
        thread ->
            !confirmed
                || !context.judge().judgeWithoutRegisters(thread).equals(CallOutcome.UNAFFECTED);
    for (TaskThread thread : seizeThreads(needsRegisters)) {
      if (context.judge().judgeUntracedThread(thread)
          instanceof CallOutcome.Interrupted(String callName)) {
        reportInterruption(thread, callName);
      }
    }
    if (extensionStartNanos.isPresent()) {
      seizeThreads(context.judge()::mayBeSleeping);
    }
    waitForTraps(TRAP_TIMEOUT);
    checkExpectedRegisters();
    Set<Integer> extendedThreadIds = new HashSet<>();
    List<Tracee> released = new ArrayList<>();
    for (Tracee tracee : listHeldTracees()) {
      if (extensionStartNanos.isPresent()
          && tracee.tryExtendSleep(sleepExtender, extensionStartNanos.getAsLong())) {
        extendedThreadIds.add(tracee.getThread().threadId());
      }
      if (tracee.resolveCall().isEmpty() && (confirmed || tracee.isInGroupStop())) {
        released.add(tracee);
      }
    }
    if (confirmed) {
      detachIntoStop(released, TRAP_TIMEOUT);
    } else {
      detachTracees(released, TRAP_TIMEOUT);
    }
    return extendedThreadIds;
  }

  /** A thread that something else has continued has got the result that the stop left for it. */
  private void checkExpectedRegisters() {
    expectedRegisters.forEach(
        (thread, registers) -> {
          if (!Optional.ofNullable(tracees.get(thread))
              .flatMap(Tracee::readRegisters)
              .equals(Optional.of(registers))) {
            reportInterruption(thread, "a system call");
          }
        });
    expectedRegisters.clear();
  }

  /** Seizes the threads that match {@code filter}, and returns those for which that is refused. */
  private List<TaskThread> seizeThreads(Predicate<TaskThread> filter) {
    Set<TaskThread> visitedThreads = new HashSet<>();
    List<TaskThread> refusedThreads = new ArrayList<>();
    boolean seizedAny = true;
    for (int count = 0; seizedAny && count < MAX_LISTING_COUNT; count++) {
      seizedAny = false;
      for (TaskThread thread : listThreads()) {
        if (tracees.containsKey(thread) || !visitedThreads.add(thread) || !filter.test(thread)) {
          continue;
        }
        releasedThreads.removeThread(thread);
        if (ptrace.trySeize(thread.threadId())) {
          tracees.put(thread, new Tracee(thread, context));
          seizedAny = true;
        } else if (!thread.readStatus(table).hasExited()) {
          refusedThreads.add(thread);
        }
      }
    }
    return refusedThreads;
  }

  private List<TaskThread> listThreads() {
    List<TaskThread> threads = new ArrayList<>();
    for (int pid : pidSource.get()) {
      List<Integer> threadIds = ProcessTable.listThreadIds(pid);
      if (threadIds.isEmpty()
          && Files.exists(Path.of("/proc/" + pid))
          && !new TaskThread(pid, pid).readStatus(table).hasExited()) {
        throw new UncheckedIOException(new IOException("cannot list the threads of PID " + pid));
      }
      threadIds.forEach(threadId -> threads.add(new TaskThread(pid, threadId)));
    }
    return threads;
  }

  /** A SIGCONT can have ended the signal stop of a held thread, so this repeats it. */
  private void detachIntoStop(List<Tracee> released, Duration timeout) {
    released.stream()
        .mapToInt(tracee -> tracee.getThread().pid())
        .distinct()
        .filter(usesSignals)
        .forEach(Signal.STOP::sendToPid);
    detachTracees(released, timeout);
  }

  /** Waits until the threads are stopped again, or the freezer would take them for continued. */
  private void detachTracees(List<Tracee> released, Duration timeout) {
    released.forEach(Tracee::detach);
    tracees.values().removeIf(Tracee::isReleased);
    List<Tracee> runnable = new ArrayList<>(released);
    waitUntil(
        timeout,
        () -> {
          runnable.removeIf(tracee -> !tracee.getThread().readStatus(table).hasState('R'));
          return runnable.isEmpty();
        });
  }

  private void waitForTraps(Duration timeout) {
    waitUntil(
        timeout,
        () -> {
          pollHeldThreads();
          return tracees.values().stream()
              .allMatch(
                  tracee -> tracee.isHeld() || tracee.getThread().readStatus(table).hasState('D'));
        });
  }

  private void pollHeldThreads() {
    pollEvents();
    suspendCompletions();
  }

  private List<Tracee> listHeldTracees() {
    return tracees.values().stream().filter(Tracee::isHeld).toList();
  }

  private static void waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void reportInterruption(TaskThread thread, String callName) {
    interruptionListener.accept(
        "%s was in %s, which a stop interrupts".formatted(thread.describeProcess(table), callName));
  }
}
