package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java library and the socket protocol, used by sandboxed tasks. */
class TaskApiIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  /** A larger count turns the Java test into the throughput measurement. */
  private static final int MESSAGE_COUNT = Integer.getInteger("freezeframe.messages", 10_000);

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void javaTasksExchangeMessagesInOrder(int batchSize) {
    TestWorkflow workflow = cluster.createWorkflow();
    addJavaTask(workflow, "sender", "send", batchSize).sendsTo("receiver");
    addJavaTask(workflow, "receiver", "receive", batchSize).sendsTo("sender");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    // Both JVMs have the same PID in their namespaces, which must not cause a lock warning.
    assertThat(run.runJson("logs", "sender").path("log").asText()).isEmpty();
    assertThat(run.runJson("logs", "receiver").path("log").asText()).isEmpty();
    JsonNode receiver = run.runJson("inspect", "receiver");
    assertThat(receiver.at("/received/sender").asInt()).isEqualTo(MESSAGE_COUNT);
    System.out.printf(
        "batch size %d, %s to %s: %s messages/s%n",
        batchSize,
        run.getTask("sender").path("worker").asText(),
        receiver.path("worker").asText(),
        receiver.at("/variables/messages_per_second"));
  }

  @Test
  void inspectShowsALongNumberAndALongKey() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addPythonTask(
        "task",
        """
        import freezeframe
        task = freezeframe.connect()
        task.set_state("number", 10 ** 4000)
        task.set_state("table", {chr(0x20AC) * 50_000: 1})
        """);
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    JsonNode variables =
        Json.getMapper()
            .readTree(run.runCommand("inspect", "task").expectSuccess().stdout())
            .path("variables");

    assertThat(variables.path("number").asText()).isEqualTo("1" + "0".repeat(4000));
    assertThat(variables.path("table").path("€".repeat(50_000)).asInt()).isOne();
  }

  @Test
  void malformedFramesHarmNeitherWorkerNorOtherConnections() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addPythonTask(
            "sender",
            """
            import freezeframe, os, random, socket, struct
            task = freezeframe.connect()
            random.seed(1)
            for index in range(500):
                body = bytes([random.randrange(8)]) + random.randbytes(random.randrange(12))
                length = random.choice([len(body), len(body) - 1, len(body) + 5, 0xFFFFFFFF])
                with socket.socket(socket.AF_UNIX) as connection:
                    connection.connect(os.environ["FREEZEFRAME_SOCKET"])
                    connection.sendall(struct.pack(">I", length) + body)
                task.send("receiver", b"%d" % index)
            """)
        .sendsTo("receiver");
    workflow
        .addPythonTask(
            "receiver",
            """
            import freezeframe
            numbers = [int(message.payload) for message in iter(freezeframe.connect().receive, None)]
            open("in_order", "w").write(str(numbers == list(range(500))))
            """)
        .outputs("in_order");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    assertThat(run.readArtifact("in_order")).isEqualTo("True");
  }

  private static TestWorkflow.TaskBuilder addJavaTask(
      TestWorkflow workflow, String taskId, String role, int batchSize) {
    String arguments = "%s %d %d".formatted(role, MESSAGE_COUNT, batchSize);
    return JavaTasks.addEnvironment(
        workflow.addTask(taskId, JavaTasks.createCommand(NumberedMessagesTask.class, arguments)));
  }
}
