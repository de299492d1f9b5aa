package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.client.ApiCall;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Users share two workers with one slot each. */
class SharingIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 1);

  private final TaskProbe probe = cluster.createProbe();

  @Test
  void shortBuildFinishesWhileASaturatingRunHasEverySlot() {
    TestRun nightly = createGatedWorkflow().submit("--priority", "low");
    probe.waitForLines("starts", 2);
    TestWorkflow build = cluster.createWorkflow();
    build.addTask("compile", "echo 1 > object").outputs("object");
    build.addTask("link", "cp object binary").inputs("object").outputs("binary");

    build.submit().waitUntilSucceeded();

    assertThat(cluster.runJson("list").findValuesAsText("priority")).contains("low", "normal");
    probe.openGate("end");
    nightly.waitUntilSucceeded();
    assertThat(probe.readLines("starts")).hasSize(3);
  }

  @Test
  void slotQuotaSurvivesANewTokenAndEndsWithItsRemoval() {
    createUser("alice");
    cluster.getCli().run("token", "quota", "alice", "--slots", 1).expectSuccess();
    Path config = createUser("alice", "--replace");
    TestRun run = createGatedWorkflow().submit("--config", config);
    probe.waitForLines("starts", 1);

    assertThat(run.getTask("third").path("waiting_detail").asText()).contains("quota of alice");
    assertThat(probe.readLines("starts")).hasSize(1);
    cluster.getCli().run("token", "quota", "alice").expectSuccess();

    probe.waitForLines("starts", 2);
    probe.openGate("end");
    run.waitUntilSucceeded();
  }

  @Test
  void storageQuotaRefusesOnlyItsUserAndDeletesNothing() {
    Path config = createUser("bob");
    cluster.getCli().run("token", "quota", "bob", "--storage", "100KiB").expectSuccess();
    TestWorkflow large = cluster.createWorkflow();
    large.addTask("task", "head -c 1000000 /dev/urandom > data").outputs("data");
    TestRun run = large.submit("--config", config);
    run.waitUntilSucceeded();
    TestWorkflow small = cluster.createWorkflow();
    small.addTask("task", "true");

    waitUntil(
        "a submission is refused",
        () -> catchThrowable(() -> small.submit("--config", config)) != null);

    assertThatThrownBy(() -> small.submit("--config", config))
        .hasMessageContainingAll("the finished runs of user bob", "the limit of 102400");
    small.submit().waitUntilSucceeded();
    assertThat(run.downloadArtifacts().resolve("data")).hasSize(1_000_000);
  }

  @Test
  void listAndMetricsShowWhatAPausedRunHolds() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("finished", "true").memory("16MiB");
    workflow
        .addTask("frozen", probe.createCommand("echo >> $PROBE/starts; wait_for_gate end"))
        .memory("64MiB")
        .needs("finished");
    TestRun run = workflow.submit();
    probe.waitForLines("starts", 1);
    run.pause();

    assertThat(cluster.getCli().run("list").expectSuccess().stdout())
        .contains("attempts: 1, reserved memory: 64");
    assertThat(cluster.getClient().getConnection().send(ApiCall.get("/metrics")))
        .asString(UTF_8)
        .contains(
            "freezeframe_pause_seconds{run=\"" + run.id() + "\",user=\"admin\"}",
            "freezeframe_pause_memory_bytes{run=\"" + run.id() + "\",user=\"admin\"} 6.7108864E7");

    run.resume();
    assertThat(cluster.runJson("list").path("paused_runs")).isEmpty();
    probe.openGate("end");
    run.waitUntilSucceeded();
  }

  private TestWorkflow createGatedWorkflow() {
    TestWorkflow workflow = cluster.createWorkflow();
    for (String task : List.of("first", "second", "third")) {
      workflow.addTask(task, probe.createCommand("echo >> $PROBE/starts; wait_for_gate end"));
    }
    return workflow;
  }

  private static Path createUser(String name, String... options) {
    Path config = cluster.createDirectory(name).resolve("client.json");
    Object[] arguments =
        Stream.concat(Stream.of("token", "create", name, "--output", config), Stream.of(options))
            .toArray();
    cluster.getCli().run(arguments).expectSuccess();
    return config;
  }
}
