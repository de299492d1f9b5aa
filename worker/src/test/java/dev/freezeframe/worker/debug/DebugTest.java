package dev.freezeframe.worker.debug;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.ExecFrame;
import dev.freezeframe.protocol.ExecRequest;
import dev.freezeframe.protocol.ProcessStacks;
import dev.freezeframe.protocol.TerminalSettings;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.RecordingListener;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Backtraces and exec sessions work in every kind of sandbox and leave a frozen task frozen. */
@ParameterizedClass
@EnumSource(LauncherKind.class)
class DebugTest {
  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;

  private record SessionResult(int exitCode, String output, String error) {}

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
  }

  @Test
  void collectsEveryThreadsStackWithoutTheTaskAdvancing() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/gdb")), "gdb is not installed");
    Path yamaScope = Path.of("/proc/sys/kernel/yama/ptrace_scope");
    assumeTrue(
        kind.namespaces || !Files.exists(yamaScope) || Files.readAllLines(yamaScope).contains("0"),
        "Yama forbids tracing");
    TestTask task =
        fixture.launchTask(
            """
        python3 -c 'import threading
        def write_heartbeats():
          while True: open("heartbeat", "ab", 0).write(b".")
        for _ in range(2): threading.Thread(target=write_heartbeats).start()
        open("started", "w")'; true
        """);
    LauncherFixture.waitUntil(() -> Files.exists(task.directory().resolve("started")));
    assertThatThrownBy(new StackCollector(task.sandbox())::collectStacks)
        .hasMessageContaining("not frozen");
    var listener = new RecordingListener();
    task.stopSandbox(listener);
    long heartbeatCount = task.getHeartbeatCount();

    AttemptStacks stacks = new StackCollector(task.sandbox()).collectStacks();

    assertThat(stacks.getProcessesList())
        .as(stacks.toString())
        .extracting(ProcessStacks::getThreadsCount)
        .containsExactly(1, 3);
    assertThat(stacks.getProcesses(0).getThreads(0).getFramesList())
        .anyMatch(frame -> frame.contains("wait"));
    assertThat(stacks.getProcesses(1).getThreadsList())
        .allMatch(thread -> thread.getName().equals("python3") && thread.getFramesCount() > 1);
    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
    assertThat(listener.events).isEmpty();
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void runsCommandAndItsOrphansBesideFrozenTask() throws Exception {
    TestTask task = fixture.launchTask("pwd >directory; " + HEARTBEAT_LOOP);
    task.waitForHeartbeat();
    var listener = new RecordingListener();
    task.stopSandbox(listener);
    long heartbeatCount = task.getHeartbeatCount();
    String script =
        "(sleep 600 &); sleep 0.3; pwd | cmp - directory; cat; echo \"$GREETING\" >&2; exit 3";

    assertThat(runSession(task, createRequest("sh", "-c", script), createInput("typed")))
        .isEqualTo(new SessionResult(3, "typed", "a b\n'c'\n"));
    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
    assertThat(listener.events).isEmpty();
  }

  @Test
  void runsShellOnTerminalAfterTaskHasExited() throws Exception {
    TestTask task = fixture.launchTask("echo evidence >file; exit 1");
    task.waitForExit();
    ExecRequest.Builder request =
        createRequest()
            .setTerminal(
                TerminalSettings.newBuilder().setType("vt100").setRowCount(24).setColumnCount(80));

    SessionResult result =
        runSession(
            task,
            request,
            ExecFrame.ofNumbers(ExecFrame.Type.RESIZE, 50, 132),
            createInput("cat file; echo $TERM; stty size </dev/tty; exit 7\n"));

    assertThat(result.output())
        .contains("evidence\r\nvt100\r\n50 132\r\n")
        .doesNotContain("job control");
    assertThat(result.exitCode()).isEqualTo(7);
  }

  @Test
  void killsCommandAfterInvalidFrame() throws Exception {
    TestTask task = fixture.launchTask("true");
    task.waitForExit();
    assertThat(
            runSession(
                    task, createRequest("sleep", "600"), ExecFrame.ofNumbers(ExecFrame.Type.EXIT))
                .exitCode())
        .isEqualTo(137);
  }

  private static ExecRequest.Builder createRequest(String... arguments) {
    return ExecRequest.newBuilder().addAllArguments(List.of(arguments));
  }

  private static ExecFrame createInput(String text) {
    return ExecFrame.ofBytes(ExecFrame.Type.INPUT, text.getBytes(UTF_8));
  }

  private static SessionResult runSession(
      TestTask task, ExecRequest.Builder request, ExecFrame... inputFrames) throws Exception {
    var input = new ByteArrayOutputStream();
    for (ExecFrame frame : inputFrames) {
      frame.writeTo(input);
    }
    var output = new ByteArrayOutputStream();
    try (var session =
        new ExecSession(request.build(), new ByteArrayInputStream(input.toByteArray()), output)) {
      int exitCode = session.runCommand(task.sandbox());
      return new SessionResult(
          exitCode,
          joinPayloads(output, ExecFrame.Type.OUTPUT),
          joinPayloads(output, ExecFrame.Type.ERROR));
    }
  }

  private static String joinPayloads(ByteArrayOutputStream frames, ExecFrame.Type type)
      throws IOException {
    var input = new ByteArrayInputStream(frames.toByteArray());
    var text = new StringBuilder();
    while (input.available() > 0) {
      ExecFrame.readFrom(input)
          .filter(frame -> frame.type() == type)
          .ifPresent(frame -> text.append(frame.payload().toStringUtf8()));
    }
    return text.toString();
  }
}
