package dev.freezeframe.worker.debug;

import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.protocol.ProcessStacks;
import dev.freezeframe.protocol.ThreadStack;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SignalCatcher;
import dev.freezeframe.worker.tracer.FatalSignal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes the stack of a crashing thread to its task's log, and then lets it crash. Thread-safe. */
public final class CrashReporter {
  /** A test that expects crashes can have thousands, and each stack takes a gdb. */
  private static final int MAX_REPORT_COUNT = 10;

  /** The report of a failure shows only the end of the log. */
  private static final int MAX_FRAME_COUNT = 32;

  private final Sandbox sandbox;
  private final Set<FatalSignal.Site> reportedSites = ConcurrentHashMap.newKeySet();
  private final AtomicInteger reportCount = new AtomicInteger();

  public CrashReporter(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  /** The stop for the stack defers {@code signal}, which is therefore passed here once more. */
  public void releaseSignal(FatalSignal signal) {
    if (!tryDeliverSignal(signal)) {
      Thread.ofPlatform().name("crash-report").daemon().start(() -> reportCrash(signal));
    }
  }

  private boolean tryDeliverSignal(FatalSignal signal) {
    boolean isDue =
        reportedSites.contains(signal.getSite()) || reportCount.get() >= MAX_REPORT_COUNT;
    if (isDue) {
      sandbox.getSignalCatcher().deliverSignal(signal);
    }
    return isDue;
  }

  /** A site counts only after its report, since another thread's signal would end the process. */
  private void reportCrash(FatalSignal signal) {
    SignalCatcher catcher = sandbox.getSignalCatcher();
    // A process can have only one tracer, so backtraces take this lock too.
    synchronized (sandbox) {
      if (!tryDeliverSignal(signal) && catcher.isCaught(signal)) {
        if (catcher.tryLogWhileStopped(() -> describeCrash(signal))) {
          reportedSites.add(signal.getSite());
        }
        reportCount.incrementAndGet();
      }
    }
  }

  private String describeCrash(FatalSignal signal) {
    CaughtSignal caught = signal.describeSignal();
    List<String> lines = new ArrayList<>();
    lines.add(caught.getProgram() + " got " + caught.getName());
    try {
      ProcessStacks stacks =
          new StackCollector(sandbox, StackCollector.Detail.FULL).collectThread(signal.thread());
      for (ThreadStack thread : stacks.getThreadsList()) {
        thread.getRuntimeFramesList().stream().limit(MAX_FRAME_COUNT).forEach(lines::add);
        thread.getFramesList().stream().limit(MAX_FRAME_COUNT).forEach(lines::add);
      }
      if (!stacks.getError().isEmpty()) {
        lines.add("no stack: " + stacks.getError());
      }
    } catch (IOException e) {
      lines.add("no stack: " + e.getMessage());
    }
    return String.join("\n", lines);
  }
}
