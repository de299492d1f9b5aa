package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A launched sandbox with blocking helpers. */
public record TestTask(Sandbox sandbox, Path directory, CompletableFuture<SandboxExit> exit) {
  private static final Duration OBSERVATION_TIME = Duration.ofMillis(20);

  public SandboxExit waitForExit() throws Exception {
    return exit.get(LauncherFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  public String waitForOutput() throws Exception {
    SandboxExit actualExit = waitForExit();
    String output = readLog();
    assertThat(actualExit).as(output).isEqualTo(new SandboxExit.Exited(0));
    return output;
  }

  /** The file exists only once the command has written something. */
  public String readLog() throws IOException {
    Path file = directory.resolve("log");
    return Files.exists(file) ? Files.readString(file) : "";
  }

  public void stopSandbox() throws InterruptedException {
    stopSandbox(new RecordingListener());
  }

  public void stopSandbox(RecordingListener listener) throws InterruptedException {
    sandbox.requestStop(listener);
    assertThat(listener.takeEvent())
        .as(() -> sandbox.listProcesses().toString())
        .isEqualTo("stopped");
  }

  /** Makes all later stops use SIGSTOP, as they do if the worker may not trace the task. */
  void forbidTracing() throws IOException {
    var _ = sandbox.permitDebuggers(_ -> true);
  }

  /** Returns once the stop is confirmed or the sandbox has exited. */
  public void tryStopSandbox() {
    var listener = new RecordingListener();
    sandbox.requestStop(listener);
    LauncherFixture.waitUntil(() -> !listener.events.isEmpty() || exit.isDone());
  }

  /** Returns once the thaw has taken effect or the sandbox has exited. */
  public void thawSandbox() {
    var thawed = new CompletableFuture<Boolean>();
    sandbox.thaw();
    sandbox.awaitThaw(() -> thawed.complete(true));
    LauncherFixture.waitUntil(() -> thawed.isDone() || exit.isDone());
  }

  public void waitUntilFileExists(String name) {
    LauncherFixture.waitUntil(() -> Files.exists(directory.resolve(name)));
  }

  public long getHeartbeatCount() {
    return directory.resolve("heartbeat").toFile().length();
  }

  public void waitForHeartbeat() {
    long initialCount = getHeartbeatCount();
    LauncherFixture.waitUntil(() -> getHeartbeatCount() > initialCount);
  }

  void assertNoHeartbeat() throws InterruptedException {
    long initialCount = getHeartbeatCount();
    Thread.sleep(OBSERVATION_TIME);
    assertThat(getHeartbeatCount()).isEqualTo(initialCount);
  }

  List<Integer> listPids() {
    return sandbox.listProcesses().stream().map(SandboxProcess::pid).toList();
  }
}
