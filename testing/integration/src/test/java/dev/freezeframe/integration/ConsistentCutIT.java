package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRow;
import static dev.freezeframe.fixture.JsonRows.formatRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P2: in a cut, every message is received, in flight or not yet sent, and only one of these. */
class ConsistentCutIT {
  private static final int ACCOUNT_COUNT = 6;
  private static final int INITIAL_BALANCE = 1000;
  private static final int CUT_COUNT = 200;

  private static final String ACCOUNT =
      """
      import random
      task = freezeframe.connect(safepoints="cooperative")
      generator = random.Random(os.environ["FREEZEFRAME_TASK"])
      peers = os.environ["PEERS"].split()
      balance = int(os.environ["BALANCE"])
      task.set_state("balance", balance)
      append_line("opened", "")
      while not is_gate_open("end"):
          if balance > 0:
              amount = generator.randint(1, min(balance, 100))
              task.send(generator.choice(peers), str(amount).encode())
              time.sleep(0.001)  # A stop here would count the amount twice.
              balance -= amount
              task.set_state("balance", balance)
          try:
              balance += int(task.receive(timeout=0.01).payload)
              task.set_state("balance", balance)
          except TimeoutError:
              pass
          except AttributeError:  # End of stream: the peers have seen the gate.
              break
      for peer in peers:
          task.close_channel(peer)
      while (message := task.receive()) is not None:
          balance += int(message.payload)
      append_line("balances", balance)
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void balancesAndTransfersInFlightAddUpInEveryCut() throws Exception {
    TestRun run = submitBank();
    Random random = new Random(1);
    Set<Integer> distinctAmountsInFlight = new HashSet<>();

    for (int cutIndex = 0; cutIndex < CUT_COUNT; cutIndex++) {
      Thread.sleep(random.nextInt(30));
      long epoch = run.pauseThroughApi().epoch();
      JsonNode cut = run.readResource("snapshot");
      assertThat(formatRow(cut, "epoch", "complete")).isEqualTo(epoch + " true");
      int amountInFlight = sumTransfers(cut);
      assertThat(sumBalances(cut) + amountInFlight)
          .as("the total in %s", cut)
          .isEqualTo(ACCOUNT_COUNT * INITIAL_BALANCE);
      distinctAmountsInFlight.add(amountInFlight);
      run.resumeThroughApi();
    }

    assertThat(distinctAmountsInFlight).hasSizeGreaterThan(CUT_COUNT / 4);
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(probe.readLines("balances").stream().mapToInt(Integer::parseInt).sum())
        .isEqualTo(ACCOUNT_COUNT * INITIAL_BALANCE);
  }

  @Test
  void cutShowsExactlyTheUnreceivedMessagesAndDoesNotChange() {
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect()
            for number in range(1, 6):
                task.send("receiver", str(number).encode())
            append_line("ready", "")
            wait_for_gate("end")
            """)
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow,
        "receiver",
        """
        task = freezeframe.connect()
        task.receive()
        task.receive()
        append_line("ready", "")
        wait_for_gate("end")
        """);
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 2);

    run.pause();

    JsonNode cut = run.runJson("snapshot");
    assertThat(
            formatRows(run.runJson("channels").path("channels"), "sent", "received", "in_flight"))
        .containsExactly("5 2 3");
    JsonNode messages = run.runJson("messages", "sender", "receiver").path("messages");
    assertThat(formatRows(messages, "sequence")).containsExactly("3", "4", "5");
    assertThat(messages.valueStream().map(ConsistentCutIT::parseAmount)).containsExactly(3, 4, 5);
    assertThat(cut.path("channels").path(0).path("messages")).isEqualTo(messages);
    assertThat(run.runJson("snapshot")).isEqualTo(cut);
    probe.openGate("end");
    run.resume();
    run.waitUntilSucceeded();
  }

  private TestRun submitBank() {
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      String[] peers = {
        "account" + (index + 1) % ACCOUNT_COUNT, "account" + (index + 3) % ACCOUNT_COUNT
      };
      probe
          .addPythonTask(workflow, "account" + index, ACCOUNT)
          .env("PEERS", String.join(" ", peers))
          .env("BALANCE", INITIAL_BALANCE)
          .sendsTo(peers);
    }
    TestRun run = workflow.submit();
    probe.waitForLines("opened", ACCOUNT_COUNT);
    return run;
  }

  private static int sumBalances(JsonNode cut) {
    return cut.path("tasks")
        .valueStream()
        .mapToInt(task -> task.requiredAt("/variables/balance").asInt())
        .sum();
  }

  private static int sumTransfers(JsonNode cut) {
    int sum = 0;
    for (JsonNode channel : cut.required("channels")) {
      List<String> expectedSequences =
          LongStream.rangeClosed(
                  channel.required("received").asLong() + 1, channel.required("sent").asLong())
              .mapToObj(Long::toString)
              .toList();
      assertThat(formatRows(channel.path("messages"), "sequence")).isEqualTo(expectedSequences);
      sum += channel.path("messages").valueStream().mapToInt(ConsistentCutIT::parseAmount).sum();
    }
    return sum;
  }

  private static int parseAmount(JsonNode message) {
    byte[] payload = Base64.getDecoder().decode(message.required("payload_base64").asText());
    return Integer.parseInt(new String(payload, UTF_8));
  }
}
