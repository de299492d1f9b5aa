package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code snapshot --output} and {@code debug --core}. */
class CoreFileIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void coreFileShowsWhatTheFrozenRunShowed() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addPythonTask(
            "sender",
            """
            import os, freezeframe
            task = freezeframe.connect()
            task.send("receiver", b"queued")
            task.set_state("balance", {"cents": 12})
            print("ready", flush=True)
            os.read(os.pipe()[0], 1)
            """)
        .sendsTo("receiver");
    workflow.addTask("receiver", "true").needs("blocker");
    workflow.addTask("blocker", "echo ready; exec sleep 1000");
    TestRun run = workflow.submit();
    waitUntil(
        "both tasks are ready",
        () ->
            cluster.getCli().run("logs", run.id(), "--grep", "^ready").stdout().lines().count()
                == 2);
    Path file = cluster.createDirectory("core").resolve("run.core");
    assertThat(run.runCommand("snapshot", "--output", file).expectExitCode(2).stderr())
        .contains("pause it first");
    assertThat(file.getParent()).isEmptyDirectory();
    run.pause();
    String script =
        """
        tasks --sort name
        channels
        messages sender receiver
        history
        task sender
        inspect
        print balance.cents
        logs
        bt blocker
        bt --all b*
        """;
    String live = cluster.getCli().runWithInput(script, "debug", run.id()).expectSuccess().stdout();

    run.runJson("snapshot", "--output", file);
    CommandRunner withoutCluster = CommandRunner.forFreezeframe();
    String saved =
        withoutCluster.runWithInput(script, "debug", "--core", file).expectSuccess().stdout();

    assertThat(splitReplies(saved)).isEqualTo(splitReplies(live));
    assertThat(saved).contains("queued", "balance.cents = 12", "nanosleep", "ready");
    assertThat(
            withoutCluster
                .runWithInput("bt receiver\n", "debug", "--core", file)
                .expectExitCode(2)
                .stdout())
        .contains("it was not live");
  }

  /** Omits what is printed before the first command and after the last one. */
  private static List<String> splitReplies(String transcript) {
    List<String> replies = List.of(transcript.split("\\(freezeframe( core)?\\) ", -1));
    return replies.subList(1, replies.size()).stream()
        .map(reply -> reply.replaceAll("Detached.*\n", ""))
        .toList();
  }
}
