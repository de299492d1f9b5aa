package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A real launcher in a temporary directory. Skips the test if the machine lacks a feature. */
public final class LauncherFixture implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A shell loop that appends to the file {@code heartbeat}. */
  public static final String HEARTBEAT_LOOP = "while :; do echo >>heartbeat; sleep 0.002; done";

  final Path dataDirectory;
  final SandboxLauncher launcher;
  private final Optional<Path> cgroup;
  SchedulingPolicy policy = SchedulingPolicy.IDLE;
  boolean waitsForJobs = true;
  TemporaryDirectories temporaryDirectories = TemporaryDirectories.IN_MEMORY;

  public LauncherFixture(Path directory, LauncherKind kind) throws IOException {
    this(directory, kind, "data, with: odd\\name" + "x".repeat(100));
  }

  public LauncherFixture(Path directory, LauncherKind kind, String dataDirectoryName)
      throws IOException {
    dataDirectory = Files.createDirectories(directory.resolve(dataDirectoryName));
    cgroup = kind.cgroup ? Optional.of(createCgroup()) : Optional.empty();
    launcher =
        LinuxSandboxLauncher.create(
            new LauncherOptions(
                dataDirectory,
                // No launch may fail because a hidden path has been deleted.
                () -> List.of(dataDirectory, directory.resolve("deleted-token")),
                cgroup,
                kind.namespaces ? SandboxMode.AUTO : SandboxMode.NONE));
    boolean supported = launcher.getCapabilities().namespaces() == kind.namespaces;
    if (!supported) {
      close();
    }
    assumeTrue(supported, "namespaces are not permitted");
    launcher.probeOverlays();
    feedWatchdog(Duration.ofHours(1));
  }

  public static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(2)).until(condition);
  }

  /** Runs {@code mainClass} in a new JVM, whose command line follows {@code commandPrefix}. */
  static ProcessBuilder createJvmBuilder(
      List<String> commandPrefix, Class<?> mainClass, String... arguments) {
    List<String> command = new ArrayList<>(commandPrefix);
    Collections.addAll(
        command,
        System.getProperty("java.home") + "/bin/java",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        System.getProperty("java.class.path"),
        mainClass.getName());
    Collections.addAll(command, arguments);
    return new ProcessBuilder(command);
  }

  static void sendSignal(String signal, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  static boolean isAlive(int pid) {
    return new ProcessTable().readStatus(pid).filter(status -> status.state() != 'Z').isPresent();
  }

  void feedWatchdog(Duration remainingTime) {
    launcher.feedWatchdog(System.nanoTime() + remainingTime.toNanos());
  }

  public void setPolicy(SchedulingPolicy taskPolicy) {
    policy = taskPolicy;
  }

  public boolean supportsOverlays() {
    return launcher.getCapabilities().overlays();
  }

  public Path createDirectory() throws IOException {
    return Files.createTempDirectory(dataDirectory, "task");
  }

  public TestTask launchTask(String command) throws IOException {
    return launchTask(command, List.of(), List.of(), Optional.empty());
  }

  TestTask launchTask(
      String command,
      List<ExposedDirectory> exposed,
      List<OverlayMount> overlays,
      Optional<Path> taskDirectory)
      throws IOException {
    return launchTask(command, exposed, overlays, taskDirectory, Optional.empty());
  }

  public TestTask launchTask(
      String command,
      List<ExposedDirectory> exposed,
      List<OverlayMount> overlays,
      Optional<Path> taskDirectory,
      Optional<SystemCallHandler> handler)
      throws IOException {
    Path directory = createDirectory();
    var exit = new CompletableFuture<SandboxExit>();
    var specification =
        new SandboxSpecification(
            command,
            Map.of("PATH", "/usr/bin:/bin", "GREETING", "a b\n'c'"),
            directory,
            directory.resolve("log"),
            exposed,
            overlays,
            taskDirectory,
            policy,
            List.of("output"),
            _ -> false,
            /* sendsMessages= */ false,
            waitsForJobs,
            temporaryDirectories,
            /* memoryLimitBytes= */ 0);
    Sandbox sandbox = launcher.createSandbox(specification, handler, exit::complete);
    sandbox.thaw();
    return new TestTask(sandbox, directory, exit);
  }

  static Path createCgroup() throws IOException {
    Optional<Path> cgroup = tryCreateCgroup();
    assumeTrue(cgroup.isPresent(), "no cgroup v2 directory is writable");
    return cgroup.get();
  }

  static Optional<Path> tryCreateCgroup() throws IOException {
    String ownPath = Files.readAllLines(Path.of("/proc/self/cgroup")).getLast().replace("0::", "");
    Optional<Path> parent =
        Stream.of("/sys/fs/cgroup", "/sys/fs/cgroup/unified")
            .map(mountPoint -> Path.of(mountPoint, ownPath))
            .filter(path -> Files.isWritable(path.resolve("cgroup.subtree_control")))
            .findFirst();
    return parent.isEmpty()
        ? parent
        : Optional.of(
            Files.createDirectory(parent.get().resolve("freezeframe-test-" + UUID.randomUUID())));
  }

  @Override
  public void close() throws IOException {
    launcher.close();
    if (cgroup.isPresent()) {
      Files.deleteIfExists(cgroup.get());
    }
  }
}
