package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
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
    while (true) {
      List<Integer> allPids = supervisor.getSpawner().listOrphans(buffer);
      List<Integer> pids =
          allPids.stream().filter(pid -> tagFilter.test(ProcessTags.readTag(pid))).toList();
      // Another thread can have reaped an orphan, whose tag and children the list then lacks.
      if (allPids.stream().allMatch(pid -> ProcessTable.readGroupId(pid) >= 0)) {
        return pids;
      }
    }
  }

  @Override
  public void killProcesses(ChildProcess main, boolean stopped) {
    tryKillTrees(List.of(main.getPid()), /* childrenFirst= */ stopped, supervisor.getBuffer());
    main.kill();
  }

  @Override
  public void killRemainingProcesses(EventLoop.Action listener) throws IOException {
    List<Integer> orphans = listOrphans(supervisor.getBuffer());
    if (orphans.isEmpty()) {
      listener.run();
      return;
    }
    ProcessScope.killGroups(orphans, /* childrenFirst= */ true);
    supervisor
        .getLoop()
        .scheduleAction(KILL_POLL_INTERVAL.toNanos(), () -> killRemainingProcesses(listener));
  }

  @Override
  public void close() {}
}
