package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Two runs have the same cacheable task, which ends when the test kills its {@code sleep}. A gate
 * file would be an input that changes. The task gets no duplicate, since two machines are too few
 * to judge one as slow.
 */
class IdenticalActionsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 2);

  @BeforeEach
  void checkNamespaces() {
    assumeTrue(NinjaProject.areNamespacesPermitted(), "observation needs namespaces");
  }

  @Test
  void secondRunTakesTheResultOfTheFirst() {
    TestRun first = submitRun("3601");
    ProcessHandle execution = waitForExecutions("3601", 1).getFirst();
    TestRun second = submitRun("3601");

    execution.destroy();

    first.waitUntilSucceeded();
    second.waitUntilSucceeded();
    assertThat(cluster.getClient().explainTask(second.id(), "shared").decision())
        .isEqualTo(TaskExplanation.Decision.CACHED);
  }

  @Test
  void pauseOfTheFirstRunEndsTheWait() {
    TestRun first = submitRun("3602");
    waitForExecutions("3602", 1);
    TestRun second = submitRun("3602");
    assertThat(second.getTask("shared").path("state").asText()).isEqualTo("pending");

    first.pause();

    waitForExecutions("3602", 2).forEach(ProcessHandle::destroy);
    second.waitUntilSucceeded();
    cluster.getClient().cancelRun(first.id());
  }

  /** Returns once both tasks have been looked up, which happens in one request. */
  private static TestRun submitRun(String sleepSeconds) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("shared", "sleep " + sleepSeconds + " || echo > out").outputs("out").cache();
    workflow.addTask("own", "echo " + UUID.randomUUID()).cache();
    TestRun run = workflow.submit();
    run.waitForTaskState("own", "succeeded");
    return run;
  }

  private static List<ProcessHandle> waitForExecutions(String sleepSeconds, int expectedCount) {
    return waitForValue(
        expectedCount + " processes execute sleep " + sleepSeconds,
        () ->
            cluster.listWorkers().stream()
                .flatMap(worker -> cluster.getProcess(worker.id()).descendants())
                .filter(
                    process ->
                        process
                            .info()
                            .arguments()
                            .map(List::of)
                            .equals(Optional.of(List.of(sleepSeconds))))
                .toList(),
        processes -> processes.size() == expectedCount);
  }
}
