package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.SeizedThread;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a stop skip the search for timers and outside peers. The last search must have found none,
 * the processes must be the same, and the filter must have reported no call that can create one.
 * Only the tracer thread uses it.
 */
final class InspectionCache {
  private final TaskFilter filter;
  private final Map<Integer, Vdso> vdsosByPid = new HashMap<>();
  private long inspectedChangeCount;

  InspectionCache(TaskFilter filter) {
    this.filter = filter;
  }

  /**
   * Returns the targets of {@code processes} if the cache is valid. Otherwise a search must follow.
   */
  Optional<List<TaskProcesses.Target>> findTargets(List<StoppedProcess> processes) {
    long changeCount = filter.getChangeCount();
    boolean isValid = changeCount == inspectedChangeCount && processes.size() == vdsosByPid.size();
    inspectedChangeCount = changeCount;
    List<TaskProcesses.Target> targets = new ArrayList<>();
    for (StoppedProcess process : processes) {
      Vdso vdso = vdsosByPid.get(process.pid());
      if (!isValid
          || vdso == null
          || process.heldThreadIds().isEmpty()
          || !vdso.isPatchedIn(process.heldThreadIds().getFirst())) {
        vdsosByPid.clear();
        return Optional.empty();
      }
      SeizedThread thread = SeizedThread.borrowThread(process.heldThreadIds().getFirst(), true);
      targets.add(
          new TaskProcesses.Target(
              process, thread, vdso, /* needsFilter= */ false, /* areAllThreadsHeld= */ true));
    }
    return Optional.of(targets);
  }

  /** The search has found nothing in {@code targets}. An empty collection invalidates the cache. */
  void storeTargets(Collection<TaskProcesses.Target> targets) {
    vdsosByPid.clear();
    targets.forEach(target -> vdsosByPid.put(target.process().pid(), target.vdso()));
  }
}
