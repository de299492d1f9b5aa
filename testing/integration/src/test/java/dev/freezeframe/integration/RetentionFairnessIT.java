package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A user who submits many runs is refused, and deletes nothing of another user. */
class RetentionFairnessIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "--coordinators", 1, "--workers", 2, "--set", "retention-memory-bytes=100000");

  @Test
  void refusesTheUserWhoFillsTheLimitAndKeepsEveryRun() {
    Path config = cluster.createDirectory("alice").resolve("alice.json");
    cluster
        .getCli()
        .run("token", "create", "alice", "--role", "engineer", "--output", config)
        .expectSuccess();
    TestWorkflow nightly = cluster.createWorkflow();
    nightly.addTask("build", "echo result > out").outputs("out");
    nightly.addTask("test", "exit 1").inputs("out");
    Object[] options = {"--config", config, "--on-failure", "hold", "--idempotency-key", "nightly"};
    TestRun held = nightly.submit(options);
    held.waitUntilFailed();
    TestWorkflow small = cluster.createWorkflow();
    small.addTask("task", "true");
    TestRun first = small.submit("--idempotency-key", "first");

    waitUntil("a submission is refused", () -> catchThrowable(small::submit) != null);

    assertThatThrownBy(small::submit)
        .hasMessageContainingAll("the finished runs of user admin", "coordinator memory");
    assertThat(small.submit("--idempotency-key", "first").id()).isEqualTo(first.id());
    assertThat(nightly.submit(options).id()).isEqualTo(held.id());
    assertThat(held.readArtifact("out")).isEqualTo("result\n");
    small.submit("--config", config).waitUntilSucceeded();
  }
}
