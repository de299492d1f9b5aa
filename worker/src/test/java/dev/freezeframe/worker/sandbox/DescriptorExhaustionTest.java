package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.watchdog.Watchdog;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sandboxes and watchdogs that start while the worker has run out of file descriptors. */
class DescriptorExhaustionTest {
  /** Runs in a JVM of its own, whose descriptors it can use up. */
  static final class ExhaustionMain {
    public static void main(String[] arguments) throws Exception {
      try (var fixture =
          new LauncherFixture(Path.of(arguments[0]), LauncherKind.valueOf(arguments[1]))) {
        // Loading a class from a directory needs a descriptor, unlike loading it from an open jar.
        fixture
            .launchTask("true", List.of(), List.of(), Optional.of(Path.of("/missing")))
            .exit()
            .get();
        fixture.launchTask("true").exit().get();
        loadWorkerClasses();

        List<ProcessHandle> initialChildren = ProcessHandle.current().children().toList();
        int setupFailureCount = 0;
        for (int index = 0; index < 30 || setupFailureCount == 0; index++) {
          SandboxExit exit = waitForExit(fixture.launchTask("true"), index % 3);
          if (exit instanceof SandboxExit.SetupFailed(String message)) {
            assertThat(message).contains("Too many open files");
            setupFailureCount++;
          }
        }

        // This task spans a periodic check for stalls.
        TestTask sleeper = fixture.launchTask(": >started; sleep 0.5");
        sleeper.waitUntilFileExists("started");
        assertThat(waitForExit(sleeper, 0)).isEqualTo(new SandboxExit.Exited(0));

        assertThat(fixture.launchTask("true").exit().get()).isEqualTo(new SandboxExit.Exited(0));
        assertThat(ProcessHandle.current().children()).isSubsetOf(initialChildren);
      }
    }

    /** Includes the classes of rare paths, such as a slow stop during the warm-up. */
    private static void loadWorkerClasses() throws Exception {
      Path root =
          Path.of(Sandbox.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
          String name = root.relativize(file).toString().replace(".class", "").replace('/', '.');
          Sandbox.class.getClassLoader().loadClass(name);
        }
      }
    }

    private static SandboxExit waitForExit(TestTask task, int freeDescriptorCount)
        throws Exception {
      List<Descriptor> descriptors = openAllDescriptors();
      try {
        descriptors.subList(0, freeDescriptorCount).forEach(Descriptor::close);
        return task.exit().get(LauncherFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      } finally {
        descriptors.forEach(Descriptor::close);
      }
    }
  }

  /** Starts a watchdog. At the end of its input, it uses up its descriptors and prints a line. */
  static final class WatchdogMain {
    public static void main(String[] arguments) throws Exception {
      var tags = new ProcessTags(Path.of(arguments[0]));
      try (var _ =
          new Watchdog(
              ProcessSpawner.getInstance(), tags, new EventLoop("loop", /* favored= */ true))) {
        Class.forName(ErrnoException.class.getName());
        System.in.readAllBytes();
        System.out.println(openAllDescriptors().size());
        Thread.sleep(Duration.ofMinutes(5));
      }
    }
  }

  @Test
  void restartsWatchdogWithoutFreeDescriptors(@TempDir Path directory) throws Exception {
    Process worker =
        createJvmBuilder(WatchdogMain.class, directory.toString())
            .redirectError(Redirect.DISCARD)
            .start();
    try {
      // The first restart loads classes, which needs descriptors.
      killWatchdogAndWaitForRestart(worker);
      worker.getOutputStream().close();
      assertThat(worker.inputReader(UTF_8).lines().filter(line -> line.matches("\\d+")).findFirst())
          .isPresent();

      killWatchdogAndWaitForRestart(worker);
    } finally {
      worker.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everySandboxReportsItsExitAndLeavesNoProcess(LauncherKind kind, @TempDir Path directory)
      throws Exception {
    // Skips the test if the machine lacks a feature.
    new LauncherFixture(directory, kind).close();
    Path outputFile = directory.resolve("output");

    Process process =
        createJvmBuilder(ExhaustionMain.class, directory.toString(), kind.name())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    process.waitFor(3, TimeUnit.MINUTES);

    assertThat(process.destroyForcibly().waitFor()).as(Files.readString(outputFile)).isZero();
  }

  private static ProcessBuilder createJvmBuilder(Class<?> mainClass, String... arguments) {
    return LauncherFixture.createJvmBuilder(
        List.of("prlimit", "--nofile=256"), mainClass, arguments);
  }

  private static void killWatchdogAndWaitForRestart(Process worker) {
    int killedPid = WatchdogTest.findWatchdogPid(worker.toHandle());
    Signal.KILL.sendToPid(killedPid);
    LauncherFixture.waitUntil(() -> !LauncherFixture.isAlive(killedPid));
    assertThat(WatchdogTest.findWatchdogPid(worker.toHandle())).isNotEqualTo(killedPid);
  }

  private static List<Descriptor> openAllDescriptors() {
    List<Descriptor> descriptors = new ArrayList<>();
    try {
      while (true) {
        descriptors.add(Descriptor.openNullDevice());
      }
    } catch (ErrnoException _) {
      return descriptors;
    }
  }
}
