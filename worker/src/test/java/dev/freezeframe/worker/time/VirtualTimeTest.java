package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.SandboxExit;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import dev.freezeframe.worker.sandbox.SystemCallHandler;
import dev.freezeframe.worker.sandbox.TestTask;
import dev.freezeframe.worker.time.TimeCorpus.Case;
import dev.freezeframe.worker.time.TimeCorpus.Expectation;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the {@link TimeCorpus} in real sandboxes. All cases run at once, and mostly sleep. With
 * {@code -Dfreezeframe.corpus=full}, every case runs in every {@link Mode}.
 */
@EnabledOnOs(architectures = "amd64")
class VirtualTimeTest {
  private static final Duration CASE_TIMEOUT = Duration.ofSeconds(6);

  /** Each case runs for this long in total before its last stop. */
  private static final Duration RUNNING_TIME = Duration.ofSeconds(2);

  /** With {@link #RUNNING_TIME}, this exceeds {@link #CASE_TIMEOUT}. */
  private static final Duration STOPPED_TIME = Duration.ofSeconds(5);

  /** Less than {@link #RUNNING_TIME}, by which a timeout that began anew would be late. */
  private static final Duration MAX_LATENESS = Duration.ofMillis(1700);

  private static TimeCorpus corpus;

  @AutoClose private LauncherFixture fixture;
  @AutoClose private ServerSocket outsideServer;

  enum Mode {
    PLAIN(LauncherKind.NAMESPACES_SIGNAL, 1),
    OBSERVED(LauncherKind.NAMESPACES_SIGNAL, 1),
    /** Each process is given to a debugger during the stop. */
    BACKTRACE(LauncherKind.NAMESPACES_SIGNAL, 1),
    REPEATED(LauncherKind.NAMESPACES_SIGNAL, 20),
    CGROUP(LauncherKind.SUBREAPER_CGROUP, 2);

    private final LauncherKind kind;
    private final int stopCount;

    Mode(LauncherKind kind, int stopCount) {
      this.kind = kind;
      this.stopCount = stopCount;
    }
  }

  @BeforeAll
  static void buildPrograms(@TempDir Path directory) throws Exception {
    corpus = new TimeCorpus(directory);
  }

  static List<List<Mode>> listModeGroups() {
    return TimeCorpus.IS_FULL
        ? List.of(Mode.values()).stream().map(List::of).toList()
        : List.of(List.of(Mode.PLAIN, Mode.OBSERVED, Mode.BACKTRACE));
  }

  /** The cases take turns among {@code modes}. */
  @ParameterizedTest
  @MethodSource("listModeGroups")
  void stopsAreHiddenOrDetected(List<Mode> modes, @TempDir Path directory) throws Exception {
    // CMake cannot work below the default name, which has a backslash.
    fixture = new LauncherFixture(directory, modes.getFirst().kind, "data");
    // Under SCHED_IDLE, a busy machine would expire the timeouts.
    fixture.setPolicy(SchedulingPolicy.NORMAL);
    outsideServer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    String namePattern = System.getProperty("freezeframe.cases", ".*");
    List<Executable> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Case current : TimeCorpus.listCases()) {
        if (!current.name().matches(namePattern)) {
          continue;
        }
        for (boolean endsWork : List.of(true, false)) {
          if (endsWork || current.expectation() == Expectation.TIMEOUT) {
            Mode mode = modes.get(results.size() % modes.size());
            Future<?> result = executor.submit(() -> checkCase(current, mode, endsWork));
            results.add(result::get);
            Thread.sleep(TimeCorpus.IS_FULL ? 100 : 10);
          }
        }
      }
    }
    assertAll(results);
  }

  private boolean checkCase(Case current, Mode mode, boolean endsWork) throws Exception {
    long launchNanos = System.nanoTime();
    TestTask task =
        fixture.launchTask(
            corpus.wrapCommand(current.command(), outsideServer.getLocalPort()),
            List.of(),
            List.of(),
            Optional.empty(),
            Optional.<SystemCallHandler>of(new AccessRecorder())
                .filter(_ -> mode == Mode.OBSERVED));
    waitUntil(() -> Files.exists(task.directory().resolve("started")) || task.exit().isDone());
    long startNanos = System.nanoTime();
    Duration stoppedTime = stopRepeatedly(task, mode);
    if (endsWork) {
      Files.write(task.directory().resolve("end"), new byte[0]);
    } else {
      waitUntil(() -> Files.exists(task.directory().resolve("end")) || task.exit().isDone());
    }
    long endNanos = System.nanoTime();
    SandboxExit exit = task.waitForExit();

    String reason =
        task.sandbox()
            .findDisturbance()
            .filter(Disturbance::affectsSuccess)
            .map(Disturbance::message)
            .orElse("");
    String description =
        "%s %s in %s, endsWork=%s: %s %s"
            .formatted(
                current.expectation(), current.name(), mode, endsWork, reason, task.readLog());
    if (current.expectation() == Expectation.DISTURBED) {
      assertThat(reason).as(description).contains(current.name());
      return true;
    }
    assertThat(reason).as(description).isEmpty();
    assertThat(exit).as(description).isEqualTo(new SandboxExit.Exited(endsWork ? 0 : 3));
    if (!endsWork) {
      // Each stop can leave a timer tick visible.
      assertThat(Duration.ofNanos(endNanos - launchNanos).minus(stoppedTime))
          .as(description)
          .isGreaterThan(CASE_TIMEOUT.minusMillis(10L * mode.stopCount));
      assertThat(Duration.ofNanos(endNanos - startNanos).minus(stoppedTime))
          .as(description)
          .isLessThan(CASE_TIMEOUT.plus(MAX_LATENESS));
    }
    return true;
  }

  /** Returns the time from the confirmations until the thaws. */
  private static Duration stopRepeatedly(TestTask task, Mode mode) throws Exception {
    long stoppedNanos = 0;
    for (int index = 0; index < mode.stopCount; index++) {
      Thread.sleep(RUNNING_TIME.dividedBy(mode.stopCount));
      task.tryStopSandbox();
      long stopNanos = System.nanoTime();
      if (mode == Mode.BACKTRACE) {
        task.sandbox().listProcesses().forEach(process -> passToDebugger(task, process));
      }
      Thread.sleep(STOPPED_TIME.dividedBy(mode.stopCount));
      stoppedNanos += System.nanoTime() - stopNanos;
      task.thawSandbox();
    }
    return Duration.ofNanos(stoppedNanos);
  }

  private static void passToDebugger(TestTask task, SandboxProcess process) {
    try {
      Closeable permission = task.sandbox().permitTracing(process.pid());
      permission.close();
    } catch (IOException _) {
      // The process has a tracer, is blocked in the kernel or has exited.
    }
  }
}
