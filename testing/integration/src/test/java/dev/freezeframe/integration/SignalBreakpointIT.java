package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code break --at signal} on a C++ build and on a workflow. */
class SignalBreakpointIT {
  private static final String PROGRAM =
      """
      #include <cstdio>
      #include <thread>
      int fallback = 7;
      int look_up(int *table) { return *table; }
      int main(int count, char **) {
        std::thread([=] { printf("value %d\\n", look_up(count > 1 ? &fallback : nullptr)); }).join();
      }
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void holdsACrashOfACtestTestForGdbAndThenLogsItsStack() throws Exception {
    NinjaProject.assumeInstalled("cmake", "ninja");
    var project = new NinjaProject(cluster);
    project.writeFile("source/main.cpp", PROGRAM);
    project.writeFile(
        "source/CMakeLists.txt",
        """
        cmake_minimum_required(VERSION 3.16)
        project(example CXX)
        enable_testing()
        add_executable(app main.cpp)
        add_executable(checked main.cpp)
        target_link_options(checked PRIVATE -fsanitize=leak)
        add_test(NAME checked COMMAND checked valid)
        add_test(NAME crash COMMAND app)
        set_tests_properties(crash PROPERTIES DEPENDS checked)
        """);
    project.runScript("cmake -G Ninja -S source -B build -DCMAKE_BUILD_TYPE=Debug");
    var run =
        new TestRun(
            cluster,
            project
                .runNinja("--test", "--detach", "--paused")
                .expectSuccess()
                .parseJson()
                .path("run")
                .asText());
    run.runJson("break", "*", "--at", "signal");
    run.resumeThroughApi();

    JsonNode hit = run.waitUntilFrozen().at("/breakpoint_hits/0");

    assertThat(hit.path("task").asText()).isEqualTo("ctest/crash");
    assertThat(hit.at("/signal/name").asText()).isEqualTo("SIGSEGV");
    assertThat(run.getTask("ctest/checked").path("state").asText()).isEqualTo("succeeded");
    assertThat(runGdb(run, "ctest/crash", "print table")).contains("(int *) 0x0");
    run.resumeThroughApi();
    run.waitUntilFailed();
    assertThat(cluster.getCli().run("logs", run.id(), "ctest/crash").stdout())
        .containsSubsequence("app got SIGSEGV", "look_up (table=0x0)", "SegFault");
  }

  @Test
  void anOrdinaryUserRepairsTheProcessThatMatchesACondition() throws Exception {
    OrdinaryUser.assumeAvailable();
    try (var own = new TestCluster("--coordinators", 1, "--workers", 2).runAsUser("nobody")) {
      TestWorkflow workflow = own.start().createWorkflow();
      workflow
          .addTask(
              "test",
              """
              c++ -g -x c++ -pthread -o app - <<'EOF'
              %sEOF
              cp app other; ./other; ./app >value"""
                  .formatted(PROGRAM))
          .outputs("value");
      TestRun run = workflow.submit("--paused");
      run.runJson(
          "break", "test", "--at", "signal", "--if", "program == 'app' && signal == 'SIGSEGV'");
      run.resumeThroughApi();

      assertThat(run.waitUntilFrozen().at("/breakpoint_hits/0/signal/program").asText())
          .isEqualTo("app");

      runGdb(run, "test", "return 42", "stepi");
      run.resumeThroughApi();
      run.waitUntilSucceeded();
      assertThat(run.readArtifact("value")).isEqualTo("value 42\n");
      assertThat(own.getCli().run("logs", run.id(), "test").stdout()).contains("other got SIGSEGV");
    }
  }

  @Test
  void aTaskWithItsOwnDebuggerSucceedsInItsSecondAttempt() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("test", "gdb -nx -batch -return-child-result -ex run /bin/true");
    TestRun run = workflow.submit("--paused");
    run.runJson("break", "test", "--at", "signal");
    run.resumeThroughApi();

    run.waitUntilSucceeded();

    assertThat(run.getTask("test").path("attempt").asInt()).isEqualTo(2);
  }

  @Test
  @KnownIssue("watched-orphan-keeps-freeze-partial")
  void anUntaggedOrphanOfAWatchedTaskFreezes() throws Exception {
    try (var own = new TestCluster("--coordinators", 1, "--workers", 2, "--sandbox", "none")) {
      TaskProbe probe = own.start().createProbe();
      // The stops of a worker's warm-up would disturb the task, and its rerun is not watched.
      waitUntil(
          "no worker has a warm-up task",
          () ->
              own.listWorkers().stream()
                  .flatMap(worker -> own.getProcess(worker.id()).descendants())
                  .noneMatch(
                      process -> process.info().commandLine().orElse("").contains("sleep 600")));
      TestWorkflow workflow = own.createWorkflow();
      workflow.addTask(
          "test",
          probe.createCommand(
              """
              (prlimit --locks=5 sh -c '. $PROBE/library.sh
                grep TracerPid /proc/$$/status >$PROBE/tracer; write_heartbeats_until end' &)
              echo yes >$PROBE/orphaned; wait_for_gate end"""));
      TestRun run = workflow.submit("--paused");
      run.runJson("break", "test", "--at", "signal");
      run.resumeThroughApi();
      probe.waitForLines("orphaned", 1);
      probe.waitForHeartbeats("test");
      try {
        assertThat(probe.readLines("tracer").getFirst()).matches("TracerPid:\t[1-9]\\d*");

        assertThat(run.pauseThroughApi(Duration.ofSeconds(3)).state()).isEqualTo(RunState.FROZEN);

        probe.expectNoHeartbeats("test");
      } finally {
        // Nothing kills an orphan without a tag.
        probe.openGate("end");
      }
    }
  }

  private static String runGdb(TestRun run, String task, String... commands) {
    List<Object> words = new ArrayList<>(List.of("gdb", run.id(), task, "--", "-batch"));
    List.of(commands).forEach(command -> words.addAll(List.of("-ex", command)));
    return run.cluster().getCli().run(words.toArray()).expectSuccess().stdout();
  }
}
