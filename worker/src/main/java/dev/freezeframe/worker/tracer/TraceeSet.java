package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.Registers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The seized threads of one sandbox. Runs on its {@link TracerThread}, except where stated. */
public final class TraceeSet {
  /** A thread that has not trapped by then is competing for a CPU, or is blocked. */
  private static final Duration BOOST_DELAY = Duration.ofMillis(1);

  private static final Duration MAX_WAIT = Duration.ofMillis(20);

  private final Ptrace ptrace = new Ptrace();
  private final ProcessTable table = new ProcessTable();
  private final TracerWaits waits;
  private final AttachmentCounter attachments;
  private final SignalWatch watch;
  private final Tracee.Context context;
  private final CompletableFuture<String> interruption = new CompletableFuture<>();

  /** By thread ID, in the order in which a thaw resumes them. */
  private final SequencedMap<Integer, Tracee> tracees = new LinkedHashMap<>();

  /** The threads that were left to a debugger in a call that the stop has affected. */
  private final Map<TaskThread, Registers> expectedRegisters = new HashMap<>();

  /** The task's number of requests to attach when its current tracing began. */
  private volatile OptionalLong initialRequestCount = OptionalLong.empty();

  /**
   * @param hasRequest whether other work waits for the tracer thread
   */
  public TraceeSet(AttachmentCounter attachments, StopHooks hooks, BooleanSupplier hasRequest) {
    this.attachments = attachments;
    waits = new TracerWaits(ptrace, hasRequest);
    var judge = new CallJudge(table);
    watch = new SignalWatch(this, table, waits, judge, hooks);
    context =
        new Tracee.Context(
            ptrace,
            table,
            judge,
            watch,
            new OpenCompletions(attachments, this::reportInterruption),
            hooks,
            this::reportInterruptedCall);
  }

  public Ptrace getPtrace() {
    return ptrace;
  }

  public SignalWatch getWatch() {
    return watch;
  }

  public boolean isEmpty() {
    return tracees.isEmpty();
  }

  public List<Tracee> listTracees() {
    List<Tracee> result = new ArrayList<>(tracees.values());
    result.removeIf(Tracee::isReleased);
    return result;
  }

  public Optional<Tracee> findTracee(int threadId) {
    return Optional.ofNullable(tracees.get(threadId)).filter(tracee -> !tracee.isReleased());
  }

  /**
   * Seizes and interrupts {@code thread}, unless it is a tracee already. Returns nothing if it has
   * exited, has another tracer or may not be traced. Blocks while its process is inside exec.
   */
  public Optional<Tracee> seizeThread(TaskThread thread) {
    Optional<Tracee> existing = findTracee(thread.threadId());
    if (existing.isPresent()) {
      return existing;
    }
    OptionalLong requestCount = OptionalLong.of(attachments.getRequestCount());
    boolean seized = waits.trySeize(thread, /* followsChildren= */ false);
    if (seized && initialRequestCount.isEmpty()) {
      initialRequestCount = requestCount;
    }
    Optional<Tracee> tracee = interruptThread(thread);
    if (seized && tracee.isEmpty()) {
      adoptMainThread(thread.pid());
    }
    return tracee;
  }

  /** Like {@link #seizeThread}, but only for a thread that the {@link SignalWatch} traces. */
  public Optional<Tracee> adoptThread(TaskThread thread) {
    return findTracee(thread.threadId()).or(() -> interruptThread(thread));
  }

  private Optional<Tracee> interruptThread(TaskThread thread) {
    if (!context.tryInterrupt(thread)) {
      return Optional.empty();
    }
    var tracee = new Tracee(thread, context);
    tracees.putLast(thread.threadId(), tracee);
    if (waits.isBoosting()) {
      // This detects a priority that it has inherited.
      waits.raisePriority(thread.threadId());
    }
    return Optional.of(tracee);
  }

  /** A thread that calls exec takes the ID of its process's main thread, and stays traced. */
  private void adoptMainThread(int pid) {
    findTracee(pid).ifPresent(this::pollEvent);
    if (findTracee(pid).isEmpty()) {
      interruptThread(new TaskThread(pid, pid));
    }
  }

  /** Reads the wait status of {@code tracee}, and returns whether its state has changed. */
  public boolean pollEvent(Tracee tracee) {
    return !tracee.isReleased()
        && handleEvent(tracee, ptrace.pollEvent(tracee.getThread().threadId()));
  }

  /** Polls every tracee, and returns whether any has changed its state. */
  public boolean pollEvents() {
    boolean changed = false;
    for (Tracee tracee : listTracees()) {
      changed |= pollEvent(tracee);
    }
    return changed;
  }

  private boolean handleEvent(Tracee tracee, Optional<Ptrace.Event> event) {
    boolean changed = tracee.handleEvent(event);
    if (tracee.isReleased()) {
      TaskThread thread = tracee.getThread();
      tracees.remove(thread.threadId(), tracee);
      waits.forgetPriority(thread.threadId());
      if (thread.threadId() != thread.pid() && event.orElseThrow() instanceof Ptrace.Vanished) {
        adoptMainThread(thread.pid());
      }
    }
    return changed;
  }

  /**
   * Waits once for {@code candidates} to trap or end, and returns those that have done neither. It
   * returns early if a request waits for the thread.
   */
  public List<Tracee> awaitEvents(Collection<Tracee> candidates, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean blocking = timeout.isPositive();
    List<Tracee> pending = new ArrayList<>();
    for (Tracee tracee : candidates) {
      if (isPending(tracee) && !pollEvent(tracee) && blocking) {
        blocking =
            handleEvent(tracee, waits.waitForEvent(tracee.getThread().threadId(), deadlineNanos));
      }
      if (isPending(tracee)) {
        pending.add(tracee);
      }
    }
    return pending;
  }

  /**
   * Waits until {@code candidates} have trapped or ended, and returns those that have not within
   * {@code timeout}. The priorities of slow ones stay raised until {@link #restorePriorities}.
   */
  public List<Tracee> waitForTraps(Collection<Tracee> candidates, Duration timeout) {
    long startNanos = System.nanoTime();
    List<Tracee> pending = awaitEvents(candidates, BOOST_DELAY);
    while (!pending.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos()) {
      pending.forEach(tracee -> raisePriority(tracee.getThread()));
      pending = awaitEvents(pending, selectWaitTimeout(startNanos));
    }
    return pending;
  }

  /** Returns the length of the next wait for something that began at {@code startNanos}. */
  public static Duration selectWaitTimeout(long startNanos) {
    return Duration.ofNanos(
        Math.clamp(
            (System.nanoTime() - startNanos) / 4, BOOST_DELAY.toNanos(), MAX_WAIT.toNanos()));
  }

  private static boolean isPending(Tracee tracee) {
    return !tracee.isHeld() && !tracee.isReleased();
  }

  /** A thread has to run to act on a stop, which at idle priority can take seconds. */
  public void raisePriority(TaskThread thread) {
    waits.raisePriority(thread.threadId());
  }

  public boolean hasRaisedPriority() {
    return waits.isBoosting();
  }

  public void restorePriorities() {
    waits.restorePriorities();
  }

  /**
   * Returns the thread in whose process {@link #seizeThread} is waiting for an exec. Thread-safe.
   */
  public Optional<TaskThread> findBlockedSeize() {
    return waits.findBlockedSeize();
  }

  /**
   * If {@link #findBlockedSeize} finds a thread, returns the result of {@code action} for it, and
   * otherwise false. The tracer thread does not proceed meanwhile, so {@code action} may use its
   * state, but can make no ptrace request. Thread-safe.
   */
  public boolean runDuringBlockedSeize(Predicate<TaskThread> action) {
    return waits.runDuringBlockedSeize(action);
  }

  /** Makes {@link #resumeThreads} reach {@code thread} last. */
  public void moveToEnd(TaskThread thread) {
    findTracee(thread.threadId()).ifPresent(tracee -> tracees.putLast(thread.threadId(), tracee));
  }

  /** Detaches a held thread that a pending SIGSTOP keeps from executing. */
  public void leaveToDebugger(Tracee tracee) {
    if (!tracee.findOutcome().equals(CallOutcome.UNAFFECTED)) {
      tracee
          .readRegisters()
          .ifPresent(registers -> expectedRegisters.putIfAbsent(tracee.getThread(), registers));
    }
    tracee.detach();
  }

  /**
   * Judges the call of every held thread and of {@code untracedThreads} before a thaw. Any other is
   * judged when it traps.
   */
  public void examineCalls(List<TaskThread> untracedThreads) {
    context.judge().forgetDescriptors();
    for (TaskThread thread : untracedThreads) {
      if (context.judge().judgeUntracedThread(thread)
          instanceof CallOutcome.Interrupted(String callName)) {
        reportInterruptedCall(thread, callName);
      }
    }
    checkExpectedRegisters();
    tracees.values().stream().filter(Tracee::isHeld).forEach(Tracee::resolveCall);
  }

  /** A thread that something else has continued has got the result that the stop left for it. */
  private void checkExpectedRegisters() {
    expectedRegisters.forEach(
        (thread, registers) -> {
          if (!findTracee(thread.threadId())
              .flatMap(Tracee::readRegisters)
              .equals(Optional.of(registers))) {
            reportInterruptedCall(thread, "a system call");
          }
        });
    expectedRegisters.clear();
  }

  /**
   * Detaches the held threads, or lets them complete their calls.
   *
   * @param thawCount the number of thaws so far
   */
  public void resumeThreads(long thawCount) {
    // A debugger can have taken a thread since the examination.
    checkExpectedRegisters();
    tracees.values().forEach(tracee -> tracee.resume(thawCount));
    if (watch.mayHaveThreads()) {
      watch.sendSignalsOfUntracedThreads();
    }
    tracees.values().removeIf(Tracee::isReleased);
    checkAttachments();
    if (tracees.isEmpty()) {
      initialRequestCount = OptionalLong.empty();
    }
  }

  /** A debugger that is not yet stopped, or is already thawed, cannot attach to a tracee. */
  private void checkAttachments() {
    OptionalLong initialCount = initialRequestCount;
    if (initialCount.isPresent() && initialCount.getAsLong() != attachments.getRequestCount()) {
      // The reason for a completion names the call.
      context.completions().reportRemainingCompletions();
      reportInterruption("a debugger of the task tried to attach while the worker traced the task");
    }
  }

  /** Records that a stop can have changed the task's result. Thread-safe. */
  public void reportInterruption(String description) {
    interruption.complete(description);
  }

  /**
   * Describes the first call that a stop can have changed. It is set before that call returns.
   * Thread-safe.
   */
  public Optional<String> findInterruption() {
    return interruption.isDone() ? Optional.of(interruption.join()) : Optional.empty();
  }

  /** Judges the completions that the end of the task has left open. Thread-safe. */
  public void reportRemainingCompletions() {
    context.completions().reportRemainingCompletions();
    checkAttachments();
  }

  private void reportInterruptedCall(TaskThread thread, String callName) {
    reportInterruption(
        "%s was in %s, which a stop interrupts".formatted(thread.describeProcess(table), callName));
  }
}
