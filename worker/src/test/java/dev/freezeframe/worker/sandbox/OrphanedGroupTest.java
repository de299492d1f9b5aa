package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static dev.freezeframe.worker.sandbox.LauncherFixture.sendSignal;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The exit of a worker or of a task's shell can orphan a stopped process group, to which the kernel
 * then sends SIGHUP and SIGCONT.
 */
class OrphanedGroupTest {
  private static final String LOOP = "trap '' HUP; " + HEARTBEAT_LOOP;
  private static final String TIMEOUT_COMMAND = "timeout 600 sh -c \"" + LOOP + "\"";

  /** No process outside the new session can keep the group of timeout from being orphaned. */
  private static final String NEW_SESSION_COMMAND =
      "exec setsid sh -c '\"$@\"; true' sh " + TIMEOUT_COMMAND;

  private static final Duration OBSERVATION_TIME = Duration.ofMillis(300);

  /** Stops one task per argument after the second, and prints the directory of each. */
  static final class WorkerMain {
    public static void main(String[] arguments) throws Exception {
      try (var fixture =
          new LauncherFixture(Path.of(arguments[0]), LauncherKind.valueOf(arguments[1]))) {
        // A starved task would hide that it has been continued.
        fixture.policy = SchedulingPolicy.NORMAL;
        for (String command : List.of(arguments).subList(2, arguments.length)) {
          TestTask task = fixture.launchTask(command);
          task.waitForHeartbeat();
          task.stopSandbox();
          System.out.println(task.directory());
        }
        System.in.readAllBytes();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NAMESPACES_SIGNAL", "SUBREAPER_SIGNAL"})
  void stoppedTasksDoNotExecuteAfterWorkerIsKilled(LauncherKind kind, @TempDir Path directory)
      throws Exception {
    // Skips the test if the machine lacks a feature.
    new LauncherFixture(directory, kind).close();
    List<String> commands = listCommands();
    Process worker = startWorker(directory, kind, commands);
    List<Descriptor> livenessPipes = new ArrayList<>();
    try {
      List<String> directories = worker.inputReader(UTF_8).lines().limit(commands.size()).toList();
      assertThat(directories).hasSameSizeAs(commands);
      Map<String, Long> expectedCounts = readHeartbeatCounts(commands, directories);
      List<Integer> pids = new ProcessTable().listTrees(List.of((int) worker.pid()));
      int watchdogPid = WatchdogTest.findWatchdogPid(worker.toHandle());
      try {
        // Neither the watchdog nor a PID 1 reacts to the death, as if they were waiting for a CPU.
        sendSignal("STOP", -watchdogPid);
        openLivenessPipes(worker, livenessPipes);
        worker.destroyForcibly().waitFor();
        Thread.sleep(OBSERVATION_TIME);
      } finally {
        sendSignal("CONT", -watchdogPid);
      }
      waitUntil(() -> pids.stream().noneMatch(OrphanedGroupTest::hasAddressSpace));

      assertThat(readHeartbeatCounts(commands, directories)).isEqualTo(expectedCounts);
    } finally {
      worker.destroyForcibly().waitFor();
      livenessPipes.forEach(Descriptor::close);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NAMESPACES_SIGNAL", "SUBREAPER_SIGNAL"})
  void stoppedTaskDoesNotExecuteWhileItIsKilled(LauncherKind kind, @TempDir Path directory)
      throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      fixture.policy = SchedulingPolicy.NORMAL;
      for (int trial = 0; trial < 20; trial++) {
        TestTask task = fixture.launchTask(NEW_SESSION_COMMAND);
        task.waitForHeartbeat();
        task.stopSandbox();
        long expectedCount = task.getHeartbeatCount();

        task.sandbox().kill();

        assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
        assertThat(task.getHeartbeatCount()).isEqualTo(expectedCount);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void parentThreadExitsWithItsSandbox(LauncherKind kind, @TempDir Path directory)
      throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      Set<Thread> initialThreads = listParentThreads();
      TestTask task = fixture.launchTask(HEARTBEAT_LOOP);
      task.waitForHeartbeat();
      assertThat(initialThreads.containsAll(listParentThreads())).isFalse();

      task.sandbox().kill();

      waitUntil(() -> initialThreads.containsAll(listParentThreads()));
    }
  }

  private static Set<Thread> listParentThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("sandbox-parent"))
        .collect(Collectors.toSet());
  }

  /** The commands differ in their process groups: {@code timeout} creates one for itself. */
  private static List<String> listCommands() {
    return List.of(
        LOOP,
        "(" + LOOP + ") & wait",
        "(while kill -0 $$; do sleep 0.01; done; " + LOOP + ") &",
        "( (" + LOOP + ") & ); sleep 600",
        "exec " + TIMEOUT_COMMAND,
        "setsid sh -c \"" + LOOP + "\" & wait",
        TIMEOUT_COMMAND + "; true",
        "(" + TIMEOUT_COMMAND + " &); sleep 600",
        NEW_SESSION_COMMAND);
  }

  private static Process startWorker(Path directory, LauncherKind kind, List<String> commands)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of(directory.toString(), kind.name()));
    arguments.addAll(commands);
    return LauncherFixture.createJvmBuilder(
            List.of("setsid"), WorkerMain.class, arguments.toArray(String[]::new))
        .redirectError(directory.resolve("worker.log").toFile())
        .start();
  }

  /** Adds a write end of the pipe that each PID 1 reads to {@code pipes}. */
  private static void openLivenessPipes(Process worker, List<Descriptor> pipes) throws IOException {
    var table = new ProcessTable();
    for (int pid : table.listChildren((int) worker.pid())) {
      if (table.readCommandLine(pid).endsWith("/cat")) {
        pipes.add(Descriptor.openFile(Path.of("/proc/" + pid + "/fd/0"), Descriptor.Access.WRITE));
      }
    }
  }

  /** The state would not do: a PID 1 sleeps in its exit until the task's shell has been reaped. */
  private static boolean hasAddressSpace(int pid) {
    return !new ProcessTable().readCommandLine(pid).isEmpty();
  }

  private static Map<String, Long> readHeartbeatCounts(
      List<String> commands, List<String> directories) {
    Map<String, Long> counts = new HashMap<>();
    for (int index = 0; index < commands.size(); index++) {
      counts.put(commands.get(index), new File(directories.get(index), "heartbeat").length());
    }
    return counts;
  }
}
