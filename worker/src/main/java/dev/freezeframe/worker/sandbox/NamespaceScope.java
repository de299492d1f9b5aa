package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A PID namespace, whose init process inherits all orphans. Its exit kills them. */
final class NamespaceScope implements ProcessScope {
  private final Supervisor supervisor;
  private final ChildProcess init;
  private final long tag;
  private final Descriptor childrenFile;

  NamespaceScope(Supervisor supervisor, ChildProcess init, long tag) throws IOException {
    this.supervisor = supervisor;
    this.init = init;
    this.tag = tag;
    childrenFile =
        Descriptor.openFile(
            Path.of("/proc/" + init.getPid() + "/task/" + init.getPid() + "/children"),
            Descriptor.Access.READ);
  }

  @Override
  public List<Integer> listOrphans(ReadBuffer buffer) throws IOException {
    List<Integer> pids = buffer.readPids(childrenFile);
    pids.removeIf(this::belongsToAttachedCommand);
    return pids;
  }

  private boolean belongsToAttachedCommand(int pid) {
    long orphanTag = ProcessTags.readTag(pid);
    return orphanTag != tag && supervisor.getTags().isWorkerTag(orphanTag);
  }

  /** The exit of the init process kills whatever the walk of the trees has missed. */
  @Override
  public void killProcesses(ChildProcess main, boolean stopped) {
    tryKillTrees(List.of(main.getPid()), /* childrenFirst= */ stopped, supervisor.getBuffer());
    init.kill();
  }

  @Override
  public void killRemainingProcesses(EventLoop.Action listener) throws IOException {
    tryKillTrees(List.of(), /* childrenFirst= */ true, supervisor.getBuffer());
    init.kill();
    supervisor
        .getLoop()
        .watchExit(
            init,
            () -> {
              init.reap();
              listener.run();
            });
  }

  @Override
  public void close() {
    childrenFile.close();
  }
}
