package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reading tasks, counters and messages from live workers, saved logs and backups. */
class InspectionIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 3);

  private static final int SENT_COUNT = 50_000;
  private static final int RECEIVED_COUNT = 10;

  private TestRun run;

  /** Submits a live and a finished sender, a receiver that stops reading, and a pending task. */
  @BeforeEach
  void submitRun() {
    String sendSource =
        """
        import freezeframe, time
        task = freezeframe.connect()
        task.send_batch("%s", [str(sequence).encode() for sequence in range(1, %d + 1)])
        task.set_state("ready", True)
        time.sleep(%d)
        """;
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addPythonTask("sender", sendSource.formatted("receiver", SENT_COUNT, 3600))
        .sendsTo("receiver");
    workflow.addPythonTask("finished", sendSource.formatted("pending", 3, 0)).sendsTo("pending");
    workflow.addPythonTask(
        "receiver",
        """
        import freezeframe, time
        task = freezeframe.connect()
        for _ in range(%d):
            task.receive()
        task.set_state("ready", True)
        time.sleep(3600)
        """
            .formatted(RECEIVED_COUNT));
    workflow.addTask("pending", "true").needs("receiver");
    run = workflow.submit();
    run.waitForTaskState("finished", "succeeded");
    for (String task : List.of("sender", "receiver")) {
      waitUntil(
          task + " is ready",
          () -> run.runJson("inspect", task).at("/variables/ready").asBoolean());
    }
  }

  @AfterEach
  void cancelRun() {
    run.runCommand("cancel");
    cluster.start();
  }

  @Test
  void cutJoinsLiveFinishedAndPendingTasks() {
    assertThat(run.runJson("channels").path("complete").asBoolean()).isFalse();
    assertThat(run.runJson("inspect", "sender").path("live").asBoolean()).isTrue();
    run.pause();

    JsonNode snapshot = run.runJson("snapshot");

    assertThat(snapshot.path("complete").asBoolean()).isTrue();
    assertThat(snapshot.path("tasks"))
        .extracting(task -> task.path("state").asText())
        .containsExactly("frozen", "succeeded", "frozen", "pending");
    assertThat(snapshot.at("/tasks/0/processes").findValuesAsText("command"))
        .anyMatch(command -> command.contains("python"));
    assertThat(decodePayloads(snapshot.at("/channels/0")))
        .isEqualTo(listNumbers(RECEIVED_COUNT + 1, SENT_COUNT));
    assertThat(decodePayloads(snapshot.at("/channels/1"))).isEqualTo(listNumbers(1, 3));
    assertThat(run.runJson("snapshot")).isEqualTo(snapshot);
  }

  @Test
  void restartOfReceiverPutsReceivedMessagesBackInFlight() throws IOException {
    long firstEpoch = run.pause().path("epoch").asLong();

    JsonNode range = run.runJson("restart", "receiver").at("/restart/message_ranges/0");
    run.waitUntilFrozen();

    assertThat(range.path("action").asText()).isEqualTo("replayed");
    assertThat(range.path("last_sequence").asInt()).isEqualTo(RECEIVED_COUNT);
    assertThat(decodePayloads(run.runJson("messages", "sender", "receiver")))
        .isEqualTo(listNumbers(1, SENT_COUNT));
    try (FreezeframeClient client =
        FreezeframeClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
      InspectionClient inspection = new InspectionClient(client.getConnection());
      assertThatThrownBy(
              () -> inspection.listMessages(run.id(), "sender", "receiver", 0, 10, firstEpoch))
          .hasMessageContaining("the cut of epoch %d is no longer current", firstEpoch);
    }
  }

  @Test
  void cutSurvivesDeathOfWorkerAndNamesWhatDiesWithItsBackup() {
    run.pause();
    JsonNode snapshot = run.runJson("snapshot");
    String senderWorker = snapshot.at("/tasks/0/worker").asText();

    waitUntil("the cut is replicated", () -> run.getStatus().path("cut_replicated").asBoolean());
    for (JsonNode task : snapshot.path("tasks")) {
      if (task.path("state").asText().equals("frozen")
          && task.path("worker").asText().equals(senderWorker)) {
        ((ObjectNode) task).put("from_copy", true).putArray("processes");
      }
    }

    cluster.suspendNode(senderWorker);
    assertThat(run.runJson("snapshot")).isEqualTo(snapshot);
    cluster.killNode(senderWorker);
    assertThat(run.runJson("snapshot")).isEqualTo(snapshot);

    cluster.listWorkers().stream()
        .map(ClusterNode::id)
        .filter(id -> !id.equals(senderWorker))
        .forEach(cluster::killNode);
    assertThat(run.runJson("channels").at("/channels/0/in_flight").asInt())
        .isEqualTo(SENT_COUNT - RECEIVED_COUNT);
    cluster.killNode(cluster.findLeader().id());
    JsonNode channels = run.runCommand("channels").parseJson();
    assertThat(channels.path("complete").asBoolean(true)).isFalse();
    assertThat(channels.path("unavailable").findValuesAsText("task"))
        .containsExactlyInAnyOrder("sender", "receiver");
    assertThat(channels.at("/channels/0/in_flight").isNull()).isTrue();
    assertThat(channels.at("/channels/1/in_flight").asInt()).isEqualTo(3);
  }

  private static List<String> decodePayloads(JsonNode channel) {
    return channel.path("messages").findValuesAsText("payload_base64").stream()
        .map(payload -> new String(Base64.getDecoder().decode(payload), UTF_8))
        .toList();
  }

  private static List<String> listNumbers(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).toList();
  }
}
