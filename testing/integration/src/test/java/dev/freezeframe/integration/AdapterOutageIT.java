package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The debug adapter, when the coordinator fails between an event and the adapter's queries. */
class AdapterOutageIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private Process adapter;
  private Path outputFile;
  private int sequence;

  @AfterEach
  void killAdapter() {
    adapter.destroyForcibly();
  }

  @Test
  void stopIsShownAndContinuedAfterTheOutage() throws IOException {
    outputFile = cluster.createDirectory("adapter").resolve("output");
    adapter =
        cluster.getCli().createProcessBuilder("dap").redirectOutput(outputFile.toFile()).start();
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", probe.createCommand("wait_for_gate end"));
    TestRun run = workflow.submit();
    probe.waitForStart("link");
    sendRequest("initialize", "{\"adapterID\": \"freezeframe\"}");
    sendRequest("attach", "{\"run\": \"" + run.id() + "\"}");
    waitForOutput("\"initialized\"");
    sendRequest("configurationDone", "{}");
    waitForOutput("\"continued\"");

    sendSignal("STOP");
    run.pause();
    run.waitUntilFrozen();
    cluster.killNode(cluster.findLeader().id());
    sendSignal("CONT");
    waitForOutput("Cannot show the state of the run");
    cluster.start();

    waitForOutput("\"stopped\"");
    sendRequest("continue", "{\"threadId\": 1}");
    waitUntil("the run is resumed", () -> run.getState().equals("running"));
  }

  @Test
  void breakpointWhoseReplyWasLostIsDeleted() throws IOException {
    outputFile = cluster.createDirectory("adapter").resolve("output");
    adapter =
        cluster.getCli().createProcessBuilder("dap").redirectOutput(outputFile.toFile()).start();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", "true");
    TestRun run = workflow.submit("--paused");
    String coordinator = cluster.findLeader().id();
    sendRequest("initialize", "{\"adapterID\": \"freezeframe\"}");
    sendRequest("attach", "{\"run\": \"" + run.id() + "\"}");
    waitForOutput("\"initialized\"");
    // Leaves an open connection, on which the next request reaches the suspended coordinator.
    sendRequest("setExceptionBreakpoints", "{\"filters\": [\"timeout\"]}");
    waitForOutput("\"verified\":true");
    cluster.suspendNode(coordinator);
    sendRequest("setFunctionBreakpoints", "{\"breakpoints\": [{\"name\": \"link\"}]}");
    waitForOutput("\"verified\":false");
    cluster.resumeNode(coordinator);
    waitUntil(
        "the request has taken effect", () -> run.getStatus().path("breakpoints").size() == 2);

    sendRequest("setFunctionBreakpoints", "{\"breakpoints\": []}");

    waitUntil("the breakpoint is deleted", () -> run.getStatus().path("breakpoints").size() == 1);
  }

  private void sendRequest(String command, String arguments) throws IOException {
    String body =
        "{\"seq\": %d, \"type\": \"request\", \"command\": \"%s\", \"arguments\": %s}"
            .formatted(++sequence, command, arguments);
    adapter
        .getOutputStream()
        .write(("Content-Length: " + body.length() + "\r\n\r\n" + body).getBytes(UTF_8));
    adapter.getOutputStream().flush();
  }

  private void waitForOutput(String text) {
    waitUntil("the adapter has sent " + text, () -> Files.readString(outputFile).contains(text));
  }

  private void sendSignal(String name) {
    CommandRunner.forProgram("/bin/sh", "-c", "kill -s \"$0\" \"$1\"")
        .run(name, adapter.pid())
        .expectSuccess();
  }
}
