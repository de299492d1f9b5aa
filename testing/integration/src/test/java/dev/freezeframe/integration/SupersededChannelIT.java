package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What inspection shows of a channel after one of its ends has been stopped or restarted. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SupersededChannelIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 1);

  private final TaskProbe probe = cluster.createProbe();

  @Test
  @Order(1)
  void failedRunShowsWhatItsReceiverHadReceivedFromAStoppedSender() {
    TestRun run = submitChannel("raise SystemExit(3)");

    run.waitUntilFailed();

    JsonNode channel = run.runJson("channels").at("/channels/0");
    assertThat(channel.path("received").asLong()).isEqualTo(5);
    assertThat(channel.path("sender_attempt").asInt()).isEqualTo(1);
  }

  @Test
  @Order(1)
  void messagesOfAStoppedSenderAreUnavailable() {
    TestRun run = submitChannel("raise SystemExit(3)");
    run.waitUntilFailed();

    JsonNode page = run.runCommand("messages", "sender", "receiver").parseJson();

    assertThat(page.path("complete").asBoolean()).as("complete in %s", page).isFalse();
    assertThat(formatRows(page.path("unavailable"), "task", "attempt", "reason"))
        .containsExactly("sender 1 messages_unreadable");
  }

  /** Runs last, because it kills a worker. */
  @Test
  @Order(2)
  void replayedMessagesSurviveTheirSendersWorker() {
    TestRun run = submitChannel("append_line('received', '')\ntask.receive()");
    probe.waitForLines("received", 1);
    String senderWorker = run.getTask("sender").path("worker").asText();
    String receiverWorker = run.getTask("receiver").path("worker").asText();
    run.pause();
    cluster.suspendNode(receiverWorker);
    run.runCommand("restart", "receiver", "--timeout", "300ms");
    cluster.resumeNode(receiverWorker);
    run.waitUntilFrozen();

    cluster.killNode(senderWorker);

    JsonNode page = run.runCommand("messages", "sender", "receiver").parseJson();
    assertThat(page.path("messages")).hasSize(5);
  }

  private TestRun submitChannel(String receiverEnd) {
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            for number in range(5):
                task.send("receiver", b"message")
                wait_for_gate(f"received-{number}")
            wait_for_gate("end")
            """)
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow,
        "receiver",
        "task = freezeframe.connect()\nfor number in range(5):\n    task.receive()\n    append_line('count', '')\n"
            + receiverEnd);
    TestRun run = workflow.submit();
    // One message per pull, so that the pulls report what has been consumed.
    for (int number = 0; number < 5; number++) {
      probe.waitForLines("count", number + 1);
      probe.openGate("received-" + number);
    }
    return run;
  }
}
