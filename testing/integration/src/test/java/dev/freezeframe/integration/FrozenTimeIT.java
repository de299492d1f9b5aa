package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A pause changes no artifact, and reruns only a task from which it cannot be hidden. */
class FrozenTimeIT {
  /** The programs' own timeout, within which all of them start even on two cores. */
  private static final int LIMIT_SECONDS = 15;

  private static final Duration PAUSE_LENGTH =
      Duration.ofSeconds(Integer.getInteger("freezeframe.pause-seconds", LIMIT_SECONDS + 1));

  /** Ends a second after the gate has opened, so that a timeout which has expired comes first. */
  private static final String WORK = "{ wait_for_gate end; sleep 1; }";

  private static final String REPORT_READY = "echo >>$PROBE/ready";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  @TempDir static Path programDirectory;

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();
  private final List<String> taskIds = new ArrayList<>();

  @BeforeAll
  static void buildPrograms() throws IOException {
    TimeoutPrograms.buildPrograms(programDirectory);
  }

  @Test
  void timeoutsInsideTasksDoNotCountThePause() throws Exception {
    TimeoutPrograms.createCommands()
        .forEach(
            (name, command) -> {
              String pipeline = WORK + " | " + command + " >>$PROBE/ready";
              addTask(name + "-failing", pipeline + " && echo complete >$FREEZEFRAME_TASK");
              addTask(
                  name + "-succeeding",
                  "if %s; then echo complete; else echo timed out; fi >$FREEZEFRAME_TASK"
                      .formatted(pipeline));
            });

    TestRun run = runWithPause(PAUSE_LENGTH);

    assertAllComplete(run);
    assertNoReruns(run);
  }

  @Test
  @KnownIssue("pause-reruns-task-with-closed-connection")
  void ownSocketClosedWithUnsentDataCausesNoRerun() throws Exception {
    workflow.writeSource(
        "connect.py",
        """
        import contextlib, socket, sys
        server = socket.create_server(("127.0.0.1", 0))
        client = socket.create_connection(server.getsockname())
        accepted = server.accept()[0]
        client.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True: client.send(bytes(1 << 20))
        client.close()
        print(flush=True)
        sys.stdin.read()
        """);
    addTask(
            "closed",
            WORK + " | python3 connect.py >>$PROBE/ready && echo complete >$FREEZEFRAME_TASK")
        .inputs("connect.py");

    TestRun run = runWithPause(Duration.ofSeconds(3));

    assertAllComplete(run);
    assertNoReruns(run);
  }

  @Test
  void programsThatWatchForStopsChangeNoArtifact() throws Exception {
    workflow.writeSource(
        "work",
        ". $PROBE/library.sh; %s; %s; echo complete >$FREEZEFRAME_TASK"
            .formatted(REPORT_READY, WORK));
    addWatcher("gdb", "gdb -q -batch -ex run --args sh work");
    addWatcher("strace", "strace -o trace sh work; grep -q SIGSTOP trace && echo >>strace; true");
    addWatcher("script", "script -qec 'sh work' /dev/null");
    addWatcher("expect", "expect -c 'set timeout -1; spawn sh work; expect eof'");
    addWatcher("job-control", "bash -c 'set -m; sh work; exit'");
    addWatcher("interactive", "script -qec \"bash --norc -ic 'sh work; exit'\" /dev/null");
    addTask(
        "interrupted",
        WORK + " | wait_static socket 600 >>$PROBE/ready && echo complete >interrupted");

    assertAllComplete(runWithPause(Duration.ZERO));
  }

  @Test
  void toolsSleepersAndReceiversAreNotRerun() throws Exception {
    workflow.addTask("finished", probe.createCommand("python3 -c 'import time; time.time()'"));
    addQuietTask(
        "compile", "{ %s; %s; echo 'int x;'; } | cc -c -x c -".formatted(REPORT_READY, WORK));
    addQuietTask(
        "link",
        "echo 'int main() {}' | cc -static -x c - -Wl,-M | { read -r _; %s; %s; cat >map; }"
            .formatted(REPORT_READY, WORK));
    addQuietTask("sleep", REPORT_READY + "; sleep 8");
    addQuietTask("sleep-loop", REPORT_READY + "; " + WORK);
    addQuietTask(
        "python-sleep", "python3 -uc 'import time; print(); time.sleep(8)' >>$PROBE/ready");
    addQuietTask("distant-timeout", WORK + " | timeout 600 sh -c '" + REPORT_READY + "; cat'");
    addQuietTask(
        "python-receiver",
        "python3 -uc 'import freezeframe; task = freezeframe.connect(); print();"
            + " task.receive(timeout=600)' >>$PROBE/ready");
    addQuietTask("c-receiver", "wait_for_message >>$PROBE/ready");
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            wait_for_gate("end")
            for language in ("python", "c"):
                task.send(language + "-receiver", b"")
            """)
        .sendsTo("python-receiver", "c-receiver");
    workflow.addTask("pending", probe.createCommand("date")).needs("sleep-loop");

    TestRun run = runWithPause(Duration.ofSeconds(9), "finished");

    assertAllComplete(run);
    assertNoReruns(run);
  }

  @Test
  void programsInTaskCallsAreNotRerun() throws Exception {
    addQuietTask(
        "python-receiver",
        "python3 -uc 'import freezeframe, zipfile; task = freezeframe.connect(); print();"
            + " task.receive(timeout=600)' >>$PROBE/ready");
    addQuietTask("static-receiver", "wait_for_message_static >>$PROBE/ready");
    addQuietTask(
        "java-receiver", JavaTasks.createCommand(WaitingTask.class, "message >>$PROBE/ready"));
    addQuietTask(
        "java-safepoint",
        JavaTasks.createCommand(WaitingTask.class, "safepoints $PROBE/end.gate >>$PROBE/ready"));
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            task.send("java-receiver", b"")
            wait_for_gate("end")
            for language in ("python", "static", "java"):
                task.send(language + "-receiver", b"")
            """)
        .sendsTo("python-receiver", "static-receiver", "java-receiver");

    TestRun run = runWithPause(Duration.ofSeconds(3));

    assertAllComplete(run);
    assertNoReruns(run);
  }

  @Test
  void onPauseOverridesTheJudgement() throws Exception {
    addQuietTask("rerun", REPORT_READY + "; " + WORK).onPause("rerun");
    String traced =
        "strace -o /dev/null sh -c '. $PROBE/library.sh; %s; %s'".formatted(REPORT_READY, WORK);
    addQuietTask("default", traced);
    addQuietTask("continue", traced).onPause("continue");

    TestRun run = runWithPause(Duration.ofSeconds(3));

    assertAllComplete(run);
    assertThat(formatRows(run.getStatus().path("extra_retries"), "task", "count"))
        .containsExactlyInAnyOrder("rerun 1", "default 1");
  }

  @Test
  void taskThatStartsAfterAPauseAgreesWithItsSenderOnTheTime() throws Exception {
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            append_line("ready", "")
            wait_for_gate("end")
            freezeframe.connect().send("receiver", str(time.time()).encode())
            """)
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow,
        "receiver",
        """
            if attempt == 1:
                append_line("ready", "")
            send_time = float(freezeframe.connect().receive().payload)
            append_line("delay", time.time() - send_time)
            """);
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 2);
    run.pause();
    Thread.sleep(Duration.ofSeconds(8));

    run.runJson("restart", "receiver");
    run.resumeThroughApi();
    probe.waitForLines("receiver.starts", 2);
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(Double.parseDouble(probe.readLines("delay").getFirst())).isBetween(-4.0, 4.0);
  }

  @Test
  void manyShortPausesRerunNoTask() throws Exception {
    probe
        .addPythonTask(
            workflow,
            "python",
            """
        while not is_gate_open("end"):
            append_line("python.heartbeats", time.monotonic())
            time.sleep(0.02)
        """)
        .sendsTo("receiver");
    workflow.addTask("receiver", probe.createCommand("wait_for_gate end"));
    workflow.addTask(
        "clock-free",
        probe.createCommand(
            """
            echo >>$PROBE/ready
            python3 -c 'import os, sys, time
            while not os.path.exists(sys.argv[1]): time.sleep(0.02)' $PROBE/end.gate
            """));
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    for (int index = 0; index < 20; index++) {
      probe.waitForHeartbeats("python");
      run.pauseThroughApi();
      Thread.sleep(Duration.ofMillis(200));
      run.resumeThroughApi();
    }
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertNoReruns(run);
  }

  /** The task adds one line to {@code $PROBE/ready}, and its output is named after it. */
  private TestWorkflow.TaskBuilder addTask(String taskId, String script) {
    taskIds.add(taskId);
    return JavaTasks.addEnvironment(workflow.addTask(taskId, probe.createCommand(script)))
        .env("PATH", programDirectory + ":" + System.getenv("PATH"))
        .env("LIMIT", LIMIT_SECONDS)
        .cpus(0.05)
        .outputs(taskId);
  }

  private void addWatcher(String taskId, String command) {
    addTask(taskId, command).inputs("work");
  }

  private TestWorkflow.TaskBuilder addQuietTask(String taskId, String script) {
    return addTask(taskId, script + " && echo complete >$FREEZEFRAME_TASK");
  }

  private TestRun runWithPause(Duration length, String... finishedTaskIds)
      throws InterruptedException {
    TestRun run = workflow.submit();
    probe.waitForLines("ready", taskIds.size());
    for (String taskId : finishedTaskIds) {
      run.waitForTaskState(taskId, "succeeded");
    }
    run.pause();
    Thread.sleep(length);
    run.resumeThroughApi();
    probe.openGate("end");
    run.waitUntilSucceeded();
    return run;
  }

  private void assertAllComplete(TestRun run) {
    Path directory = run.downloadArtifacts();
    assertThat(taskIds)
        .allSatisfy(taskId -> assertThat(directory.resolve(taskId)).hasContent("complete"));
  }

  private void assertNoReruns(TestRun run) {
    assertThat(run.getStatus().path("extra_retries")).isEmpty();
    assertThat(run.listTasks().keySet())
        .allSatisfy(taskId -> assertThat(probe.listStartedAttempts(taskId)).containsExactly(1));
  }
}
