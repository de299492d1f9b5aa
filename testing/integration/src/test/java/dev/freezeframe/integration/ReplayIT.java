package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender that runs again disturbs its receivers only if its messages differ. */
class ReplayIT {
  private static final int MEMBER_COUNT = 6;
  private static final int TOKEN_COUNT = 40;

  /**
   * Passes each token on to one of two successors, and to the judge after 20 hops. The payloads and
   * the routes depend on the order of all earlier inputs.
   */
  private static final String MEMBER =
      """
      import hashlib
      task = freezeframe.connect()
      name = os.environ["FREEZEFRAME_TASK"]
      successors = os.environ["SUCCESSORS"].split()
      state = name + (str(attempt) if os.environ["IS_STAMPED"] == "true" else "")
      while (message := task.receive()).payload != b"end":
          append_line(f"received-{name}-{attempt}-{message.sender}", message.payload.decode())
          state = hashlib.sha256(state.encode() + message.payload).hexdigest()[:12]
          hop_count = int(message.payload.split()[0]) + 1
          receiver = successors[int(state, 16) % 2] if hop_count < 20 else "judge"
          append_line(f"sent-{name}-{attempt}-{receiver}", f"{hop_count} {state}")
          task.send(receiver, f"{hop_count} {state}".encode())
      """;

  /** Starts two batches of tokens, and ends the members once all tokens have returned. */
  private static final String JUDGE =
      """
      task = freezeframe.connect()
      members = os.environ["MEMBERS"].split()
      for batch in range(2):
          while batch == 1 and not is_gate_open("second"):
              time.sleep(0.05)
          for token in range(int(os.environ["TOKEN_COUNT"])):
              receiver = members[token % len(members)]
              append_line(f"sent-judge-{attempt}-{receiver}", f"0 {batch}.{token}")
              task.send(receiver, f"0 {batch}.{token}".encode())
          for token in range(int(os.environ["TOKEN_COUNT"])):
              message = task.receive()
              append_line(f"received-judge-{attempt}-{message.sender}", message.payload.decode())
          append_line("batches", str(batch))
      for member in members:
          task.send(member, b"end")
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 3);

  private final TaskProbe probe = cluster.createProbe();
  private final List<String> members =
      IntStream.range(0, MEMBER_COUNT).mapToObj(index -> "member-" + index).toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killedWorkerRerunsItsNeighborsOnlyIfTheMessagesDiffer(boolean isStamped) {
    TestRun run = submitRing(isStamped);
    probe.waitForLines("batches", 1);
    Map<String, JsonNode> before = run.listTasks();
    String judgeWorker = before.get("judge").path("worker").asText();
    String victim =
        members.stream()
            .map(member -> before.get(member).path("worker").asText())
            .filter(worker -> !worker.equals(judgeWorker))
            .findFirst()
            .orElseThrow();

    cluster.killNode(victim);
    cluster.start();
    probe.openGate("second");

    run.waitUntilSucceeded();
    Map<String, JsonNode> after = run.listTasks();
    before.forEach(
        (task, state) -> {
          int lossCount = state.path("worker").asText().equals(victim) ? 1 : 0;
          assertThat(after.get(task).path("attempt").asInt())
              .as("the attempt of %s", task)
              .isEqualTo(1 + lossCount + (isStamped ? 1 : 0));
        });
    assertEveryMessageWasDelivered(after);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "changed"})
  void restartSuspendsAFrozenReceiverUntilTheMessagesAreCompared(String replayedPayload) {
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            task.send("receiver", os.environ["PAYLOAD"].encode())
            while int(attempt) == 1:
                time.sleep(1)
            task.send("receiver", b"last")
            """)
        .env("PAYLOAD", "first")
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow,
        "receiver",
        """
        task = freezeframe.connect()
        while (message := task.receive()) is not None:
            append_line(f"received-{attempt}", f"{message.sequence} {message.payload.decode()}")
        """);
    TestRun run = workflow.submit();
    probe.waitForLines("received-1", 1);
    run.pauseThroughApi();

    run.runJson("restart", "sender", "--env", "PAYLOAD=" + replayedPayload);

    run.waitUntilFrozen();
    assertThat(run.getTask("receiver").path("waiting_on").asText()).isEqualTo("revalidation");
    JsonNode channel = run.runJson("channels").at("/channels/0");
    assertThat(List.of("sender_attempt", "sent", "received", "in_flight", "unrepeated"))
        .map(key -> channel.path(key).asInt())
        .containsExactly(2, 1, 1, 0, 1);
    run.resumeThroughApi();
    run.waitUntilSucceeded();
    int attempt = replayedPayload.equals("first") ? 1 : 2;
    assertThat(probe.listStartedAttempts("receiver")).hasSize(attempt);
    assertThat(probe.readLines("received-" + attempt))
        .containsExactly("1 " + replayedPayload, "2 last");
  }

  private TestRun submitRing(boolean isStamped) {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      String first = members.get((index + 1) % MEMBER_COUNT);
      String second = members.get((index + 3) % MEMBER_COUNT);
      probe
          .addPythonTask(workflow, members.get(index), MEMBER)
          .env("SUCCESSORS", first + " " + second)
          .env("IS_STAMPED", isStamped)
          .sendsTo(first, second, "judge");
    }
    probe
        .addPythonTask(workflow, "judge", JUDGE)
        .env("MEMBERS", String.join(" ", members))
        .env("TOKEN_COUNT", TOKEN_COUNT)
        .sendsTo(members.toArray(String[]::new));
    return workflow.submit();
  }

  private void assertEveryMessageWasDelivered(Map<String, JsonNode> tasks) {
    int messageCount = 0;
    for (String sender : tasks.keySet()) {
      for (String receiver : tasks.keySet()) {
        List<String> sent =
            probe.readLines(
                "sent-%s-%s-%s".formatted(sender, tasks.get(sender).path("attempt"), receiver));
        assertThat(
                probe.readLines(
                    "received-%s-%s-%s"
                        .formatted(receiver, tasks.get(receiver).path("attempt"), sender)))
            .as("the messages from %s to %s", sender, receiver)
            .isEqualTo(sent);
        messageCount += sent.size();
      }
    }
    assertThat(messageCount).isEqualTo(2 * TOKEN_COUNT * 21);
  }
}
