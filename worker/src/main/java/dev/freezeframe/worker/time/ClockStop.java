package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.SeizedThread;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What {@link VirtualTime} knows of the current stop. */
final class ClockStop {
  /** The confirmation, or the request until then. */
  long startNanos = System.nanoTime();

  boolean confirmed;

  /** Whether the threads that have not trapped only lack a CPU, as they would without the stop. */
  boolean starved;

  /** Present once the stop is certain to be hidden. */
  Optional<Suspension> suspension = Optional.empty();

  /** Says why the last attempt at a suspension has failed. */
  Optional<String> obstacle = Optional.empty();

  /** Describes something for which time goes on. */
  Optional<String> exposure = Optional.empty();

  /** The threads that have been left to a debugger, with their registers at that time. */
  private final Map<Integer, Registers> registersByThreadId = new HashMap<>();

  long getLengthNanos() {
    return System.nanoTime() - startNanos;
  }

  Optional<String> findExposure() {
    return obstacle.or(() -> exposure);
  }

  boolean hasSuspendedProcess(int pid) {
    return suspension.filter(found -> found.hasProcess(pid)).isPresent();
  }

  void forgetHandover(int threadId) {
    registersByThreadId.remove(threadId);
  }

  void recordHandover(int threadId) throws IOException {
    registersByThreadId.putIfAbsent(threadId, readRegisters(threadId));
  }

  /**
   * Returns a thread that has not come back from a debugger as it was, and so has seen the time.
   */
  Optional<Integer> findContinuedThread(List<StoppedProcess> processes) {
    Map<Integer, Registers> missing = new HashMap<>(registersByThreadId);
    for (StoppedProcess process : processes) {
      for (int threadId : process.heldThreadIds()) {
        try {
          if (missing.containsKey(threadId)) {
            missing.remove(threadId, readRegisters(threadId));
          }
        } catch (IOException _) {
          // It has been killed.
        }
      }
    }
    return missing.keySet().stream().filter(threadId -> !TaskAccess.hasExited(threadId)).findAny();
  }

  private static Registers readRegisters(int threadId) throws IOException {
    return SeizedThread.borrowThread(threadId, false).readRegisters();
  }
}
