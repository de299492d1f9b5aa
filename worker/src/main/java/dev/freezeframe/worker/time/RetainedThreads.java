package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets a stop be confirmed while a translated call waits for a disk or a file server.
 *
 * <p>The stop cannot seize the caller, which a listener's thread traces, so it retains it. When the
 * call returns, the listener parks the thread in {@code pause} with all signals blocked, and
 * detaches. The task's tracer then seizes the thread and restores it. Thread-safe.
 */
public final class RetainedThreads {
  private static final int PAUSE = 34;
  private static final int SYSCALL_INSTRUCTION_BYTES = 2;
  private static final int MAX_REFUSAL_COUNT = 10;

  /** All but SIGKILL and SIGSTOP. */
  private static final long BLOCKABLE_SIGNALS = 0xfffffffffffbfeffL;

  private record Translation(int threadId, int tracerId) {}

  /** What {@link #restoreThread} needs for a thread that executes {@code callAddress}. */
  private record ParkedThread(int pid, long callAddress, Registers registers, long signalMask) {}

  private final Supplier<VirtualTime.Tracer> tracer;
  private final Leaks leaks;

  /** Whether each translation is retained. */
  private final Map<Translation, Boolean> translations = new ConcurrentHashMap<>();

  private final Map<Integer, ParkedThread> parkedThreadsById = new ConcurrentHashMap<>();

  /** Includes the parked threads that can be seized. */
  private final Set<Integer> detachedThreadIds = ConcurrentHashMap.newKeySet();

  RetainedThreads(Supplier<VirtualTime.Tracer> tracer, Leaks leaks) {
    this.tracer = tracer;
    this.leaks = leaks;
  }

  /** Returns false unless the thread {@code tracerId} is translating a call of {@code threadId}. */
  public boolean tryRetainThread(int threadId, int tracerId) {
    return translations.replace(new Translation(threadId, tracerId), true) != null;
  }

  public boolean isRetained(int threadId) {
    return translations.entrySet().stream()
            .anyMatch(entry -> entry.getValue() && entry.getKey().threadId() == threadId)
        || parkedThreadsById.containsKey(threadId);
  }

  /** Undoes the parking, if any, of a thread that the calling thread holds. */
  public void restoreThread(int threadId) {
    ParkedThread parked = parkedThreadsById.remove(threadId);
    if (parked == null) {
      return;
    }
    SeizedThread thread = SeizedThread.borrowThread(threadId, false);
    try {
      long distance = thread.readRegisters().getInstructionPointer() - parked.callAddress();
      // Otherwise the parked thread has been killed, and another has its ID.
      if (distance == 0 || distance == SYSCALL_INSTRUCTION_BYTES) {
        thread.writeRegisters(parked.registers());
        thread.writeSignalMask(parked.signalMask());
      }
    } catch (IOException e) {
      leaks.reportFailure(threadId, e);
    }
  }

  /** The calling thread has seized {@code threadId}, and will call {@link #releaseThread}. */
  void beginTranslation(int threadId) {
    translations.put(new Translation(threadId, SeizedThread.getTracerId()), false);
  }

  /**
   * {@code callerId} is the ID that {@code thread} had before its call, which an exec can change.
   */
  void releaseThread(int callerId, SeizedThread thread, VdsoImage image) {
    var translation = new Translation(callerId, SeizedThread.getTracerId());
    if (translations.remove(translation, false) || !translations.containsKey(translation)) {
      thread.release();
      return;
    }
    int threadId = thread.getThreadId();
    detachedThreadIds.remove(threadId);
    try {
      parkThread(thread, image);
    } catch (IOException e) {
      if (thread.isHeld()) {
        // It may not execute in the stop.
        leaks.reportVisibleStop(Leaks.describeFailure(threadId, e));
        Signal.KILL.sendToPid(threadId);
      }
    }
    thread.release();
    detachedThreadIds.add(threadId);
    translations.remove(translation);
    requestSeizure(threadId);
  }

  /** Has the tracer restore the parked threads that the stop, which has ended, did not seize. */
  void requestSeizures() {
    detachedThreadIds.retainAll(parkedThreadsById.keySet());
    detachedThreadIds.forEach(this::requestSeizure);
  }

  private void parkThread(SeizedThread thread, VdsoImage image) throws IOException {
    if (!thread.isHeld()) {
      return;
    }
    // The kernel would overwrite the registers on its return from an exec.
    thread.trapAgain();
    int threadId = thread.getThreadId();
    int pid = TaskAccess.readStatus(threadId).getNumber("Tgid");
    long callAddress = Vdso.locateVdso(image, threadId).getCallAddress();
    Registers registers = thread.readRegisters();
    long signalMask = thread.blockSignals(-1L);
    thread.writeRegisters(registers.withNewCall(PAUSE).withInstructionPointer(callAddress));
    parkedThreadsById.put(threadId, new ParkedThread(pid, callAddress, registers, signalMask));
  }

  private void requestSeizure(int threadId) {
    ParkedThread parked = parkedThreadsById.get(threadId);
    if (parked != null) {
      requestSeizure(threadId, parked, 0);
    }
  }

  private void requestSeizure(int threadId, ParkedThread parked, int refusalCount) {
    var _ =
        tracer
            .get()
            .interruptThread(parked.pid(), threadId)
            .thenAccept(
                seized -> {
                  if (!seized) {
                    handleRefusal(threadId, parked, refusalCount + 1);
                  }
                });
  }

  /** A listener traces only briefly, and an exec can have given the ID to another thread. */
  private void handleRefusal(int threadId, ParkedThread parked, int refusalCount) {
    ThreadStatus status = ThreadStatus.readStatus(TaskAccess.getTable(), parked.pid(), threadId);
    if (status.hasExited() || status.getSignalMask("SigBlk") != BLOCKABLE_SIGNALS) {
      parkedThreadsById.remove(threadId, parked);
    } else if (refusalCount < MAX_REFUSAL_COUNT
        || TaskAccess.isWorkerThread(status.getNumber("TracerPid"))) {
      CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS)
          .execute(() -> requestSeizure(threadId, parked, refusalCount));
    } else if (parkedThreadsById.remove(threadId, parked)) {
      leaks.reportVisibleStop(
          TaskAccess.describeProcess(threadId) + " has got a tracer during a slow call");
    }
  }
}
