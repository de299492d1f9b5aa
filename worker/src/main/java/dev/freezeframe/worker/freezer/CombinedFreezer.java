package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Freezes a sandbox's cgroup, and stops with signals the processes that have left it, as they do
 * under {@code cgexec} or {@code systemd-run --scope}.
 */
public final class CombinedFreezer implements Freezer {
  private final CgroupFreezer cgroupFreezer;
  private final SignalFreezer signalFreezer;
  private final SignalFreezer.RootSource rootSource;
  private final Runnable signalListener;
  private final ProcessTable table = new ProcessTable();

  /** {@code signalListener} is called before a stop sends any signal. */
  public CombinedFreezer(
      CgroupFreezer cgroupFreezer,
      SignalFreezer.RootSource rootSource,
      ReadBuffer buffer,
      Runnable signalListener) {
    this.cgroupFreezer = cgroupFreezer;
    this.rootSource = rootSource;
    this.signalListener = signalListener;
    signalFreezer = new SignalFreezer(this::listEscapedRootPids, buffer);
  }

  @Override
  public void beginStop() throws IOException {
    cgroupFreezer.beginStop();
  }

  @Override
  public boolean pollStop() throws IOException {
    return cgroupFreezer.pollStop() && signalFreezer.pollStop();
  }

  @Override
  public boolean preventExecution() throws IOException {
    return cgroupFreezer.preventExecution() && signalFreezer.preventExecution();
  }

  @Override
  public boolean verifyStop() throws IOException {
    return cgroupFreezer.verifyStop() && signalFreezer.verifyStop();
  }

  @Override
  public boolean usesSignals(int pid) {
    return cgroupFreezer.usesSignals(pid);
  }

  @Override
  public void thaw() throws IOException {
    try {
      signalFreezer.thaw();
    } finally {
      cgroupFreezer.thaw();
    }
  }

  @Override
  public Closeable permitTracing(int pid) throws IOException {
    return (usesSignals(pid) ? signalFreezer : cgroupFreezer).permitTracing(pid);
  }

  @Override
  public void close() throws IOException {
    signalFreezer.close();
    cgroupFreezer.close();
  }

  /** Lists the processes outside the cgroup that have no ancestor outside it. */
  private List<Integer> listEscapedRootPids() throws IOException {
    List<Integer> pids = new ArrayList<>(rootSource.listRootPids());
    List<Integer> escapedPids = new ArrayList<>();
    for (int index = 0; index < pids.size(); index++) {
      int pid = pids.get(index);
      if (usesSignals(pid)) {
        signalListener.run();
        escapedPids.add(pid);
      } else {
        pids.addAll(table.listChildren(pid));
      }
    }
    return escapedPids;
  }
}
