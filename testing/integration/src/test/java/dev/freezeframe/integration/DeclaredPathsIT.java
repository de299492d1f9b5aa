package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A task gets exactly its declared inputs, and succeeds only with all of its declared outputs. */
class DeclaredPathsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void anArtifactReplacesTheLocalDirectoryAtItsPath() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("project/source", "");
    workflow.writeSource("project/dist/removed", "");
    workflow
        .addTask("producer", "mkdir project/dist; touch project/dist/new")
        .outputs("project/dist");
    workflow
        .addTask("consumer", "find project -type f | sort > listing")
        .inputs("project", "project/dist")
        .outputs("listing");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    assertThat(run.readArtifact("listing")).isEqualTo("project/dist/new\nproject/source\n");
  }

  @Test
  void anOutputInsideAnotherIsRequiredAndHasItsParents() {
    TestWorkflow complete = cluster.createWorkflow();
    complete.addTask("link", "touch dist/bin/app").outputs("dist", "dist/bin/app");
    TestWorkflow incomplete = cluster.createWorkflow();
    incomplete.addTask("link", "mkdir -p dist; touch dist/app.map").outputs("dist", "dist/app");

    complete.submit().waitUntilSucceeded();
    assertThat(incomplete.submit().waitUntilFailed().toString()).contains("dist/app");
  }

  @Test
  void anOutputThatIsNestedTooDeeplyFailsItsTask() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("generate", "mkdir -p " + "a/".repeat(1900)).outputs("a");

    assertThat(workflow.submit().waitUntilFailed().toString()).contains("more than 512 levels");
  }

  @Test
  void aTaskDoesNotSucceedBeforeItsSleepingJobHasWritten() {
    expectCompleteOutputOrFailure("(sleep 9; echo last >> rows)");
  }

  @Test
  void aTaskDoesNotSucceedBeforeItsIdleServerHasWritten() {
    expectCompleteOutputOrFailure(
        """
        python3 -c 'import socket, time
        server = socket.create_server(("127.0.0.1", 0))
        time.sleep(15)
        open("rows", "a").write("last\\n")'\
        """);
  }

  @Test
  void aTaskDoesNotSucceedBeforeALongTimeoutOfItsIdleServerHasExpired() {
    expectCompleteOutputOrFailure(
        """
        python3 -c 'import select, socket
        server = socket.create_server(("127.0.0.1", 0))
        select.select([server], [], [], 45)
        open("rows", "a").write("last\\n")'\
        """);
  }

  @Test
  @KnownIssue("idle-daemon-killed-before-output")
  void aTaskDoesNotSucceedBeforeALongTimeoutOfItsDaemonHasExpired() {
    expectCompleteOutputOrFailure(
        """
        python3 -c 'import os, select, socket
        path = os.path.abspath("rows"); os.setsid(); os.chdir("/")
        server = socket.create_server(("127.0.0.1", 0))
        select.select([server], [], [], 45)
        open(path, "a").write("last\\n")'\
        """);
  }

  @Test
  @KnownIssue("unhandled-alarm-of-server-is-missed")
  void aTaskDoesNotSucceedBeforeAnAlarmHasEndedItsServer() {
    expectCompleteOutputOrFailure(
        """
        (python3 -c 'import signal, socket
        signal.alarm(20); socket.create_server(("127.0.0.1", 0)).accept()'; echo last >>rows)\
        """);
  }

  @Test
  void aSenderDoesNotSucceedBeforeItsSleepingJobHasSent() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "sender",
            """
            (sleep 1; python3 -c 'import freezeframe
            freezeframe.connect().send("receiver", b"last")') >/dev/null 2>&1 &
            """)
        .sendsTo("receiver");
    workflow.addTask("receiver", "true").needs("sender");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    assertThat(run.readResource("channels").at("/channels/0/sent").asLong()).isEqualTo(1);
  }

  private static void expectCompleteOutputOrFailure(String job) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("generate", "echo first > rows; " + job + " >/dev/null 2>&1 &")
        .outputs("rows");
    TestRun run = workflow.submit();

    String state =
        waitForValue("the run has ended", run::getState, Set.of("succeeded", "failed")::contains);

    if (state.equals("succeeded")) {
      assertThat(run.readArtifact("rows")).isEqualTo("first\nlast\n");
    }
  }
}
