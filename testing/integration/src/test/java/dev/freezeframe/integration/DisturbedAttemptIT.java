package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What happens to an attempt that a stop has disturbed, and to the attempts after it. */
class DisturbedAttemptIT {
  /** Any stop shortens this {@code recvmsg}, which the worker cannot complete. */
  private static final String STOP_DETECTOR =
      """
      import socket, threading
      def call_after_stop(reaction):
          sender, receiver = socket.socketpair()
          sender.send(b"x")
          def wait_for_stop(_):
              receiver.recvmsg(2, 0, socket.MSG_WAITALL)
              reaction()
          thread = threading.Thread(target=wait_for_stop, args=[sender], daemon=True)
          thread.start()
          while "unix_stream" not in open(f"/proc/self/task/{thread.native_id}/wchan").read():
              pass
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void pauseStopsATaskHoweverOftenItHasBeenDisturbed() throws InterruptedException {
    addSensitiveTask("echo truncated >result; exit");
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);

    run.pause();

    probe.expectNoHeartbeats("test");
    run.resume();
    probe.waitForLines("ready", 5);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 4);
  }

  @Test
  void disturbedFailureUsesNoRetryAndRepeatsNoBreakpoint() {
    workflow.addTask("first", probe.createCommand("wait_for_gate start"));
    addSensitiveTask("exit 1").needs("first");
    TestRun run = workflow.submit();
    run.runJson("break", "test", "--at", "before");
    run.runJson("break", "test", "--at", "failure");
    probe.openGate("start");
    run.waitUntilFrozen();
    run.resume();

    pauseAndResume(run, 1);

    probe.waitForLines("ready", 2);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 1);
  }

  @Test
  void disturbedAttemptThatExceedsItsTimeoutIsRerun() {
    addSensitiveTask("sleep 600").timeout("10s");
    TestRun run = workflow.submit();

    pauseAndResume(run, 1);

    probe.waitForLines("ready", 2);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 1);
  }

  @Test
  void failureOfTheRerunFailsTheRun() {
    addSensitiveTask("exit 1");
    TestRun run = workflow.submit();
    pauseAndResume(run, 1);
    probe.waitForLines("ready", 2);

    probe.openGate("fail");
    probe.openGate("end");

    assertThat(formatRows(run.waitUntilFailed().path("failures"), "attempt", "exit_code"))
        .containsExactly("2 7");
  }

  @Test
  void messagesOfADisturbedAttemptReachNoResult() {
    String send =
        "python3 -c \"import freezeframe; freezeframe.connect().send('receiver', b'$FREEZEFRAME_ATTEMPT')\"";
    workflow
        .addTask("test", probe.createCommand(send + "; " + createSensitiveScript("exit")))
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            """
            with open("received", "wb") as file:
                for message in iter(freezeframe.connect().receive, None):
                    file.write(message.payload)
                    append_line("consumed", "")
            """)
        .outputs("received");
    TestRun run = workflow.submit();
    probe.waitForLines("consumed", 1);

    pauseAndResume(run, 1);
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("received")).isEqualTo("2");
  }

  @Test
  void stopForALapsedLeaseDisturbsLikeAPause() {
    addSensitiveTask("echo truncated >result; exit");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    cluster.listCoordinators().forEach(node -> cluster.killNode(node.id()));
    // The CLI gives up after 15 s, which exceeds the lease.
    run.runCommand("status").expectExitCode(5);
    cluster.start();

    probe.waitForLines("ready", 2);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 1);
  }

  /** Any stop makes the first attempt send a message on which its receiver fails. */
  private TestRun submitSensitiveSender() {
    probe
        .addPythonTask(
            workflow,
            "sender",
            STOP_DETECTOR
                + """
            task = freezeframe.connect()
            call_after_stop(lambda: task.send("receiver", b"timed out"))
            append_line("ready", "")
            wait_for_gate(f"end-{attempt}")
            task.send("receiver", b"passed")
            """)
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow, "receiver", "assert freezeframe.connect().receive().payload == b'passed'");
    probe.openGate("end-2");
    return workflow.submit();
  }

  @Test
  void disturbedSenderNeitherFailsItsReceiverNorWaitsForIt() {
    TestRun run = submitSensitiveSender();

    pauseAndResume(run, 1);

    assertThat(formatRows(run.waitUntilSucceeded().path("extra_retries"), "task", "count"))
        .containsExactly("sender 1");
  }

  @Test
  void disturbedAttemptStillReachesItsNextBreakpoint() {
    probe.addPythonTask(
        workflow,
        "test",
        STOP_DETECTOR
            + """
        call_after_stop(lambda: None)
        task = freezeframe.connect()
        wait_for_gate("start")
        for index in range(3):
            append_line("positions", f"{attempt} {index}")
            task.safepoint("row")
        """);
    TestRun run = workflow.submit();
    run.runJson("break", "test", "--at", "safepoint:row");
    probe.openGate("start");
    run.waitUntilFrozen();

    run.resume();

    assertThat(probe.waitForLines("positions", 2)).containsExactly("1 0", "1 1");
  }

  @Test
  void stallOfTheWorkerDisturbsATaskThatWaitsToWriteItsLog() throws InterruptedException {
    workflow.addTask(
        "test", probe.createCommand("wait_for_gate log; echo >>$PROBE/logging; seq 100000"));
    TestRun run = workflow.submit();
    probe.waitForStart("test");

    List<String> workerIds = cluster.listWorkers().stream().map(node -> node.id()).toList();
    workerIds.forEach(cluster::suspendNode);
    try {
      probe.openGate("log");
      probe.waitForLines("logging", 1);
      Thread.sleep(Duration.ofSeconds(3));
    } finally {
      workerIds.forEach(cluster::resumeNode);
    }

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1, 2);
  }

  @Test
  void disturbedSenderWithASafepointBreakpointFailsNoReceiver() {
    TestRun run = submitSensitiveSender();
    run.runJson("break", "sender", "--at", "safepoint:unreached");

    pauseAndResume(run, 1);

    run.waitUntilSucceeded();
  }

  @Test
  void stallChangesNoResultThroughATimeoutInAScriptFile() {
    workflow.writeSource(
        "work",
        """
        . $PROBE/library.sh
        wait_for_gate call
        if [ $FREEZEFRAME_ATTEMPT != 1 ] || timeout 3 python3 -c 'import freezeframe; freezeframe.connect()'
        then echo complete; else echo truncated; fi >result
        echo >>$PROBE/ended
        """);
    workflow.addTask("test", probe.createCommand("sh work")).inputs("work").outputs("result");
    TestRun run = workflow.submit();
    probe.waitForStart("test");

    List<String> workerIds = cluster.listWorkers().stream().map(node -> node.id()).toList();
    workerIds.forEach(cluster::suspendNode);
    try {
      probe.openGate("call");
      probe.waitForLines("ended", 1);
    } finally {
      workerIds.forEach(cluster::resumeNode);
    }

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("complete\n");
  }

  @Test
  void fourthAttemptHitsANewSafepointBreakpoint() {
    String safepoint =
        "; python3 -c \"import freezeframe; freezeframe.connect().safepoint('row')\"";
    workflow.addTask("test", probe.createCommand(createSensitiveScript("exit") + safepoint));
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);
    run.runJson("break", "test", "--at", "safepoint:row");

    probe.openGate("end");

    run.waitUntilFrozen();
    assertThat(formatRows(run.getStatus().path("breakpoint_hits"), "task")).containsExactly("test");
  }

  @Test
  void breakpointThatHasDisturbedThreeAttemptsCannotLivelock() {
    probe.addPythonTask(
        workflow,
        "test",
        STOP_DETECTOR
            + """
        call_after_stop(lambda: None)
        wait_for_gate("start")
        append_line("ready", "")
        freezeframe.connect().safepoint("row")
        """);
    TestRun run = workflow.submit();
    run.runJson("break", "test", "--at", "safepoint:row");
    probe.openGate("start");

    for (int attempt = 1; attempt <= 3; attempt++) {
      probe.waitForLines("ready", attempt);
      run.waitUntilFrozen();
      run.resume();
    }

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1, 2, 3, 4);
  }

  @Test
  void disturbedSenderFailsNoTaskBehindItsReceiver() {
    probe
        .addPythonTask(
            workflow,
            "sender",
            STOP_DETECTOR
                + """
            task = freezeframe.connect()
            call_after_stop(lambda: task.send("relay", b"timed out"))
            append_line("ready", "")
            wait_for_gate(f"end-{attempt}")
            task.send("relay", b"passed")
            """)
        .sendsTo("relay");
    probe
        .addPythonTask(
            workflow,
            "relay",
            """
            task = freezeframe.connect()
            for message in iter(task.receive, None):
                task.send("receiver", message.payload)
            """)
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            "open('verdict', 'wb').write(freezeframe.connect().receive().payload)")
        .outputs("verdict");
    workflow.addTask("check", "grep passed verdict").needs("receiver").inputs("verdict");
    probe.openGate("end-2");
    TestRun run = workflow.submit();
    run.runJson("break", "sender", "--at", "safepoint:unreached");

    pauseAndResume(run, 1);

    run.waitUntilSucceeded();
  }

  private TestWorkflow.TaskBuilder addSensitiveTask(String reaction) {
    return workflow
        .addTask("test", probe.createCommand(createSensitiveScript(reaction)))
        .outputs("result");
  }

  /** Any stop disturbs this script, which then runs {@code reaction}. */
  private static String createSensitiveScript(String reaction) {
    return """
    trap '%s' USR1
    python3 -c '%s
    import os, signal
    call_after_stop(lambda: (os.kill(os.getppid(), signal.SIGUSR1), os._exit(0)))
    print(flush=True)
    signal.pause()' >>$PROBE/ready 2>&1 &
    write_heartbeats_until end; kill $!; [ -e $PROBE/fail.gate ] && exit 7; echo complete >result\
    """
        .formatted(reaction, STOP_DETECTOR);
  }

  private void pauseAndResume(TestRun run, int attempt) {
    probe.waitForLines("ready", attempt);
    run.pauseThroughApi();
    run.resumeThroughApi();
  }

  private void assertCompleteAfterReruns(TestRun run, int rerunCount) {
    JsonNode reruns = run.waitUntilSucceeded().path("extra_retries");
    assertThat(run.readArtifact("result")).isEqualTo("complete\n");
    assertThat(formatRows(reruns, "task", "count")).containsExactly("test " + rerunCount);
    assertThat(reruns.path(0).path("reason").asText())
        .matches(
            "stopped for .* s, and python3 \\(PID \\d+\\) was in recvmsg, which a stop interrupts");
    assertThat(probe.listStartedAttempts("test")).hasSize(rerunCount + 1);
  }
}
