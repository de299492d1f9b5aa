package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code backtrace --all} on a real cluster. */
class MergedBacktraceIT {
  private static final String PROGRAM =
      """
      #include <stdio.h>
      #include <unistd.h>
      void work_normally(void) { puts("ready"); fflush(stdout); pause(); }
      void hang_oddly(void) { puts("ready"); fflush(stdout); pause(); }
      int main(int count, char **arguments) { count > 1 ? hang_oddly() : work_normally(); }
      """;

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void separatesTheOddTaskAndNamesThoseThatItCannotRead() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    String command = "cc -g -x c -o tool - <<'EOF' && exec ./tool %s\n%sEOF";
    workflow.addTask("same/a", command.formatted("", PROGRAM));
    workflow.addTask("same/b", command.formatted("", PROGRAM));
    workflow.addTask("odd", command.formatted("odd", PROGRAM));
    TestRun run = workflow.submit();
    waitUntil(
        "all tasks are ready",
        () ->
            cluster.getCli().run("logs", run.id(), "--grep", "^ready").stdout().lines().count()
                == 3);
    assertThat(mergeStacks(run).expectExitCode(2).stderr()).contains("pause it first");
    run.pause();

    assertThat(mergeStacks(run).expectSuccess().stdout())
        .containsSubsequence(
            "[2] work_normally",
            "2 threads of tool in same/a, same/b",
            "[1] hang_oddly",
            "1 thread of tool in odd",
            "in 3 of 3 live tasks");
    assertThat(cluster.getCli().runWithInput("bt --all o*\n", "debug", run.id()).stdout())
        .contains("hang_oddly", "in 1 of 1 live task")
        .doesNotContain("work_normally");

    cluster.killNode(run.runJson("inspect", "odd").path("worker").asText());

    assertThat(cluster.getCli().run("backtrace", run.id(), "odd").stderr())
        .containsPattern(
            "worker worker-\\d of task \"odd\" is unreachable|task \"odd\" is not assigned");
    assertThat(mergeStacks(run).stdout())
        .containsSubsequence("Not read:", "odd")
        .doesNotContain("hang_oddly");
  }

  @Test
  void showsTheFramesOfAJavaProgram() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask(
        "java",
        """
        cat >Tool.java <<'EOF' && exec %s/bin/java -XX:+UseSerialGC Tool.java
        class Tool {
          static void hangOddly() throws Exception { System.out.println("ready"); Thread.sleep(1 << 30); }
          public static void main(String[] arguments) throws Exception { hangOddly(); }
        }
        EOF"""
            .formatted(System.getProperty("java.home")));
    TestRun run = workflow.submit();
    waitUntil(
        "the task is ready",
        () -> cluster.getCli().run("logs", run.id(), "java").stdout().contains("ready"));
    run.pause();

    assertThat(mergeStacks(run).expectSuccess().stdout())
        .containsSubsequence("Tool.main", "Tool.hangOddly");
    assertThat(cluster.getCli().run("backtrace", run.id(), "java").expectSuccess().stdout())
        .containsSubsequence("Tool.hangOddly () at line 2", "Native frames:", "futex");
  }

  private CommandResult mergeStacks(TestRun run) {
    return cluster.getCli().run("backtrace", run.id(), "--all");
  }
}
