package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A task behaves like {@code sh -c} in the shell that has started its worker. */
class ShellBehaviorIT {
  private static final Object[] STARTING_SHELL = {
    "sh", "-c", "ulimit -Sn 777; ulimit -Ss 4096; umask 027; exec nice -n 3 \"$@\"", "sh"
  };

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2).withWrapper(STARTING_SHELL);

  @Test
  void inheritsTheAttributesOfTheStartingShell() {
    // The limit on file locks holds the sandbox's tag.
    String command =
        "grep -v 'file locks' /proc/self/limits; cat /proc/self/personality;"
            + " grep -E '^(Umask|Cpus_allowed|THP_enabled)' /proc/self/status; nice";
    String expected =
        CommandRunner.forProgram(STARTING_SHELL).run("sh", "-c", command).expectSuccess().stdout();

    assertThat(runTask("(" + command + ") >out")).isEqualTo(expected).contains(" 777 ");
  }

  @Test
  void hasTheHighestOomScore() {
    assertThat(runTask("cat /proc/self/oom_score_adj >out")).isEqualTo("1000\n");
  }

  @Test
  void inheritsNoVariableOfTheLauncher() {
    assertThat(runTask("env | cut -d = -f 1 >out").lines())
        .contains("PATH")
        .doesNotContain("LC_ALL", "MALLOC_ARENA_MAX", "FREEZEFRAME_DESCRIPTOR_LIMIT");
  }

  @Test
  void savesTheCompleteOutputOfProcessSubstitution() {
    assertThat(runTask("bash -c 'seq 300000 | tee >(sort -n >out) >/dev/null'"))
        .hasLineCount(300_000);
  }

  @Test
  void timeoutCoversBackgroundProcesses() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", "sleep 600 & echo partial >out").outputs("out").timeout("1s");

    JsonNode failures = workflow.submit().waitUntilFailed().path("failures");

    assertThat(failures.findValuesAsText("cause")).containsExactly("timeout");
  }

  @Test
  void startsInAnEmptyDirectoryWhateverEarlierTasksLeft() {
    String command = "state=$(ls -A; stat -c %a .); echo \"$state\" >out; mkdir -p .hidden/a; ";
    for (String change :
        List.of("true", "true", "chmod 700 .", "chmod 0 .hidden", "true", "true")) {
      assertThat(runTask(command + change)).isEqualTo("750\n");
    }
  }

  private static String runTask(String command) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", command).outputs("out");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    return run.readArtifact("out");
  }
}
