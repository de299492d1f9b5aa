package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code diff} on a real cluster. */
class DiffIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void earlierAttemptsKeepTheirOwnCommandEnvironmentAndFiles() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("src/a", "old");
    workflow.writeSource("src/b", "same");
    workflow.addTask("make", "cat src/a > made; echo $V >> made").inputs("src").outputs("made");
    workflow.addTask("use", "cp made used").inputs("made").outputs("used");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    assertThat(run.runCommand("diff", "make").expectExitCode(2).stderr()).contains("base run");
    run.runJson("restart", "make", "--env", "V=1");
    run.waitUntilSucceeded();
    run.runJson("restart", "make", "--source", "src/a=" + workflow.writeSource("fixed", "new"));
    run.waitUntilSucceeded();

    assertThat(listDifferences(run, "make", "--attempt", 2))
        .containsExactly("environment V", "outputs made");
    assertThat(listDifferences(run, "make")).containsExactly("inputs src/a", "outputs made");
    assertThat(listDifferences(run, "use", "--attempt", 2))
        .containsExactly("inputs made", "outputs used");
    assertThat(
            cluster
                .getCli()
                .runWithInput("diff make --base-attempt 1\n", "debug", run.id())
                .stdout())
        .containsSubsequence(
            "--- make, attempt 1", "V", "+ 1", "No difference: command", "for both: tools");
    assertThat(run.runCommand("diff", "make", "--attempt", 9).expectExitCode(2).stderr())
        .contains("has not started attempt 9");

    workflow.writeSource("src/a", "new");
    workflow.writeSource("src/b", "changed");
    TestRun second = workflow.submit();
    second.waitUntilSucceeded();

    assertThat(listDifferences(second, "make", "--base-run", run.id()))
        .containsExactly("environment V", "inputs src/b", "outputs made");
  }

  @Test
  @EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
  void failedEdgeIsComparedInTheHeadersThatItsSuccessHasRead() throws Exception {
    NinjaProject project = new NinjaProject(cluster);
    project.writeFile("a.c", "#include \"a.h\"\n");
    project.writeFile("a.h", "int value;\n");
    project.writeFile("unread.h", "");
    project.writeManifest("build a.o: cc ../a.c\n");
    String good = project.runNinja().expectSuccess().parseJson().path("run").asText();
    project.writeFile("a.h", "#error broken\n");
    project.writeFile("unread.h", "changed");
    String bad = project.runNinja().expectExitCode(1).parseJson().path("run").asText();

    assertThat(listDifferences(new TestRun(cluster, bad), "a.o", "--base-run", good))
        .filteredOn(difference -> !difference.startsWith("outputs"))
        .containsExactly("inputs ../a.h", "result outcome");
  }

  /** Omits the machine, which the scheduler chooses. */
  private static List<String> listDifferences(TestRun run, Object... arguments) {
    return run.runJson("diff", arguments)
        .path("differences")
        .valueStream()
        .map(
            difference ->
                difference.path("section").asText() + " " + difference.path("name").asText())
        .filter(difference -> !difference.startsWith("machine"))
        .toList();
  }
}
