package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4: the receiver's current attempt gets each message of the sender's current attempt once. */
class ExactlyOnceIT {
  private static final List<String> SENDERS = List.of("left", "right");

  private static final String SENDER =
      """
      task = freezeframe.connect()
      name = os.environ["FREEZEFRAME_TASK"]
      count = 0
      while count < 100 or not is_gate_open(name):
          count += 1
          task.send("receiver", f"{name} {attempt} {count}".encode())
          append_line(f"sent-{name}-{attempt}", f"{name} {attempt} {count}")
          time.sleep(0.001)
      """;

  private static final String RECEIVER =
      """
      task = freezeframe.connect()
      while (message := task.receive()) is not None:
          text = message.payload.decode()
          assert text == f"{message.sender} {message.sender_attempt} {message.sequence}"
          append_line(f"received-{attempt}", text)
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 1);

  private final TaskProbe probe = cluster.createProbe();
  private final TestRun run = submitRun();

  @Test
  void freezesNeitherLoseNorDuplicateMessages() throws Exception {
    Random random = new Random(1);
    for (int cycle = 0; cycle < 50; cycle++) {
      Thread.sleep(random.nextInt(30));
      run.pauseThroughApi(random.nextBoolean() ? Polling.TIMEOUT : Duration.ZERO);
      run.resumeThroughApi();
    }

    finishAndExpectDelivery(1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedReceiverGetsTheLogsOfLiveAndFinishedSenders(boolean paused) {
    probe.openGate("right");
    run.waitForTaskState("right", "succeeded");

    restartTask("receiver", paused);
    List<String> receivedBySupersededAttempt = probe.readLines("received-1");

    finishAndExpectDelivery(1, 2);
    assertThat(probe.readLines("received-1")).isEqualTo(receivedBySupersededAttempt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedSenderSupersedesTheReceiverButNotTheOtherSender(boolean paused) {
    restartTask("left", paused);

    finishAndExpectDelivery(2, 2);
  }

  private TestRun submitRun() {
    TestWorkflow workflow = cluster.createWorkflow();
    SENDERS.forEach(sender -> probe.addPythonTask(workflow, sender, SENDER).sendsTo("receiver"));
    probe.addPythonTask(workflow, "receiver", RECEIVER);
    TestRun submitted = workflow.submit();
    waitUntil(
        "messages of both senders have arrived",
        () -> probe.readLines("received-1").containsAll(List.of("left 1 1", "right 1 1")));
    return submitted;
  }

  private void restartTask(String taskId, boolean paused) {
    if (paused) {
      run.pauseThroughApi();
    }
    run.runJson("restart", taskId);
    if (paused) {
      run.resumeThroughApi();
    }
  }

  private void finishAndExpectDelivery(int leftAttempt, int receiverAttempt) {
    SENDERS.forEach(probe::openGate);
    run.waitUntilSucceeded();

    assertThat(probe.listStartedAttempts("left")).hasSize(leftAttempt);
    assertThat(probe.listStartedAttempts("right")).hasSize(1);
    assertThat(probe.listStartedAttempts("receiver")).hasSize(receiverAttempt);
    Map<String, List<String>> receivedBySender =
        probe.readLines("received-" + receiverAttempt).stream()
            .collect(Collectors.groupingBy(line -> line.substring(0, line.indexOf(' '))));
    assertThat(receivedBySender)
        .containsOnly(
            entry("left", probe.readLines("sent-left-" + leftAttempt)),
            entry("right", probe.readLines("sent-right-1")));
  }
}
