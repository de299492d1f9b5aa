package dev.freezeframe.integration;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Waiting receivers hold the memory of two workers, and the third worker is drained and idle. */
class DrainedMemoryIT {
  private static final List<String> RECEIVERS = List.of("first", "second");
  private static final String TASK_MEMORY = "3GiB";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 2, "--memory", "4GiB");

  @Test
  void runSucceedsWhileTheDrainedWorkerStaysConnected() {
    submitBlockedSender().waitUntilSucceeded();
  }

  @Test
  void runSucceedsAfterTheDrainedWorkerHasStopped() {
    TestRun run = submitBlockedSender();

    cluster.terminateNode("worker-3");

    run.waitUntilSucceeded();
  }

  private TestRun submitBlockedSender() {
    cluster.getCli().run("drain", "machine-3").expectSuccess();
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("prepare", probe.createCommand("wait_for_gate finish"));
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            for receiver in ("first", "second"):
                task.send(receiver, b"")
            """)
        .needs("prepare")
        .sendsTo(RECEIVERS.toArray(String[]::new))
        .memory(TASK_MEMORY);
    for (String receiver : RECEIVERS) {
      probe
          .addPythonTask(workflow, receiver, "freezeframe.connect().receive()")
          .memory(TASK_MEMORY);
    }
    TestRun run = workflow.submit();
    RECEIVERS.forEach(probe::waitForStart);
    probe.openGate("finish");
    run.waitForTaskState("prepare", "succeeded");
    return run;
  }
}
