package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code logs --grep} on a real cluster. */
class LogSearchIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void searchesSavedAndLiveLogsAndNamesThoseThatItCannotRead() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("done/a", "echo fine; echo error 1; echo error 2");
    workflow.addTask("done/b", "echo fine");
    workflow.addTask("live", "echo error 3; sleep 1000").needs("done/a", "done/b");
    TestRun run = workflow.submit();
    waitUntil(
        "the live task has logged", () -> searchLogs(run, "--grep", "error 3").exitCode() == 0);
    run.pause();

    CommandResult limited =
        searchLogs(run, "--grep", "^error \\d$", "--limit", "1").expectSuccess();
    assertThat(limited.stdout().lines()).containsExactly("done/a:2: error 1");
    assertThat(limited.stderr())
        .contains("3 matching lines in 2 of 3 tasks; the first 1 are shown");
    searchLogs(run, "done/*", "--grep", "error 3").expectExitCode(1);
    assertThat(searchLogs(run, "--grep", "(").expectExitCode(2).stderr()).contains("RE2");

    assertThat(cluster.getCli().runWithInput("grep error [23]\n", "debug", run.id()).stdout())
        .contains("done/a:3: error 2", "live:1: error 3");

    cluster.killNode(run.runJson("inspect", "live").path("worker").asText());

    CommandResult partial = searchLogs(run, "--grep", "error|fine").expectExitCode(5);
    assertThat(partial.stdout().lines())
        .containsExactly(
            "done/a:1: fine", "done/a:2: error 1", "done/a:3: error 2", "done/b:1: fine");
    assertThat(partial.stderr()).contains("1 log could not be searched", "live: ");
  }

  private CommandResult searchLogs(TestRun run, String... arguments) {
    return cluster
        .getCli()
        .run(Stream.concat(Stream.of("logs", run.id()), Stream.of(arguments)).toArray());
  }
}
