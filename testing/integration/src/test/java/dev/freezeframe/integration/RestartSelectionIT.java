package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code restart --all} and {@code restart --lost}. */
class RestartSelectionIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 3);

  @Test
  void globRestartsItsTasksAndTheirConsumersInOneEpoch() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("part/a", "printf a$V > a").outputs("a");
    workflow.addTask("part/b", "printf $(cat a)b$V > b").inputs("a").outputs("b");
    workflow.addTask("other", "printf c$V > c").outputs("c");
    workflow.addTask("join", "cat a b c > all").inputs("a", "b", "c").outputs("all");
    TestRun run = workflow.submit();
    long epoch = run.waitUntilSucceeded().path("epoch").asLong();
    assertThat(run.runCommand("restart", "--all", "absent*").expectExitCode(2).stderr())
        .contains("no task matches \"absent*\"");
    run.runCommand("restart", "--all", "part/*", "--command", "true").expectExitCode(2);

    run.runJson("restart", "--all", "part/*", "--env", "V=1");

    JsonNode status = run.waitUntilSucceeded();
    assertThat(status.path("epoch").asLong()).isEqualTo(epoch + 1);
    assertThat(cluster.getCli().run("history", run.id()).stdout()).contains("part/a and 1 more");
    assertThat(run.readArtifact("all")).isEqualTo("a1a1b1c");
    assertThat(run.getTask("other").path("attempt").asInt()).isEqualTo(1);
    assertThat(run.runJson("explain", "part/b").path("reason").asText()).contains("restarted it");
  }

  @Test
  void onlyLostTasksAreRestartedAndARepeatedRequestIsAcknowledged() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    List<String> tasks = List.of("a", "b", "c", "d", "e", "f");
    tasks.forEach(task -> workflow.addTask(task, "exec sleep 1000").cpus(0.1));
    TestRun run = workflow.submit();
    waitUntil(
        "all tasks run", () -> run.getStatus().at("/task_counts/running").asInt() == tasks.size());
    run.pause();
    Map<String, JsonNode> before = run.listTasks();
    String worker = before.get("a").path("worker").asText();
    List<String> lostTasks =
        tasks.stream()
            .filter(task -> before.get(task).path("worker").asText().equals(worker))
            .toList();
    cluster.killNode(worker);
    cluster.start();
    run.waitForTaskState("a", "lost");
    CommandRequest request =
        CommandRequest.newBuilder().setSelection("*", /* lost= */ true).build();

    RunStatus first = cluster.getClient().restartTask(run.id(), request);
    RunStatus repeated = cluster.getClient().restartTask(run.id(), request);

    assertThat(first.restart().superseded())
        .extracting(RestartResult.SupersededAttempt::task)
        .isEqualTo(lostTasks);
    assertThat(repeated.commandEpoch()).isEqualTo(first.commandEpoch());
    assertThat(repeated.countTasks(TaskStatus.FROZEN))
        .isPositive()
        .isEqualTo(tasks.size() - lostTasks.size());
    assertThat(cluster.getCli().runWithInput("restart --lost\n", "debug", run.id()).stdout())
        .contains("no lost task matches");
  }
}
