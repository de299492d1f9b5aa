package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.sendSignal;
import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A system call that a stop has shortened is completed, or else disturbs the command. */
@ParameterizedClass
@EnumSource(names = {"NAMESPACES_SIGNAL", "SUBREAPER_SIGNAL", "NAMESPACES_CGROUP"})
class InterruptedCallTest {
  private static final int GATE_COUNT = 3;

  private static Path program;

  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;

  @BeforeAll
  static void compileProgram(@TempDir Path directory) throws Exception {
    program = TestPrograms.compileProgram(directory, "transfer_bytes");
  }

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
    fixture.policy = SchedulingPolicy.NORMAL;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "write",
        "write_fifo",
        "write_terminal",
        "write_thread",
        "writev",
        "send",
        "sendmsg",
        "sendfile_socket",
        "recv_waitall"
      })
  void blockedTransferReturnsItsFullCountAfterSeveralStops(String mode) throws Exception {
    TestTask task = launchBlockedTransfer(mode);

    for (int gate = 1; gate <= GATE_COUNT; gate++) {
      task.stopSandbox();
      task.sandbox().thaw();
      openGate(task, gate);
    }

    assertUndisturbedSuccess(task);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read_zero", "read_urandom", "getrandom", "sendfile", "copy_file_range"})
  void longTransferReturnsItsFullCount(String mode) throws Exception {
    TestTask task = fixture.launchTask("exec " + program + " repeat " + mode);

    for (int cycle = 0; cycle < 10; cycle++) {
      waitForHeartbeatOrExit(task, task.getHeartbeatCount() + 1);
      task.tryStopSandbox();
      task.sandbox().thaw();
    }
    Files.createFile(task.directory().resolve("gate-" + GATE_COUNT));

    assertUndisturbedSuccess(task);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gen-cpp", "make", "bin/cc", "bin/sh"})
  void programWithTheNameOfAToolGetsItsFullCount(String path) throws Exception {
    TestTask task =
        fixture.launchTask("mkdir bin; cp %s %2$s; exec ./%2$s write".formatted(program, path));
    waitForHeartbeatOrExit(task, 1);

    for (int gate = 1; gate <= GATE_COUNT; gate++) {
      task.stopSandbox();
      task.sandbox().thaw();
      openGate(task, gate);
    }

    assertUndisturbedSuccess(task);
  }

  @Test
  void thawBeforeTheConfirmationCompletesTheCallToo() throws Exception {
    TestTask task = launchBlockedTransfer("write");

    for (int gate = 1; gate <= GATE_COUNT; gate++) {
      task.sandbox().requestStop(new RecordingListener());
      task.sandbox().thaw();
      openGate(task, gate);
    }

    // An unconfirmed stop installs no filter that would show a debugger, so a failure would rerun.
    assertThat(task.waitForOutput()).isEmpty();
    assertThat(task.sandbox().findDisturbance().filter(Disturbance::affectsSuccess)).isEmpty();
  }

  @Test
  void orphanIsNotTakenForExitedWhileItsCallIsCompleted() throws Exception {
    TestTask task = fixture.launchTask("(" + program + " write && echo complete) &");
    waitForHeartbeatOrExit(task, 1);

    for (int gate = 1; gate <= GATE_COUNT; gate++) {
      task.stopSandbox();
      task.sandbox().thaw();
      openGate(task, gate);
    }

    assertThat(task.waitForOutput()).endsWith("complete\n");
  }

  @Test
  void transferThatCannotBeCompletedDisturbs() throws Exception {
    TestTask task = launchBlockedTransfer("recvmsg_waitall");

    task.stopSandbox();
    task.sandbox().thaw();
    Files.createFile(task.directory().resolve("gate-1"));

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("was in recvmsg, which a stop interrupts");
  }

  @Test
  void writerWhoseChildCouldWakeAnotherThreadDisturbs() throws Exception {
    TestTask task = launchBlockedTransfer("write_beside_thread");

    task.stopSandbox();
    task.sandbox().thaw();
    for (int gate = 1; gate <= GATE_COUNT; gate++) {
      Files.createFile(task.directory().resolve("gate-" + gate));
    }

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("was in write, which a stop interrupts");
  }

  /** Anybody's ignored signal to the process could wake the other thread. */
  @Test
  void mainThreadWriterBesideAnotherThreadDisturbs() throws Exception {
    TestTask task = launchWriter(program + " write_beside_childless_thread", "exec cat >/dev/null");

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("was in write, which a stop interrupts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "timeout 1 strace -p $(cat pid); exec cat >/dev/null",
        // The writer is still blocked when the command ends.
        "timeout 1 strace -p $(cat pid); exec 3<&0; sleep 600 <&3 >/dev/null 2>&1 & kill -KILL $$"
      })
  void completionThatRefusesATracerDisturbs(String readerCommand) throws Exception {
    TestTask task = launchWriter("perl -e 'syswrite(STDOUT, q(x) x 1e6)'", readerCommand);

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("so that no debugger of the task could attach");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "printf 'all:\\n\\t@touch file' >Makefile; make",
        "strace -V >/dev/null",
        "python3 -c 'import ctypes'",
        "timeout 600 touch file",
        "timeout -s KILL 600 touch file"
      })
  void completionThatRefusesNoTracerDoesNotDisturb(String readerCommand) throws Exception {
    TestTask task =
        launchWriter(
            "python3 -c 'import os; os.write(1, bytes(10**6))'",
            readerCommand + "; cat >/dev/null; wait");

    stopAndContinueReader(task);

    assertThat(task.waitForOutput()).isEmpty();
    assertThat(task.sandbox().findDisturbance().filter(Disturbance::affectsSuccess)).isEmpty();
  }

  @Test
  void killedWriterDoesNotCountAsAPossibleTracer(@TempDir Path directory) throws Exception {
    // The writer sleeps again once its completion has begun.
    TestTask task =
        launchWriter(
            TestPrograms.compileProgram(directory, "importing_writer").toString(),
            "until grep -q '^State:.S' /proc/$!/status; do :; done; kill -KILL $!; wait");

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().filter(Disturbance::affectsSuccess)).isEmpty();
  }

  @Test
  void completionOfAStandardToolBesideADebuggerDisturbs() throws Exception {
    TestTask task =
        fixture.launchTask(
            """
            seq 300000 >rows; /usr/bin/python3 -m zipfile -c rows.zip rows
            mkfifo fifo; unzip -p rows.zip >fifo & writer=$!
            # Each write is as large as the pipe, so the second one now transfers only a part.
            exec <fifo; head -c 8192 >/dev/null
            until grep -q 'State:.S' /proc/$writer/status; do :; done
            until [ -e end ]; do echo >>heartbeat; done
            gdb -nx -batch -p $writer </dev/null; cat >/dev/null; wait
            """);
    waitForHeartbeatOrExit(task, 1);

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("so that no debugger of the task could attach");
  }

  @Test
  void remainderOfASocketWriteRaisesNoSigpipe() throws Exception {
    TestTask task = launchBlockedTransfer("send_to_closing_peer");

    task.stopSandbox();
    int peerPid = task.listPids().get(1);
    sendSignal("KILL", peerPid);
    waitUntil(() -> !LauncherFixture.isAlive(peerPid));
    task.sandbox().thaw();

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Exited(0));
  }

  @Test
  void ignoredSignalDoesNotEndTheCompletion() throws Exception {
    TestTask task = launchCompletingWrite();

    sendSignal("WINCH", task.listPids().getFirst());
    openGate(task, 2);
    openGate(task, 3);

    assertUndisturbedSuccess(task);
  }

  @Test
  void handledSignalEndsTheCompletionWithTheSumOfTheCounts() throws Exception {
    TestTask task = launchCompletingWrite();

    sendSignal("USR1", task.listPids().getFirst());

    waitUntil(() -> task.readLog().endsWith("\n"));
    long byteCount = Long.parseLong(task.readLog().split(" ", -1)[2]);
    assertThat(byteCount).isBetween(2L << 20, 3L << 20);
  }

  @Test
  void killEndsATaskWhoseCallIsBeingCompleted() throws Exception {
    TestTask task = launchCompletingWrite();

    task.sandbox().kill();

    assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
  }

  @Test
  void processThatIsKilledDuringTheCompletionIsPassedToItsParent() throws Exception {
    TestTask task = fixture.launchTask(program + " write_thread >/dev/null 2>&1; echo status $?");
    waitForHeartbeatOrExit(task, 1);
    task.stopSandbox();
    task.sandbox().thaw();
    openGate(task, 1);

    List<Integer> pids = task.listPids();

    sendSignal("KILL", pids.get(1));
    waitUntil(() -> task.readLog().contains("status"));
    // The killed process leaves its child behind.
    sendSignal("KILL", pids.get(2));

    assertThat(task.waitForOutput()).endsWith("status 137\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read close", "read replace", "write close", "write replace"})
  void callWhoseDescriptorAnotherThreadHasChangedDisturbs(String arguments, @TempDir Path directory)
      throws Exception {
    TestTask task =
        fixture.launchTask(
            "exec "
                + TestPrograms.compileProgram(directory, "replace_descriptor")
                + " "
                + arguments);
    waitForHeartbeatOrExit(task, 1);

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("which a stop interrupts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read redirect", "read reopen", "write redirect", "write reopen"})
  void callWhoseDescriptorIsNowAnotherPipeDisturbs(String arguments, @TempDir Path directory)
      throws Exception {
    TestTask task =
        fixture.launchTask(
            "exec %s %s"
                .formatted(
                    TestPrograms.compileProgram(directory, "replace_descriptor"), arguments));
    waitForHeartbeatOrExit(task, 1);

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("which a stop interrupts");
  }

  @Test
  void callWhoseDescriptorAnEndedThreadHasReplacedDisturbs() throws Exception {
    TestTask task =
        fixture.launchTask(
            """
            exec python3 -c 'import os, threading
            (first, _), (second, writer) = os.pipe(), os.pipe()
            def replace_descriptor():
                while "pipe_read" not in open("/proc/self/wchan").read(): pass
                os.dup2(second, first)
                os.write(writer, b"x")
                open("heartbeat", "w").write("x")
            threading.Thread(target=replace_descriptor).start()
            os.read(first, 1)'
            """);
    waitForHeartbeatOrExit(task, 1);
    waitUntil(() -> ProcessTable.listThreadIds(task.listPids().getFirst()).size() == 1);

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("which a stop interrupts");
  }

  @Test
  void callWhoseDescriptorAThreadWithoutPageFaultsHasReplacedDisturbs(@TempDir Path directory)
      throws Exception {
    TestTask task =
        fixture.launchTask(
            "exec " + TestPrograms.compileProgram(directory, "replace_descriptor_and_exit"));
    waitForHeartbeatOrExit(task, 1);
    waitUntil(() -> ProcessTable.listThreadIds(task.listPids().getFirst()).size() == 1);

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("which a stop interrupts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"xz -T2", "python3 -c 'import sys; sys.stdin.buffer.read()'"})
  void blockedReadOfAStandardToolOrASingleThreadDoesNotDisturb(String reader) throws Exception {
    TestTask task =
        fixture.launchTask(
            "{ seq 300000; until [ -e end ]; do echo >>heartbeat; sleep 0.02; done; } | %s >/dev/null"
                .formatted(reader));
    waitForHeartbeatOrExit(task, 10);

    stopAndContinueReader(task);

    assertThat(task.waitForOutput()).isEmpty();
    assertThat(task.sandbox().findDisturbance().filter(Disturbance::affectsSuccess)).isEmpty();
  }

  /** This JVM is the worker, so its socket stands for that of the task API. */
  @Test
  void blockedReadOfATaskConnectionDoesNotDisturb(@TempDir Path directory) throws Exception {
    TestTask task =
        fixture.launchTask(
            """
            until [ -e socket.ready ]; do sleep 0.02; done
            exec python3 -c 'import _thread, socket, time
            connection = socket.socket(socket.AF_UNIX)
            connection.connect("socket")
            def write_heartbeat():
                while "unix_stream" not in open("/proc/self/wchan").read(): time.sleep(0.01)
                open("heartbeat", "w").write("x")
            _thread.start_new_thread(write_heartbeat, ())
            connection.recv(1)'
            """);
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      // The path of the task's directory is too long for a socket address.
      Path link = Files.createSymbolicLink(directory.resolve("task"), task.directory());
      server.bind(UnixDomainSocketAddress.of(link.resolve("socket")));
      Files.createFile(task.directory().resolve("socket.ready"));
      waitForHeartbeatOrExit(task, 1);

      stopAndContinueReader(task);
      server.accept().close();
    }

    assertThat(task.waitForOutput()).isEmpty();
    // A very slow machine can make the stop long enough to disturb a possible clock reader.
    assertThat(task.sandbox().findDisturbance().map(Disturbance::message).orElse(""))
        .matches("|.*clock.*");
  }

  @Test
  @EnabledOnOs(architectures = "amd64")
  void failedCallOfA32BitProgramDisturbs(@TempDir Path directory) throws Exception {
    Path waiter =
        TestPrograms.compileProgram(
            directory, "wait_in_32_bit_call", "-m32 -nostdlib -static -fno-pic");
    TestTask task = fixture.launchTask("exec " + waiter);
    waitUntil(
        () ->
            task.listPids().stream()
                .anyMatch(pid -> new ProcessTable().readText(pid, "syscall").startsWith("247 ")));

    stopAndContinueReader(task);

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("was in a 32-bit system call, which a stop interrupts");
  }

  /** A sanitizer or a debugger that looks at a blocked thread usually precedes its end. */
  @Test
  void threadThatEndsBeforeItsCallIsCompletedDisturbs() throws Exception {
    TestTask task = fixture.launchTask(program + " write; true");
    waitForHeartbeatOrExit(task, 1);
    task.stopSandbox();
    task.sandbox().thaw();
    openGate(task, 1);

    sendSignal("TERM", task.listPids().get(1));
    Files.createFile(task.directory().resolve("gate-2"));

    task.waitForExit();
    assertThat(task.sandbox().findDisturbance().orElseThrow().message())
        .endsWith("was in write, which a stop interrupts");
  }

  /**
   * Leaves {@code writer}, whose PID is in the file {@code pid}, in a partial write. The reader
   * takes one byte, and runs {@code readerCommand} once the file {@code end} exists.
   */
  private TestTask launchWriter(String writer, String readerCommand) throws IOException {
    TestTask task =
        fixture.launchTask(
            """
            mkfifo fifo; %s >fifo & echo $! >pid
            exec <fifo; head -c 1 >/dev/null
            until [ -e end ]; do echo >>heartbeat; done; %s
            """
                .formatted(writer, readerCommand));
    waitForHeartbeatOrExit(task, 1);
    return task;
  }

  private static void stopAndContinueReader(TestTask task) throws Exception {
    task.stopSandbox();
    Files.createFile(task.directory().resolve("end"));
    task.sandbox().thaw();
  }

  private TestTask launchCompletingWrite() throws Exception {
    TestTask task = launchBlockedTransfer("write");
    task.stopSandbox();
    task.sandbox().thaw();
    openGate(task, 1);
    int pid = task.listPids().getFirst();
    assertThat(ThreadStatus.readStatus(new ProcessTable(), pid, pid).getNumber("TracerPid"))
        .isPositive();
    return task;
  }

  /** The peer's first heartbeat shows that the call has transferred a part of its bytes. */
  private TestTask launchBlockedTransfer(String mode) throws IOException {
    TestTask task = fixture.launchTask("exec " + program + " " + mode);
    waitForHeartbeatOrExit(task, 1);
    return task;
  }

  private static void openGate(TestTask task, int number) throws IOException {
    Files.createFile(task.directory().resolve("gate-" + number));
    waitForHeartbeatOrExit(task, number + 1);
    assertThat(task.readLog()).doesNotContain("instead of");
  }

  private static void waitForHeartbeatOrExit(TestTask task, long heartbeatCount) {
    waitUntil(() -> task.getHeartbeatCount() >= heartbeatCount || task.exit().isDone());
  }

  private static void assertUndisturbedSuccess(TestTask task) throws Exception {
    assertThat(task.waitForOutput()).isEmpty();
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }
}
