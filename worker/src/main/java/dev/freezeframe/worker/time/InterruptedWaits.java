package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.time.CallResults.EINTR;
import static dev.freezeframe.worker.time.CallResults.ERESTARTNOHAND;
import static dev.freezeframe.worker.time.CallResults.ERESTART_RESTARTBLOCK;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.SeizedThread;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes the waits that a stop has interrupted end at their virtual deadlines, and hides {@code
 * EINTR}. Every stop needs this, however short. Only the tracer thread uses it.
 *
 * <p>A wait restarts with its own arguments, so it never ends early. The restart of an absolute
 * wait is translated. A relative one would end late, so {@link WaitDeadlines} interrupts it again.
 * A tag in the upper half of the call number shows whether it is still the same invocation.
 */
final class InterruptedWaits {
  private static final int RESTART_SYSCALL = 219;
  private static final int NANOSLEEP = 35;
  private static final short SYSCALL_INSTRUCTION = 0x050f;

  /** A restart that would end no later than this after the deadline is left alone. */
  private static final long MAX_LATENESS_NANOS = Timespec.NANOS_PER_MILLI;

  private sealed interface Plan {}

  private record Unchanged() implements Plan {}

  /** The call restarts with {@code timeoutNanos}, and has to end with {@code result} earlier. */
  private record EndAtDeadline(long deadlineNanos, long timeoutNanos, long result)
      implements Plan {}

  /** The call restarts with the timeout at {@code address}, which the kernel has overwritten. */
  private record StoreRemainder(long deadlineNanos, long address, long unit) implements Plan {}

  /** A sleep that reports its remainder to a handler, so that it must not begin anew. */
  private record ContinueSleep(EndAtDeadline fallback, int requestIndex, long remainderAddress)
      implements Plan {}

  private record TaggedWait(long taggedNumber, EndAtDeadline plan) {}

  private final VirtualClock clock;
  private final WaitDeadlines deadlines;
  private final Map<Integer, SleepSample> samples = new ConcurrentHashMap<>();
  private final Map<Integer, Plan> plans = new HashMap<>();
  private final Map<Integer, TaggedWait> taggedWaits = new HashMap<>();
  private int lastTag;

  InterruptedWaits(VirtualClock clock, WaitDeadlines deadlines) {
    this.clock = clock;
    this.deadlines = deadlines;
  }

  /** Returns registers that continue a translated wait, and keep its number for the next stop. */
  static Registers continueAbsoluteWait(Registers registers) {
    return registers
        .withTaggedCallNumber((long) registers.getCallNumber() << Integer.SIZE | RESTART_SYSCALL)
        .withResult(ERESTARTNOHAND);
  }

  /** Calls for different threads can be concurrent. */
  void sampleThread(int threadId, Optional<CallLine> line) throws IOException {
    if (!plans.containsKey(threadId)) {
      samples.remove(threadId);
      SleepSample.takeSample(threadId, line).ifPresent(sample -> samples.put(threadId, sample));
    }
  }

  /**
   * Prepares the restart of a held thread's wait, unless that has been done. It must precede any
   * injected call. Fails if the wait will keep its real deadline.
   */
  void examineThread(int pid, SeizedThread thread) throws IOException {
    int threadId = thread.getThreadId();
    if (plans.putIfAbsent(threadId, new Unchanged()) != null) {
      return;
    }
    deadlines.cancelDeadline(threadId);
    Optional<TaggedWait> tagged = Optional.ofNullable(taggedWaits.remove(threadId));
    Optional<SleepSample> sample = Optional.ofNullable(samples.remove(threadId));
    Registers registers = undoRestart(threadId, thread.readRegisters(), tagged);
    long result = registers.getResult();
    if (!registers.isReturningFromCall()
        || !registers.usesNativeConvention()
        || (result != EINTR && result != ERESTART_RESTARTBLOCK && result != ERESTARTNOHAND)) {
      return;
    }
    if (tagged.isPresent() && tagged.get().taggedNumber() == registers.getTaggedCallNumber()) {
      thread.writeRegisters(registers.withResult(ERESTARTNOHAND));
      plans.put(threadId, tagged.get().plan());
      return;
    }
    if (registers.getCallNumber() == RESTART_SYSCALL) {
      registers = restoreCallNumber(registers, sample).withResult(ERESTART_RESTARTBLOCK);
      thread.writeRegisters(registers.withResult(ERESTARTNOHAND));
    }
    Optional<BlockingCall> call = BlockingCall.findCall(registers.getCallNumber());
    if (call.isPresent()) {
      plans.put(threadId, planRestart(pid, thread, call.get(), registers, sample));
    }
  }

  /** Returns whether {@link #continueSleep} applies to an examined thread. */
  boolean hasSleepToContinue(int threadId) {
    return plans.get(threadId) instanceof ContinueSleep;
  }

  /**
   * Makes the thread continue in {@code restart_syscall}. Must follow the start of the clock.
   *
   * @param movesDeadline whether the stop is hidden, so that the sleep has to be entered again
   */
  void continueSleep(SeizedThread thread, boolean movesDeadline) throws IOException {
    Registers registers = thread.readRegisters();
    if (!(plans.get(thread.getThreadId()) instanceof ContinueSleep plan)
        || registers.getResult() != ERESTARTNOHAND) {
      return;
    }
    plans.put(thread.getThreadId(), new Unchanged());
    if (!movesDeadline) {
      thread.writeRegisters(continueAbsoluteWait(registers));
      return;
    }
    long nanos = plan.fallback().deadlineNanos() - clock.readNanos();
    thread.writeWords(plan.remainderAddress(), Timespec.createWords(nanos, Timespec.NANOSECONDS));
    long result =
        thread.executeCall(
            registers
                .withNewCall(registers.getCallNumber())
                .withArgument(plan.requestIndex(), plan.remainderAddress()),
            /* interrupts= */ true);
    thread.writeRegisters(
        result == ERESTART_RESTARTBLOCK
            ? continueAbsoluteWait(registers)
            : registers.withResult(result));
    thread.trapAgain();
  }

  /** Must follow {@link #examineThread} and the start of the clock, and precede the detachment. */
  void releaseThread(int pid, SeizedThread thread) throws IOException {
    int threadId = thread.getThreadId();
    switch (plans.remove(threadId)) {
      case StoreRemainder(long deadlineNanos, long address, long unit) ->
          TaskAccess.getMemory()
              .writeLongs(
                  threadId, address, Timespec.createWords(deadlineNanos - clock.readNanos(), unit));
      case EndAtDeadline plan -> {
        Registers registers = thread.readRegisters();
        long remainingNanos = plan.deadlineNanos() - clock.readNanos();
        long latenessNanos = plan.timeoutNanos() - remainingNanos;
        if (registers.getResult() != ERESTARTNOHAND) {
          // A debugger has continued the thread, or a signal handler is about to run.
          return;
        }
        if (remainingNanos <= 0) {
          thread.writeRegisters(registers.withResult(plan.result()));
        } else if (latenessNanos > MAX_LATENESS_NANOS) {
          long taggedNumber = (long) ++lastTag << Integer.SIZE | registers.getCallNumber();
          thread.writeRegisters(registers.withTaggedCallNumber(taggedNumber));
          taggedWaits.put(threadId, new TaggedWait(taggedNumber, plan));
          deadlines.addDeadline(pid, threadId, registers, remainingNanos, latenessNanos);
        }
      }
      case ContinueSleep plan -> {
        plans.put(threadId, plan.fallback());
        releaseThread(pid, thread);
      }
      case Unchanged _ -> {}
      case null -> {}
    }
  }

  /** Drops what is left of threads that have exited, or were not held at the last thaw. */
  void beginStop() {
    plans.clear();
    samples.clear();
  }

  /** Must follow the examination of all threads. */
  void dropExitedThreads() {
    taggedWaits.keySet().forEach(deadlines::cancelDeadline);
    taggedWaits.clear();
  }

  private Plan planRestart(
      int pid,
      SeizedThread thread,
      BlockingCall call,
      Registers registers,
      Optional<SleepSample> sample)
      throws IOException {
    int threadId = thread.getThreadId();
    long remainderAddress = RelativeWait.getRemainderAddress(call, registers::getArgument);
    long unit = RelativeWait.getRemainderUnit(call);
    Optional<RelativeWait> wait = RelativeWait.describeCall(call, registers::getArgument);
    if (wait.isEmpty()) {
      boolean hasStoredRemainder = remainderAddress != 0 && registers.getResult() == ERESTARTNOHAND;
      return hasStoredRemainder
          ? new StoreRemainder(
              clock.readNanos() + RelativeWait.readNanos(threadId, remainderAddress, unit),
              remainderAddress,
              unit)
          : new Unchanged();
    }
    OptionalLong timeoutNanos = wait.get().readTimeoutNanos(pid, threadId, registers::getArgument);
    thread.writeRegisters(registers.withResult(ERESTARTNOHAND));
    if (timeoutNanos.isEmpty()) {
      return new Unchanged();
    }
    long deadlineNanos = clock.readNanos() + timeoutNanos.getAsLong();
    if (remainderAddress != 0 && registers.getResult() == ERESTART_RESTARTBLOCK) {
      deadlineNanos = clock.readNanos() + RelativeWait.readNanos(threadId, remainderAddress, unit);
      int requestIndex = wait.get().index();
      if (remainderAddress != registers.getArgument(requestIndex)) {
        return new ContinueSleep(
            new EndAtDeadline(deadlineNanos, timeoutNanos.getAsLong(), 0),
            requestIndex,
            remainderAddress);
      }
    } else if (sample.isPresent()) {
      OptionalLong startNanos = sample.get().findStartNanos(threadId, registers);
      if (startNanos.isPresent()) {
        deadlineNanos = startNanos.getAsLong() - clock.getOffsetNanos() + timeoutNanos.getAsLong();
      }
    }
    return new EndAtDeadline(deadlineNanos, timeoutNanos.getAsLong(), wait.get().timeoutResult());
  }

  /** Returns registers that repeat the call which {@code restart_syscall} has continued. */
  private static Registers restoreCallNumber(Registers registers, Optional<SleepSample> sample)
      throws IOException {
    long tag = registers.getTaggedCallNumber() >>> Integer.SIZE;
    if (tag != 0) {
      return registers.withTaggedCallNumber(tag);
    }
    return sample
        .filter(found -> found.line().hasArgumentsOf(registers))
        .map(found -> registers.withCall(found.call()))
        .orElseThrow(() -> new IOException("a signal has restarted its wait"));
  }

  /** The thread can have stopped after the kernel has moved it back to a tagged call. */
  private static Registers undoRestart(
      int threadId, Registers registers, Optional<TaggedWait> tagged) throws IOException {
    long taggedNumber = registers.getResult();
    long tag = taggedNumber >>> Integer.SIZE;
    boolean isAbsoluteWait =
        (int) taggedNumber == RESTART_SYSCALL
            && (tag == NANOSLEEP
                || tag == TimeCall.FUTEX.getNumber()
                || tag == TimeCall.CLOCK_NANOSLEEP.getNumber());
    long address = registers.getInstructionPointer();
    if ((!isAbsoluteWait && tagged.filter(wait -> wait.taggedNumber() == taggedNumber).isEmpty())
        || TaskAccess.getMemory().readBytes(threadId, address, Short.BYTES).getShort()
            != SYSCALL_INSTRUCTION) {
      return registers;
    }
    return registers
        .withTaggedCallNumber(taggedNumber)
        .withResult(ERESTARTNOHAND)
        .withInstructionPointer(address + Short.BYTES);
  }
}
