package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A debugger that has attached through {@code exec} keeps its process stopped after a resume. */
class AttachedDebuggerIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void receiveDoesNotTimeOutWhileADebuggerStopsItsSender() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            append_line("sender.pid", os.getpid())
            while not is_gate_open("end"):
                task.send("receiver", b"row")
                time.sleep(0.1)
            """)
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            """
            task = freezeframe.connect()
            outcome = "complete"
            task.receive()
            write_heartbeat()
            try:
                while task.receive(timeout=4):
                    pass
            except TimeoutError:
                outcome = "truncated"
            open("outcome", "w").write(outcome)
            """)
        .outputs("outcome");

    assertThat(runWithDebuggerOn("sender", probe, workflow)).isEqualTo("complete");
  }

  @Test
  void receiveDoesNotTimeOutWhileADebuggerStopsADependencyOfItsSender() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "producer",
            """
            append_line("producer.pid", os.getpid())
            wait_for_gate("resumed")
            open("table", "w").close()
            """)
        .outputs("table");
    workflow.addTask("sender", "true").inputs("table").sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            """
            task = freezeframe.connect()
            outcome = "complete"
            write_heartbeat()
            wait_for_gate("resumed")
            try:
                task.receive(timeout=6)
            except TimeoutError:
                outcome = "truncated"
            open("outcome", "w").write(outcome)
            """)
        .outputs("outcome");

    assertThat(runWithDebuggerOn("producer", probe, workflow)).isEqualTo("complete");
  }

  /** Returns the receiver's outcome after a debugger has stopped {@code task} beyond a resume. */
  private static String runWithDebuggerOn(String task, TaskProbe probe, TestWorkflow workflow) {
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("receiver");
    probe.waitForLines(task + ".pid", 1);
    run.pause();
    String command =
        probe.createCommand(
            "gdb -batch -p $(cat $PROBE/"
                + task
                + ".pid) -ex 'shell echo > $PROBE/attached;"
                + " . $PROBE/library.sh; wait_for_gate resumed; sleep 8'");
    var debugger =
        CompletableFuture.runAsync(() -> run.runCommand("exec", task, "--", "sh", "-c", command));
    probe.waitForLines("attached", 1);

    run.resume();
    probe.openGate("resumed");
    debugger.join();
    probe.openGate("end");

    run.waitUntilSucceeded();
    return run.readArtifact("outcome");
  }
}
