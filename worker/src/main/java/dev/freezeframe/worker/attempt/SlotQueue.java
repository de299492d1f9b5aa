package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets no more of one run's attempts execute than the worker has slots. The leader assigns short
 * tasks ahead, so that a slot does not stay idle for a round trip and a commit after each of them.
 */
public final class SlotQueue {
  private final int slotCount;
  private final CoalescedAction wakeUp;
  private final Set<AttemptId> holders = new HashSet<>();
  private final Map<AttemptId, Runnable> retriesByWaiter = new LinkedHashMap<>();

  public SlotQueue(int slotCount, ControlThread thread) {
    this.slotCount = slotCount;
    this.wakeUp = new CoalescedAction(thread, this::wakeWaiters);
  }

  /** Returns whether every slot has a successor waiting, so that no assignment is urgent. */
  public boolean hasBacklog() {
    return retriesByWaiter.size() >= slotCount;
  }

  /** Takes a slot, or runs {@code retry} once one is free. */
  boolean tryAcquireSlot(AttemptId attempt, Runnable retry) {
    if (holders.size() >= slotCount && !holders.contains(attempt)) {
      retriesByWaiter.putIfAbsent(attempt, retry);
      return false;
    }
    retriesByWaiter.remove(attempt);
    holders.add(attempt);
    return true;
  }

  /** Releases the attempt's slot, or its position in the queue. */
  void releaseSlot(AttemptId attempt) {
    retriesByWaiter.remove(attempt);
    if (holders.remove(attempt) && !retriesByWaiter.isEmpty()) {
      wakeUp.request();
    }
  }

  private void wakeWaiters() {
    for (Runnable retry : List.copyOf(retriesByWaiter.values())) {
      if (holders.size() < slotCount) {
        retry.run();
      }
    }
  }
}
