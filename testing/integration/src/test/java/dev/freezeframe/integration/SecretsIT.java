package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tokens and private keys reach neither tasks nor logs. */
class SecretsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2)
          .withEnvironment("FREEZEFRAME_LOG_LEVEL", "debug")
          .withEnvironment("OPERATOR_SECRET", "operator-secret-value");

  @Test
  void logsAndTaskEnvironmentsContainNoSecret() throws IOException {
    List<String> secrets = listSecrets();
    secrets.add("operator-secret-value");
    secrets.add(
        cluster
            .getCli()
            .run("token", "create", "alice", "--role", "engineer", "--json")
            .expectSuccess()
            .parseJson()
            .required("token")
            .asText());

    String environment = runTask("env");

    assertThat(environment).contains("FREEZEFRAME_TASK=").doesNotContain(secrets);
    for (ClusterNode node : cluster.listNodes()) {
      assertThat(cluster.readNodeLog(node.id())).isNotEmpty().doesNotContain(secrets);
    }
  }

  @Test
  void tasksReadNoSecretInTheClusterDirectory() throws IOException {
    assumeTrue(
        !runTask("pwd").startsWith(cluster.getDirectory().toString()),
        "namespaces are not permitted");
    String command = "find " + cluster.getDirectory() + " -maxdepth 2 -type f -exec cat {} +";
    assertThat(runTask(command)).isEmpty();

    Files.writeString(cluster.getDirectory().resolve("notes.txt"), "a user's file");

    assertThat(runTask(command)).isEqualTo("a user's file");
  }

  @Test
  @KnownIssue("task-without-namespaces-reads-credentials")
  void tasksWithoutNamespacesReadNoKey() {
    try (TestCluster unisolated =
        new TestCluster("--coordinators", 1, "--workers", 2, "--sandbox", "none").start()) {
      Path keyFile = unisolated.getDirectory().resolve("worker-1/node-key.pem");
      TestWorkflow workflow = unisolated.createWorkflow();
      workflow
          .addTask("probe", "grep -cs 'PRIVATE KEY' " + keyFile + " > out; true")
          .outputs("out");
      TestRun run = workflow.submit();
      run.waitUntilSucceeded();

      assertThat(run.readArtifact("out").strip()).isIn("", "0");
    }
  }

  @Test
  void rotatedTokenKeepsItsRole() {
    cluster.getCli().run("token", "create", "prometheus", "--role", "viewer").expectSuccess();

    cluster.getCli().run("token", "create", "prometheus", "--replace").expectSuccess();

    assertThat(cluster.getCli().run("token", "list").expectSuccess().stdout())
        .containsPattern("prometheus +viewer");
  }

  private static String runTask(String command) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", command + " > out").outputs("out");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    return run.readArtifact("out");
  }

  private static List<String> listSecrets() throws IOException {
    Path directory = cluster.getDirectory();
    List<String> secrets = new ArrayList<>();
    secrets.add(ClientConfig.load(cluster.getClientConfigFile()).token());
    secrets.add(Files.readString(directory.resolve("join-token")).split("\\.", -1)[1]);
    for (String keyFile :
        List.of(
            "coordinator-1/ca-key.pem",
            "coordinator-1/node-key.pem",
            "worker-1/node-key.pem",
            "worker-2/node-key.pem")) {
      secrets.add(Files.readAllLines(directory.resolve(keyFile)).get(1));
    }
    return secrets;
  }
}
