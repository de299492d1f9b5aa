package dev.freezeframe.worker.debug;

import static dev.freezeframe.worker.sandbox.LauncherFixture.HEARTBEAT_LOOP;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.HashCode;
import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.ExecFrame;
import dev.freezeframe.protocol.ExecRequest;
import dev.freezeframe.protocol.ProcessStacks;
import dev.freezeframe.protocol.TerminalSettings;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.sandbox.AttachedCommand;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.RecordingListener;
import dev.freezeframe.worker.sandbox.StandardStreams;
import dev.freezeframe.worker.sandbox.TestPrograms;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backtraces and exec sessions work in every kind of sandbox and leave a frozen task frozen. */
@ParameterizedClass
@EnumSource(LauncherKind.class)
class DebugTest {
  /** Starts no child, so that the task is one process. */
  private static final String BUSY_LOOP = "while :; do echo >>heartbeat; done";

  private static final int PAUSE_CALL = 34;

  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;

  private record SessionResult(int exitCode, String output, String error) {}

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
  }

  @ParameterizedTest
  @EnumSource(StackCollector.Detail.class)
  void collectsEveryThreadsStackWithoutTheTaskAdvancing(StackCollector.Detail detail)
      throws Exception {
    assumeDebuggerCanAttach();
    TestTask task =
        fixture.launchTask(
            """
        python3 -c 'import threading
        def write_heartbeats():
          while True: open("heartbeat", "ab", 0).write(b".")
        for _ in range(2): threading.Thread(target=write_heartbeats).start()
        open("started", "w")'; true
        """);
    waitUntil(() -> Files.exists(task.directory().resolve("started")));
    // A starved shell can still be in vfork.
    waitUntil(() -> task.sandbox().listProcesses().getFirst().state() == 'S');
    assertThatThrownBy(
            new StackCollector(task.sandbox(), StackCollector.Detail.FULL)::collectStacks)
        .hasMessageContaining("not frozen");
    var listener = new RecordingListener();
    task.stopSandbox(listener);
    long heartbeatCount = task.getHeartbeatCount();

    AttemptStacks stacks = new StackCollector(task.sandbox(), detail).collectStacks();

    assertThat(stacks.getProcessesList())
        .as(stacks.toString())
        .extracting(ProcessStacks::getThreadsCount)
        .containsExactly(1, 3);
    assertThat(stacks.getProcesses(0).getThreads(0).getFramesList())
        .anyMatch(frame -> frame.contains("wait"));
    assertThat(stacks.getProcesses(1).getThreadsList())
        .allMatch(thread -> thread.getFramesCount() > 1)
        .allMatch(
            thread -> detail != StackCollector.Detail.FULL || thread.getName().equals("python3"));
    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
    assertThat(listener.events).isEmpty();
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void fingerprintsAreEqualExactlyForTheSameCalls(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("tool.c"),
        """
        #include <stdio.h>
        #include <unistd.h>
        void wait_forever(void) { fclose(fopen("started", "w")); pause(); }
        void call_normally(void) { wait_forever(); }
        void call_oddly(void) { wait_forever(); }
        int main(int count, char **words) { *words[1] == 'o' ? call_oddly() : call_normally(); }
        """);
    List<HashCode> fingerprints = new ArrayList<>();
    for (String mode : List.of("normal", "normal", "odd")) {
      TestTask task =
          fixture.launchTask(
              "cd %s; [ -e tool ] || cc -Wl,--build-id tool.c -o tool; exec ./tool %s"
                  .formatted(directory, mode));
      waitUntil(() -> Files.exists(directory.resolve("started")));
      int pid = task.sandbox().listProcesses().getFirst().pid();
      var table = new ProcessTable();
      waitUntil(() -> table.readText(pid, "syscall").startsWith(PAUSE_CALL + " "));
      Files.delete(directory.resolve("started"));
      task.stopSandbox();
      fingerprints.add(
          StackFingerprint.computeFingerprint(pid, table.readText(pid, "maps")).orElseThrow());
    }

    assertThat(fingerprints.get(0))
        .isEqualTo(fingerprints.get(1))
        .isNotEqualTo(fingerprints.get(2));
  }

  @Test
  void backtraceLeavesJobSuspendedThatTheTaskHasSuspended() throws Exception {
    assumeDebuggerCanAttach();
    TestTask task =
        fixture.launchTask(
            """
            exec bash -mc '(%s) & until [ -s heartbeat ]; do sleep 0.01; done; kill -TSTP $!
            sh -c "kill -STOP \\$\\$; echo >>heartbeat" & mkfifo gate; read <>gate'
            """
                .formatted(BUSY_LOOP));
    waitUntil(() -> countProcessesInState(task, 'T') == 2 && countProcessesInState(task, 'S') == 1);
    waitUntil(
        () ->
            Files.exists(task.directory().resolve("gate"))
                && task.sandbox().listProcesses().size() == 3);
    task.stopSandbox();
    long heartbeatCount = task.getHeartbeatCount();

    AttemptStacks stacks =
        new StackCollector(task.sandbox(), StackCollector.Detail.FULL).collectStacks();
    task.sandbox().thaw();

    assertThat(stacks.getProcessesList())
        .as(stacks.toString())
        .extracting(ProcessStacks::getThreadsCount)
        .containsExactly(1, 0, 1);
    assertThat(stacks.getProcesses(1).getError()).contains("job control");
    waitUntil(() -> countProcessesInState(task, 'T') == 2 && countProcessesInState(task, 'S') == 1);
    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
  }

  @Test
  void debuggerMayAttachOnlyOnceEveryThreadHasActedOnItsStop() throws Exception {
    TestTask task = fixture.launchTask(BUSY_LOOP);
    task.waitForHeartbeat();
    task.stopSandbox();
    int pid = task.sandbox().listProcesses().getFirst().pid();
    var table = new ProcessTable();

    for (int cycle = 0; cycle < 50; cycle++) {
      try (var _ = task.sandbox().permitTracing(pid)) {
        assertThat(table.readStatus(pid).orElseThrow().state()).isEqualTo('T');
      }
    }
  }

  @Test
  void debuggerMayAttachWhileAContinuedTaskIsBeingStoppedAgain() throws Exception {
    TestTask task =
        fixture.launchTask(
            "python3 -c 'import signal; open(\"started\", \"w\"); signal.pause()'; true");
    task.waitUntilFileExists("started");
    var table = new ProcessTable();
    int pid = task.sandbox().listProcesses().getLast().pid();
    waitUntil(() -> countProcessesInState(task, 'S') == 2);
    task.stopSandbox();

    for (int cycle = 0; cycle < 50; cycle++) {
      try (var _ = task.sandbox().permitTracing(pid)) {
        assertThat(table.readStatus(pid).orElseThrow().state()).isEqualTo('T');
        Signal.CONTINUE.sendToThread(pid, pid);
      }
    }
  }

  @Test
  void sessionClosesItsProgramAlthoughTheClientDoesNotRead() throws Exception {
    TestTask task = fixture.launchTask(BUSY_LOOP);
    task.waitForHeartbeat();
    var closed = new CompletableFuture<Boolean>();
    var program =
        new SessionProgram() {
          @Override
          public AttachedCommand startCommand(StandardStreams streams, String launchPrefix)
              throws IOException {
            return task.sandbox().attachCommand("echo output", streams);
          }

          @Override
          public void abortCommand(AttachedCommand command) {}

          @Override
          public void close() {
            closed.complete(true);
          }
        };
    var clientOutput =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            if (toString(UTF_8).contains("output")) {
              closed.completeOnTimeout(false, 1, TimeUnit.MINUTES).join();
            }
          }
        };

    try (var session =
        new ExecSession(
            ExecRequest.getDefaultInstance(), InputStream.nullInputStream(), clientOutput)) {
      session.runProgram(program);
    }

    assertThat(closed).isCompletedWithValue(true);
  }

  @Test
  void backtraceDoesNotPreventTheCompletionOfACall(@TempDir Path directory) throws Exception {
    assumeDebuggerCanAttach();
    Path program = TestPrograms.compileProgram(directory, "transfer_bytes");
    TestTask task = fixture.launchTask("exec " + program + " write");

    for (int gate = 1; gate <= 3; gate++) {
      long heartbeatCount = gate;
      waitUntil(() -> task.getHeartbeatCount() == heartbeatCount);
      task.stopSandbox();
      if (gate == 2) {
        assertThat(
                new StackCollector(task.sandbox(), StackCollector.Detail.FULL)
                    .collectStacks()
                    .getProcesses(0)
                    .toString())
            .contains("write");
      }
      task.sandbox().thaw();
      Files.createFile(task.directory().resolve("gate-" + gate));
    }

    assertThat(task.waitForOutput()).isEmpty();
    assertThat(
            task.sandbox()
                .findDisturbance()
                .filter(Disturbance::affectsSuccess)
                .map(Disturbance::message)
                .orElse(""))
        .doesNotContain("interrupts");
  }

  @Test
  void stopOutlastsATracerFromExec() throws Exception {
    assumeDebuggerCanAttach();
    TestTask task = fixture.launchTask("echo $$ >pid; " + BUSY_LOOP);
    task.waitForHeartbeat();
    CompletableFuture<SessionResult> session = attachTracer(task);
    waitUntil(() -> countProcessesInState(task, 't') == 1);
    var listener = new RecordingListener();
    long heartbeatCount = task.getHeartbeatCount();

    task.sandbox().requestStop(listener);
    waitUntil(() -> !listener.events.isEmpty() || !listener.delayReasons.isEmpty());
    assertThat(kind.cgroup || listener.events.isEmpty())
        .as("a tracer can undo a signal stop")
        .isTrue();
    detachTracer(task, session);

    assertThat(listener.takeEvent()).isEqualTo("stopped");
    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void thawContinuesProcessToWhichATracerHasAttachedDuringTheStop() throws Exception {
    assumeDebuggerCanAttach();
    TestTask task = fixture.launchTask("echo $$ >pid; " + BUSY_LOOP);
    task.waitForHeartbeat();
    task.stopSandbox();
    long heartbeatCount = task.getHeartbeatCount();

    detachTracer(task, attachTracer(task));

    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void thawContinuesProcessWhoseDebuggerWasKilled() throws Exception {
    assumeDebuggerCanAttach();
    TestTask task = fixture.launchTask("echo $$ >pid; " + BUSY_LOOP);
    task.waitForHeartbeat();
    task.stopSandbox();
    long heartbeatCount = task.getHeartbeatCount();
    String script =
        "gdb -nx -batch -p $(cat pid) -ex 'bt 1' -ex 'shell kill -KILL $PPID' 2>&1; echo status $?";

    SessionResult result = runSession(task, createRequest("sh", "-c", script));

    assertThat(result.output()).contains("#0").endsWith("status 137\n");
    assertThat(task.getHeartbeatCount()).isEqualTo(heartbeatCount);
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  @Test
  void workerHoldsAProcessAgainOnceItsDebuggerHasDetached() throws Exception {
    assumeDebuggerCanAttach();
    assumeTrue(kind.namespaces, "only there does the filter exist for every user");
    TestTask task =
        fixture.launchTask(
            """
            exec python3 -c 'import os, threading
            open("pid", "w").write(str(os.getpid()))
            for _ in range(8): threading.Thread(target=threading.Event().wait).start()
            while True: open("heartbeat", "ab", 0).write(b".")'
            """);
    task.waitForHeartbeat();
    task.stopSandbox();
    long expectedCount = task.getHeartbeatCount();
    int pid = task.sandbox().listProcesses().getFirst().pid();
    String script =
        """
        for index in 1 2; do gdb -nx -batch -p $(cat pid) -ex 'thread apply all bt 1' 2>&1 | grep -c '^Thread'; done
        : >detached; until [ -e end ]; do sleep 0.01; done
        """;

    CompletableFuture<SessionResult> session = startSession(task, "sh", "-c", script);
    waitUntil(() -> Files.exists(task.directory().resolve("detached")) || session.isDone());
    waitUntil(
        () ->
            ProcessTable.listThreadIds(pid).stream()
                .allMatch(
                    id -> ThreadStatus.readStatus(new ProcessTable(), pid, id).hasState('t')));
    assertThat(new ProcessBuilder("sh", "-c", "kill -CONT " + pid).start().waitFor()).isZero();
    Files.createFile(task.directory().resolve("end"));

    assertThat(session.join()).isEqualTo(new SessionResult(0, "9\n9\n", ""));
    assertThat(task.getHeartbeatCount()).isEqualTo(expectedCount);
    task.sandbox().thaw();
    task.waitForHeartbeat();
  }

  /** Each attachment and detachment makes the worker renew its hold on the other processes. */
  @Test
  void renewedHoldRefusesNoAttachmentOfADebugger() throws Exception {
    assumeDebuggerCanAttach();
    assumeTrue(kind.namespaces, "only there does the filter exist for every user");
    TestTask task =
        fixture.launchTask(
            """
            for index in 1 2 3 4; do sleep 600 & echo $! >>pids; done
            while :; do echo >>heartbeat; done
            """);
    task.waitForHeartbeat();
    task.stopSandbox();
    String program =
        """
        import ctypes, os, sys, time
        libc = ctypes.CDLL(None, use_errno=True)
        pid = int(sys.argv[1])
        for index in range(100):
            # PTRACE_SEIZE and PTRACE_DETACH. The target is stopped, so it traps at once.
            assert libc.ptrace(0x4206, pid, None, None) == 0, os.strerror(ctypes.get_errno())
            os.waitpid(pid, 0x40000000)
            assert libc.ptrace(17, pid, None, None) == 0
            time.sleep(index % 16 / 1000)
        """;

    CompletableFuture<SessionResult> session =
        startSession(task, "sh", "-c", "xargs -P 4 -n 1 python3 -c \"$0\" <pids", program);

    assertThat(session.join()).isEqualTo(new SessionResult(0, "", ""));
  }

  /** Like gdb, the tracer uses PTRACE_ATTACH and discards the SIGSTOP that this causes. */
  private static CompletableFuture<SessionResult> attachTracer(TestTask task) {
    String script =
        """
        import ctypes, os, time
        pid = int(open("pid").read())
        assert ctypes.CDLL(None).ptrace(16, pid, None, None) == 0
        open("attached", "w")
        while not os.path.exists("detach"): time.sleep(0.005)
        os.waitpid(pid, os.WNOHANG)
        """;
    CompletableFuture<SessionResult> session = startSession(task, "python3", "-c", script);
    waitUntil(() -> Files.exists(task.directory().resolve("attached")) || session.isDone());
    return session;
  }

  private static CompletableFuture<SessionResult> startSession(TestTask task, String... arguments) {
    var session = new CompletableFuture<SessionResult>();
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                session.complete(runSession(task, createRequest(arguments)));
              } catch (Exception e) {
                session.completeExceptionally(e);
              }
            });
    return session;
  }

  private static void detachTracer(TestTask task, CompletableFuture<SessionResult> session)
      throws IOException {
    Files.createFile(task.directory().resolve("detach"));
    assertThat(session.join()).isEqualTo(new SessionResult(0, "", ""));
  }

  private static long countProcessesInState(TestTask task, char state) {
    return task.sandbox().listProcesses().stream()
        .filter(process -> process.state() == state)
        .count();
  }

  private void assumeDebuggerCanAttach() throws IOException {
    assumeTrue(Files.exists(Path.of("/usr/bin/gdb")), "gdb is not installed");
    Path yamaScope = Path.of("/proc/sys/kernel/yama/ptrace_scope");
    assumeTrue(
        kind.namespaces || !Files.exists(yamaScope) || Files.readAllLines(yamaScope).contains("0"),
        "Yama forbids tracing");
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
