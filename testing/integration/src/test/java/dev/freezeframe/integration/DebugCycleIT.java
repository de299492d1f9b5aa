package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TemporaryCgroup;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole debug cycle on a C build, in each environment that a worker supports. */
class DebugCycleIT {
  /** Each one escapes a freezer that only signals a process or a process group. */
  private static final Map<String, String> BYSTANDER_SCRIPTS =
      Map.of(
          "daemon",
          "(setsid sh -c '. $PROBE/library.sh; write_heartbeats_until end' &); wait_for_gate end",
          "timeout",
          "timeout 600 sh -c '. $PROBE/library.sh; write_heartbeats_until end'",
          "forks",
          "until [ -e $PROBE/end.gate ]; do for i in 1 2 3 4 5 6 7 8; do (write_heartbeat &); done; sleep 0.01; done");

  @Test
  void withDefaultSettings() throws Exception {
    runDebugCycle(createCluster());
  }

  @Test
  void withoutNamespaces() throws Exception {
    runDebugCycle(createCluster("--sandbox", "none"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "none"})
  void asAnOrdinaryUser(String sandboxMode) throws Exception {
    OrdinaryUser.assumeAvailable();
    runDebugCycle(createCluster("--sandbox", sandboxMode).runAsUser("nobody"));
  }

  @Test
  void withTheCgroupFreezer() throws Exception {
    try (TemporaryCgroup cgroup = TemporaryCgroup.createOrSkipTest()) {
      runDebugCycle(
          createCluster("--cgroup-directory", cgroup.path()),
          () ->
              assertThat(cgroup.countOccupiedCgroups())
                  .isGreaterThanOrEqualTo(BYSTANDER_SCRIPTS.size()));
    }
  }

  private static TestCluster createCluster(Object... options) {
    return new TestCluster(
        Stream.concat(Stream.of("--workers", 2, "--slots", 4), Stream.of(options)).toArray());
  }

  private static void runDebugCycle(TestCluster cluster) throws InterruptedException {
    runDebugCycle(cluster, () -> {});
  }

  private static void runDebugCycle(TestCluster cluster, Runnable checkWhileFrozen)
      throws InterruptedException {
    try (cluster) {
      try {
        fixBrokenLink(cluster.start(), checkWhileFrozen);
      } catch (AssertionError | RuntimeException e) {
        cluster.printNodeLogs();
        throw e;
      }
    }
  }

  private static void fixBrokenLink(TestCluster cluster, Runnable checkWhileFrozen)
      throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    String[] bystanders = BYSTANDER_SCRIPTS.keySet().toArray(String[]::new);
    TestRun run = createWorkflow(cluster, probe).submit();
    run.runJson("break", "link", "--at", "failure");
    probe.waitForHeartbeats(bystanders);
    probe.openGate("link");

    assertThat(formatRows(run.waitUntilFrozen().path("breakpoint_hits"), "task"))
        .containsExactly("link");
    probe.expectNoHeartbeats(bystanders);
    checkWhileFrozen.run();
    assertThat(run.runJson("inspect", "link").path("command").asText()).contains("cc main.o");
    assertThat(cluster.getCli().run("logs", run.id(), "link").expectSuccess().stdout())
        .contains("cbrt");

    run.runJson("restart", "link", "--env", "LIBS=-lm");
    probe.expectNoHeartbeats(bystanders);
    run.resume();
    probe.waitForHeartbeats(bystanders);
    probe.openGate("end");

    run.waitUntilSucceeded();
    Path outputDirectory = run.downloadArtifacts();
    assertThat(CommandRunner.forProgram(outputDirectory.resolve("app")).run().stdout())
        .isEqualTo("3");
    assertThat(outputDirectory.resolve("report")).hasContent("3");
    assertThat(formatRows(run.runJson("tasks").path("tasks"), "task", "attempt"))
        .filteredOn(row -> !row.endsWith(" 1"))
        .containsExactly("link 2");
  }

  private static TestWorkflow createWorkflow(TestCluster cluster, TaskProbe probe) {
    TestWorkflow workflow = cluster.createWorkflow();
    BYSTANDER_SCRIPTS.forEach((id, script) -> workflow.addTask(id, probe.createCommand(script)));
    workflow.writeSource(
        "main.c",
        """
        #include <math.h>
        #include <stdio.h>
        int main(int count, char **arguments) { printf("%.0f", cbrt(27.0 * count)); }
        """);
    workflow.addTask("compile", "cc -c main.c").inputs("main.c").outputs("main.o");
    workflow
        .addTask("link", probe.createCommand("wait_for_gate link; cc main.o -o app $LIBS"))
        .inputs("main.o")
        .outputs("app");
    probe
        .addPythonTask(
            workflow,
            "test",
            "freezeframe.connect().send('report', os.popen('./app').read().encode())")
        .inputs("app")
        .sendsTo("report");
    probe
        .addPythonTask(
            workflow,
            "report",
            "open('report', 'wb').write(freezeframe.connect().receive().payload)")
        .outputs("report");
    return workflow;
  }
}
