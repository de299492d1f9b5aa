package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;

/** The orphans with matching tags among those that the worker inherits, without namespaces. */
final class SubreaperScope implements ProcessScope {
  private static final Duration KILL_POLL_INTERVAL = Duration.ofMillis(2);

  private final Supervisor supervisor;
  private final LongPredicate tagFilter;

  SubreaperScope(Supervisor supervisor, LongPredicate tagFilter) {
    this.supervisor = supervisor;
    this.tagFilter = tagFilter;
  }

  @Override
  public List<Integer> listOrphans(ReadBuffer buffer) throws IOException {
    List<Integer> pids = supervisor.getSpawner().listOrphans(buffer);
    pids.removeIf(pid -> !tagFilter.test(ProcessTags.readTag(pid)));
    return pids;
  }

  @Override
  public void killRemainingProcesses(EventLoop.Action listener) throws IOException {
    List<Integer> orphans = listOrphans(supervisor.getBuffer());
    if (orphans.isEmpty()) {
      listener.run();
      return;
    }
    // Killing whole groups is atomic with respect to fork.
    new ProcessTable()
        .listTrees(orphans).stream()
            .map(ProcessTable::readGroupId)
            .distinct()
            .forEach(Signal.KILL::sendToGroup);
    supervisor
        .getLoop()
        .scheduleAction(KILL_POLL_INTERVAL.toNanos(), () -> killRemainingProcesses(listener));
  }

  @Override
  public void close() {}
}
