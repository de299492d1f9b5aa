package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.WaitStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Finds out what a machine permits, and warms the JVM, by running trivial sandboxes. */
final class SandboxProbe {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration WARM_UP_TIMEOUT = Duration.ofMillis(500);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(2);

  /** Passes the threshold of the JIT compiler even for methods that run once per stop. */
  private static final int WARM_UP_CYCLE_COUNT = 300;

  private static final AtomicBoolean JVM_WARMED_UP = new AtomicBoolean();

  private final Path directory;
  private final ProcessTags tags;

  SandboxProbe(Path stateDirectory, ProcessTags tags) throws IOException {
    this.directory = Files.createDirectories(stateDirectory.resolve("probe"));
    this.tags = tags;
  }

  /** Throws an exception with the cause if {@code spawner} cannot run a command. */
  void checkSandbox(SetupSpawner spawner) throws IOException {
    runCommand(spawner, createSpecification("true", List.of()));
  }

  /** Throws an exception with the cause if {@code spawner} cannot mount a writable overlay. */
  void checkOverlay(SetupSpawner spawner) throws IOException {
    // The kernel leaves directories with mode 0 in an overlay's work directory.
    SandboxSpecification cleanup =
        createSpecification("chmod -R u+rwx . && rm -rf lower upper work", List.of());
    var overlay =
        new OverlayMount(
            List.of(Files.createDirectories(directory.resolve("lower"))),
            Files.createDirectories(directory.resolve("upper")),
            Files.createDirectories(directory.resolve("work")),
            MountPlanner.SANDBOX_ROOT);
    try {
      runCommand(spawner, createSpecification(": >file", List.of(overlay)));
    } finally {
      runCommand(spawner, cleanup);
    }
  }

  /** Stops and thaws a sandbox repeatedly, so that the first real pause runs compiled code. */
  void warmUp(SandboxLauncher launcher) throws IOException {
    if (JVM_WARMED_UP.getAndSet(true)) {
      return;
    }
    long deadlineNanos = System.nanoTime() + WARM_UP_TIMEOUT.toNanos();
    launcher.feedWatchdog(deadlineNanos);
    var exit = new CompletableFuture<Boolean>();
    Sandbox sandbox =
        launcher.launch(createSpecification("sleep 60; true", List.of()), _ -> exit.complete(true));
    while (sandbox.listProcesses().size() < 2 && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(START_POLL_INTERVAL.toNanos());
    }
    for (int cycle = 0; cycle < WARM_UP_CYCLE_COUNT && System.nanoTime() < deadlineNanos; cycle++) {
      var listener = new CompletingListener(new CompletableFuture<>());
      sandbox.thaw();
      sandbox.requestStop(listener);
      waitUntilDone(listener.stopped(), deadlineNanos);
    }
    sandbox.kill();
    waitUntilDone(exit, deadlineNanos);
    launcher.feedWatchdog(System.nanoTime());
  }

  private static void waitUntilDone(CompletableFuture<Boolean> future, long deadlineNanos) {
    future.completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS).join();
  }

  private void runCommand(SetupSpawner spawner, SandboxSpecification specification)
      throws IOException {
    try (var output = Descriptor.createMemoryFile("probe-output", "");
        var command =
            new CommandAttacher(spawner, tags, specification)
                .startCommand(
                    Optional.empty(),
                    specification.command(),
                    new StandardStreams(output, output, output))) {
      WaitStatus status = command.waitForExit(PROBE_TIMEOUT);
      if (!status.isSuccess()) {
        throw new IOException(
            "A trial command exited with code "
                + status.getExitCode()
                + ": "
                + new ReadBuffer().readText(output, 0).strip());
      }
    }
  }

  private SandboxSpecification createSpecification(String command, List<OverlayMount> overlays) {
    return new SandboxSpecification(
        command,
        Map.of("PATH", "/usr/bin:/bin"),
        directory,
        Path.of("/dev/null"),
        List.of(),
        overlays,
        overlays.stream().findFirst().map(OverlayMount::target));
  }

  private record CompletingListener(CompletableFuture<Boolean> stopped) implements StopListener {
    @Override
    public void onStopped() {
      stopped.complete(true);
    }

    @Override
    public void onStopDelayed(DelayReason reason) {}

    @Override
    public void onContinued() {}
  }
}
