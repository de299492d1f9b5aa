package dev.freezeframe.faults.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.ProcessLifetime;
import dev.freezeframe.faults.history.EventLog;
import dev.freezeframe.faults.history.Interval;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Records from procfs when the commands of tasks start, and when their processes are reaped. A task
 * cannot record either itself. A late scan only widens the recorded interval.
 */
public final class ProcessMonitor implements AutoCloseable {
  private static final long SCAN_INTERVAL_MS = 50;
  private static final Path PROCFS = Path.of("/proc");

  private record Owner(String run, Attempt attempt) {}

  private static final class WatchedProcess {
    long earliestStartMs;
    boolean hasStarted;
    Optional<Owner> owner = Optional.empty();

    WatchedProcess(long earliestStartMs) {
      this.earliestStartMs = earliestStartMs;
    }
  }

  private final EventLog log;
  private final Map<String, WatchedProcess> processesByPid = new HashMap<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> scans;
  private long previousScanMs;

  public ProcessMonitor(EventLog log) {
    this.log = log;
    scans =
        executor.scheduleWithFixedDelay(
            this::scanProcesses, 0, SCAN_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void scanProcesses() {
    long scanMs = ClockAnchor.readMonotonicMs();
    Set<String> pids = listPids();
    for (String pid : Set.copyOf(processesByPid.keySet())) {
      if (!pids.contains(pid)) {
        recordEnd(pid, ClockAnchor.readMonotonicMs());
      }
    }
    for (String pid : pids) {
      WatchedProcess process =
          processesByPid.computeIfAbsent(pid, _ -> new WatchedProcess(previousScanMs));
      // Until its first exec, a task's process has the environment of its worker.
      process.owner = process.owner.or(() -> findOwner(pid));
      if (process.owner.isPresent() && !process.hasStarted) {
        process.hasStarted = !readText(pid, "comm").equals("sh\n");
        if (!process.hasStarted && isWaitingForStart(pid)) {
          process.earliestStartMs = scanMs;
        }
      }
    }
    previousScanMs = scanMs;
  }

  private void recordEnd(String pid, long endMs) {
    WatchedProcess process = processesByPid.remove(pid);
    if (process != null && process.owner.isPresent()) {
      Owner owner = process.owner.get();
      log.appendEvent(
          new ProcessLifetime(
              owner.run(), owner.attempt(), new Interval(process.earliestStartMs, endMs)));
    }
  }

  private static Set<String> listPids() {
    try (Stream<Path> paths = Files.list(PROCFS)) {
      return paths
          .map(path -> String.valueOf(path.getFileName()))
          .filter(name -> Character.isDigit(name.charAt(0)))
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The PID 1 of a sandbox is {@code cat}, which starts before the command. */
  private static Optional<Owner> findOwner(String pid) {
    Map<String, String> variables = new HashMap<>();
    for (String entry : readText(pid, "environ").split("\0", -1)) {
      String[] parts = entry.split("=", 2);
      variables.put(parts[0], parts[parts.length - 1]);
    }
    String run = variables.get("FREEZEFRAME_RUN");
    String task = variables.get("FREEZEFRAME_TASK");
    String number = variables.get("FREEZEFRAME_ATTEMPT");
    return run == null || task == null || number == null || readText(pid, "comm").equals("cat\n")
        ? Optional.empty()
        : Optional.of(new Owner(run, Attempt.fromTaskId(task, Integer.parseInt(number))));
  }

  /** A shell that reads any pipe but the start pipe has a child, and had it before the read. */
  private static boolean isWaitingForStart(String pid) {
    return readText(pid, "wchan").endsWith("pipe_read")
        && readText(pid, "task/" + pid + "/children").isEmpty()
        && readText(pid, "wchan").endsWith("pipe_read");
  }

  /** Returns an empty text if the process is gone. */
  private static String readText(String pid, String fileName) {
    try {
      return Files.readString(PROCFS.resolve(pid, fileName), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  /** Records the processes that still exist as having no end. */
  @Override
  public void close() {
    boolean hasFailed = scans.isDone();
    executor.close();
    if (hasFailed) {
      throw new IllegalStateException("cannot scan the processes", scans.exceptionNow());
    }
    Set.copyOf(processesByPid.keySet()).forEach(pid -> recordEnd(pid, Long.MAX_VALUE));
  }
}
