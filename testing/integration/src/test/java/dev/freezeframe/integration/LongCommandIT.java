package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The command of {@code exec} is a part of its URL. */
class LongCommandIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 3, "--workers", 2);

  @Test
  void everyReplicaAcceptsACommandUpToTheLimit() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", probe.createCommand("wait_for_gate end"));
    TestRun run = workflow.submit();
    probe.waitForStart("link");
    ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());
    String argument = "x".repeat(60_000);

    for (URI endpoint : config.endpoints()) {
      Path file = cluster.createDirectory("config").resolve("client.json");
      Files.writeString(file, config.withEndpoints(List.of(endpoint)).toJson());
      CommandResult result =
          cluster.getCli().run("exec", "--config", file, run.id(), "link", "--", "echo", argument);

      assertThat(result.expectSuccess().stdout()).isEqualTo(argument + "\n");
    }
    CommandResult refused =
        cluster.getCli().run("exec", run.id(), "link", "--", "echo", argument, argument);
    assertThat(refused.stderr()).contains("exceeds the limit of 64 KiB");
  }
}
