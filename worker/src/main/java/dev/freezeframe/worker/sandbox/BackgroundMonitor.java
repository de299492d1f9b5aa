package dev.freezeframe.worker.sandbox;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a sandbox ends whose shell has exited and left processes behind. It waits for those
 * that have the log open, as Ninja waits for the writers of its pipe, and then for a limited time
 * for those that may still change an output. It runs on its own thread, so that it delays no stop.
 */
final class BackgroundMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundMonitor.class);

  /** Bounds each wait that could otherwise last forever. Stopped time does not count. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  /** The CPU time that idle servers may use for their timers in one grace period. */
  private static final Duration MAX_IDLE_CPU_TIME = GRACE_PERIOD.dividedBy(50);

  /**
   * How long a job that has redirected both streams may take to end or to become an idle daemon.
   */
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(30);

  /** The time for a thread to act on an expired timeout. */
  private static final Duration WAKEUP_MARGIN = Duration.ofMillis(500);

  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(100);

  /** The delay as a fraction of the time since the shell's exit, which bounds the added latency. */
  private static final int AGE_TO_DELAY_RATIO = 8;

  private interface Condition {
    boolean isMet() throws IOException;
  }

  private final LinuxSandbox sandbox;
  private final OutputFiles files;
  private final SandboxExit.Exited shellExit;
  private final ProcessTable table = new ProcessTable();
  private final Thread thread =
      Thread.ofVirtual().name("sandbox-background").unstarted(this::runUntilClosed);
  private Duration executionTime = Duration.ZERO;

  BackgroundMonitor(LinuxSandbox sandbox, OutputFiles files, SandboxExit.Exited shellExit) {
    this.sandbox = sandbox;
    this.files = files;
    this.shellExit = shellExit;
  }

  void start() {
    thread.start();
  }

  void close() {
    thread.interrupt();
  }

  private void runUntilClosed() {
    try {
      while (true) {
        try {
          endSandbox();
        } catch (IOException | UncheckedIOException e) {
          // Fails with the interrupt if the error is due to the end of the sandbox.
          Thread.sleep(GRACE_PERIOD);
          LOGGER.warn("Cannot inspect the background processes of a task; trying again", e);
        }
      }
    } catch (InterruptedException _) {
      // The sandbox has ended.
    }
  }

  /** Never returns normally, because the end of the sandbox interrupts this thread. */
  private void endSandbox() throws IOException, InterruptedException {
    boolean succeeded = shellExit.exitCode() == 0;
    boolean waitsForJobs = succeeded && files.specification().waitsForJobs();
    SandboxExit cleanExit = shellExit;
    // After a failure, nothing that these processes do can change the result.
    if (!waitUntil(this::isLogClosed, executionTime.plus(GRACE_PERIOD)) && waitsForJobs) {
      cleanExit = waitForLogWriters();
    }
    Duration deadline = executionTime.plus(succeeded ? GRACE_PERIOD : Duration.ZERO);
    if (waitsForJobs && cleanExit.equals(shellExit) && files.hasPrivateResults()) {
      cleanExit = waitForRemainingJobs();
    } else if (waitsForJobs && files.hasBuildOutputs()) {
      cleanExit = waitForBuildJobs();
    }
    while (true) {
      boolean closed = waitUntil(() -> files.findSavedFileWriter(listPids()).isEmpty(), deadline);
      // A running process could open an output between the last inspection and the kill.
      StopListener stop = stopProcesses();
      Optional<SandboxExit> exit = Optional.empty();
      try {
        if (!closed || files.findSavedFileWriter(listPids()).isEmpty()) {
          exit = Optional.of(succeeded ? findIncompleteOutput().orElse(cleanExit) : shellExit);
        }
      } finally {
        sandbox.getStops().finishInspection(stop, exit);
      }
      waitOnePoll();
    }
  }

  /**
   * A job can open an output later, so its descriptors do not show that it has finished. Only
   * {@link BlockedServers} and idle daemons may be killed without failing the task, the latter only
   * after the timeouts of at most {@link #JOB_TIMEOUT} that were pending when they became idle have
   * expired.
   */
  private SandboxExit waitForRemainingJobs() throws IOException, InterruptedException {
    if (sandbox.listRootPids().isEmpty()) {
      return shellExit;
    }
    Duration deadline = executionTime.plus(JOB_TIMEOUT);
    Set<FileStatus> initialStatuses = files.readOutputStatuses();
    ProcessUsage previousUsage = ProcessUsage.readUsage(listPids());
    boolean hasAwaitedTimeouts = false;
    Duration period = GRACE_PERIOD;
    while (true) {
      if (waitUntil(
          () -> sandbox.listRootPids().isEmpty() || areServersBlocked(),
          executionTime.plus(period))) {
        logRemainingProcesses();
        break;
      }
      String processes = describeProcesses(listPids());
      ProcessUsage usage = ProcessUsage.readUsage(listPids());
      List<Integer> rootPids = sandbox.listRootPids();
      // A job that exits during the inspection can leave a child that is not among the roots.
      boolean areIdleServers =
          usage.isIdleSince(
                  previousUsage,
                  MAX_IDLE_CPU_TIME.multipliedBy(
                      Math.ceilDiv(period.toNanos(), GRACE_PERIOD.toNanos())))
              && BackgroundJobs.listUnfinishedJobs(rootPids, files).isEmpty()
              && rootPids.equals(sandbox.listRootPids());
      Optional<SandboxExit> openOutput = findIncompleteOutput();
      boolean hasChangedOutput = !files.readOutputStatuses().equals(initialStatuses);
      if (sandbox.listRootPids().isEmpty()) {
        break;
      }
      if (openOutput.isPresent()) {
        return openOutput.get();
      }
      if (hasChangedOutput) {
        return new SandboxExit.OutputIncomplete(
            "an output changed after the command had exited, and the background processes "
                + processes
                + " still run; the command must wait for them or end them");
      }
      Optional<Duration> timeout =
          areIdleServers && !hasAwaitedTimeouts
              ? BackgroundJobs.findLongestTimeout(listPids(), JOB_TIMEOUT)
              : Optional.empty();
      period = timeout.map(WAKEUP_MARGIN::plus).orElse(GRACE_PERIOD);
      if (timeout.isPresent()) {
        hasAwaitedTimeouts = true;
        // A server that is busy at the next inspection gets a further grace period.
        deadline = deadline.plus(period).plus(GRACE_PERIOD);
      } else if (areIdleServers) {
        logRemainingProcesses();
        break;
      }
      if (executionTime.compareTo(deadline) >= 0) {
        return describeJobTimeout(processes);
      }
      previousUsage = usage;
    }
    return shellExit;
  }

  /**
   * Waits for the jobs of a Ninja edge, and then for its daemons. The exception is sccache, of
   * which every compile starts one for itself, and which has written its outputs when it replies.
   */
  private SandboxExit waitForBuildJobs() throws IOException, InterruptedException {
    if (!waitUntil(
        () -> areJobsFinished() || areServersBlocked(), executionTime.plus(JOB_TIMEOUT))) {
      return describeJobTimeout(describeProcesses(listPids()));
    }
    if (sandbox.listRootPids().stream().anyMatch(this::mayWriteAfterTimeout)) {
      return waitForRemainingJobs();
    }
    logRemainingProcesses();
    return shellExit;
  }

  /** A UDP client gets one grace period to receive its reply. */
  private boolean areServersBlocked() {
    return BlockedServers.areAllBlocked(
        this::listPids, /* acceptsUdp= */ executionTime.compareTo(GRACE_PERIOD) >= 0);
  }

  private void logRemainingProcesses() {
    List<Integer> pids = listPids();
    if (!pids.isEmpty()) {
      files.log().appendNotice("ending the background processes " + describeProcesses(pids));
    }
  }

  private boolean mayWriteAfterTimeout(int pid) {
    return files.isDaemon(pid) && !table.readText(pid, "comm").strip().equals("sccache");
  }

  /** A job that exits during the inspection can leave a child that is not among the roots. */
  private boolean areJobsFinished() throws IOException {
    List<Integer> rootPids = sandbox.listRootPids();
    return rootPids.isEmpty()
        || (BackgroundJobs.listUnfinishedJobs(rootPids, files).isEmpty()
            && rootPids.equals(sandbox.listRootPids()));
  }

  private static SandboxExit describeJobTimeout(String processes) {
    return new SandboxExit.OutputIncomplete(
        ("the results may be incomplete, because the background processes %s still run %d s"
                + " after the command has exited; wait for them, or end each of them by adding"
                + " \"trap 'kill $!' EXIT;\" after its \"&\"")
            .formatted(processes, JOB_TIMEOUT.toSeconds()));
  }

  /** Something other than the task may have the log open too. */
  private boolean isLogClosed() throws IOException {
    return !files.log().hasWriter() || sandbox.listRootPids().isEmpty();
  }

  /** Returns how the sandbox ends unless a saved file is still open. */
  private SandboxExit waitForLogWriters() throws IOException, InterruptedException {
    files
        .log()
        .appendNotice(
            "the command has exited; waiting until its background processes close standard output and"
                + " standard error: "
                + describeProcesses(listPids()));
    ProcessUsage previousUsage = ProcessUsage.readUsage(listPids());
    while (!waitUntil(this::isLogClosed, executionTime.plus(GRACE_PERIOD))) {
      ProcessUsage usage = ProcessUsage.readUsage(listPids());
      // Ninja waits for a server too.
      if (!files.savesUndeclaredFiles()
          && usage.isIdleSince(previousUsage, MAX_IDLE_CPU_TIME)
          && areAllLogWritersServers()) {
        files.log().appendNotice("ending the background processes, which are idle servers");
        return new SandboxExit.ServersKilled(describeProcesses(listPids()));
      }
      previousUsage = usage;
    }
    return shellExit;
  }

  /** Returns whether each background job that has the log open also listens on a socket. */
  private boolean areAllLogWritersServers() throws IOException {
    Set<Path> listeningSockets = OpenFile.listListeningSockets();
    boolean serverFound = false;
    for (int rootPid : sandbox.listRootPids()) {
      boolean writesLog = false;
      boolean listens = false;
      for (int pid : table.listTrees(List.of(rootPid))) {
        writesLog |= files.isLogWriter(pid);
        listens |=
            OpenFile.listFiles(pid).stream()
                .map(OpenFile::path)
                .anyMatch(listeningSockets::contains);
      }
      if (writesLog && !listens) {
        return false;
      }
      serverFound |= writesLog;
    }
    return serverFound;
  }

  private Optional<SandboxExit> findIncompleteOutput() throws IOException {
    return files
        .findSavedFileWriter(listPids())
        .map(
            writer ->
                new SandboxExit.OutputIncomplete(
                    ("the background process %s still has the output %s open for writing; the command"
                            + " must wait for that process or end it")
                        .formatted(describeProcesses(List.of(writer.pid())), writer.file())));
  }

  /** Returns the listener that identifies the stop. */
  private StopListener stopProcesses() throws InterruptedException {
    var stopped = new CountDownLatch(1);
    var listener =
        new StopListener() {
          @Override
          public void onStopped() {
            stopped.countDown();
          }

          @Override
          public void onStopDelayed(DelayReason reason) {}

          @Override
          public void onContinued() {}
        };
    do {
      sandbox.getStops().stopForInspection(listener);
    } while (!stopped.await(MAX_POLL_DELAY.toNanos(), TimeUnit.NANOSECONDS));
    return listener;
  }

  /** Returns false if {@link #executionTime} reaches {@code deadline} first. */
  private boolean waitUntil(Condition condition, Duration deadline)
      throws IOException, InterruptedException {
    while (!condition.isMet()) {
      if (executionTime.compareTo(deadline) >= 0) {
        return false;
      }
      waitOnePoll();
    }
    return true;
  }

  private void waitOnePoll() throws InterruptedException {
    long delayNanos =
        Math.clamp(
            executionTime.toNanos() / AGE_TO_DELAY_RATIO,
            MIN_POLL_DELAY.toNanos(),
            MAX_POLL_DELAY.toNanos());
    TimeUnit.NANOSECONDS.sleep(delayNanos);
    executionTime = executionTime.plusNanos(delayNanos);
    while (sandbox.getStops().needsThaw()) {
      Thread.sleep(MAX_POLL_DELAY);
    }
  }

  private List<Integer> listPids() {
    return sandbox.listPids(table);
  }

  private String describeProcesses(List<Integer> pids) {
    return pids.stream()
        .map(
            pid ->
                "\"%.200s\"".formatted(SetupSpawner.removeWaitPrefix(table.readCommandLine(pid))))
        .collect(Collectors.joining(", "));
  }
}
