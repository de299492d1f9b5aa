package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The tasks fit the slots at once, but the copies of their input are larger than both disks. */
class InputSpaceIT {
  private static final int INPUT_BYTES = 6 << 20;
  private static final List<String> TASKS =
      IntStream.range(0, 60).mapToObj(index -> "task-" + index).toList();

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final TaskProbe probe = cluster.createProbe();

  @BeforeAll
  static void restartWorkersOnSmallDisks() {
    SmallDisks.restartWorker(cluster, "worker-1");
    SmallDisks.restartWorker(cluster, "worker-2");
  }

  @Test
  void noAttemptIsLostWhileOthersWaitForSpace() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("input", "x".repeat(INPUT_BYTES));
    String command = probe.createCommand("wait_for_gate write; head -c 512K input > scratch");
    TASKS.forEach(task -> workflow.addTask(task, command).inputs("input").cpus(0.01));
    TestRun run = workflow.submit();
    waitUntil("12 tasks have started", () -> countStartedTasks() >= 12);

    run.pause();
    run.waitUntilFrozen();
    assertThat(countStartedTasks()).isLessThan(TASKS.size());
    probe.openGate("write");
    run.resume();

    run.waitUntilSucceeded();
    assertThat(TASKS)
        .allSatisfy(task -> assertThat(probe.listStartedAttempts(task)).containsExactly(1));
  }

  @Test
  void suspendedConsumersReleaseTheSpaceThatTheirProducerLacks() {
    String writeCommand = "fallocate -l 70M scratch || exit 1; ";
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("producer", "head -c 70M /dev/zero > scratch && rm scratch && echo same > output")
        .outputs("output");
    // Each consumer occupies one worker.
    int slotCount =
        cluster
            .runJson("nodes")
            .path("nodes")
            .valueStream()
            .mapToInt(node -> node.path("slots").asInt())
            .max()
            .orElseThrow();
    for (String task : List.of("first", "second")) {
      workflow
          .addTask(task, probe.createCommand(writeCommand + "write_heartbeats_until end"))
          .inputs("output")
          .cpus(slotCount);
    }
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("first", "second");
    run.pause();
    run.waitUntilFrozen();

    run.runJson("restart", "producer");
    probe.openGate("end");
    run.resume();

    run.waitUntilSucceeded();
  }

  private long countStartedTasks() {
    return TASKS.stream().filter(task -> !probe.listStartedAttempts(task).isEmpty()).count();
  }
}
