package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code freezeframe gdb} on a real cluster. */
class GdbIT {
  /** It can continue only while its sibling executes. */
  private static final String PROGRAM =
      """
      #include <chrono>
      #include <cstdio>
      #include <cstdlib>
      #include <string>
      #include <unistd.h>
      using Clock = std::chrono::steady_clock;
      int answer = 0;
      long iteration_seconds = 0;
      void run_iteration(int index) { getchar(); }
      int main() {
        std::string probe = getenv("PROBE");
        auto previous = Clock::now();
        for (int index = 0; access((probe + "/end.gate").c_str(), F_OK); index++) {
          run_iteration(index);
          if (index == 0) if (FILE *file = fopen((probe + "/started").c_str(), "w")) fputs("yes\\n", file), fclose(file);
          auto now = Clock::now();
          iteration_seconds = std::chrono::floor<std::chrono::seconds>(now - previous).count();
          previous = now;
        }
        FILE *output = fopen("answer", "w");
        fprintf(output, "%d", answer);
      }
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private record Fixture(TestCluster cluster, TaskProbe probe, TestRun run, String pid) {
    List<Object> listArguments(String... commands) {
      List<Object> words = new ArrayList<>(List.of("gdb", run.id(), "loop", "--pid", pid, "--"));
      List.of(commands).forEach(command -> words.addAll(List.of("-ex", command)));
      return words;
    }

    CommandResult runGdb(String... commands) {
      List<Object> words = listArguments(commands);
      words.add("-batch");
      return cluster.getCli().run(words.toArray());
    }

    Process startGdb(String... commands) throws IOException {
      return cluster
          .getCli()
          .createProcessBuilder(listArguments(commands).toArray())
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    }

    String finishRun() {
      run.resume();
      probe.openGate("end");
      run.waitUntilSucceeded();
      return run.readArtifact("answer");
    }
  }

  @Test
  void stepsOneTaskWhoseClocksStandStillAtEachStop() throws Exception {
    stepAndChangeVariable(startFrozenRun(cluster));
  }

  @Test
  void worksForAnOrdinaryUser() throws Exception {
    OrdinaryUser.assumeAvailable();
    try (var own = new TestCluster("--coordinators", 1, "--workers", 2).runAsUser("nobody")) {
      stepAndChangeVariable(startFrozenRun(own.start()));
    }
  }

  private static void stepAndChangeVariable(Fixture fixture) throws InterruptedException {
    var heartbeats = fixture.probe().countHeartbeats("bystander");
    List<String> commands = new ArrayList<>(List.of("break run_iteration", "continue"));
    commands.addAll(List.of("set $first = index", "shell sleep 5", "continue"));
    commands.add("print iteration_seconds >= 0 && iteration_seconds < 5");
    IntStream.range(1, 20).forEach(_ -> commands.add("continue"));
    commands.addAll(List.of("print index - $first", "up", "next", "list", "set var answer = 42"));

    CommandResult result = fixture.runGdb(commands.toArray(String[]::new)).expectSuccess();

    assertThat(result.stdout())
        .contains("$1 = true", "$2 = 20", "Clock::now()")
        .doesNotContain("SIGSTOP");
    assertThat(fixture.run().getState()).isEqualTo("frozen");
    assertThat(fixture.probe().countHeartbeats("bystander")).isEqualTo(heartbeats);
    assertThat(fixture.finishRun()).isEqualTo("42");
  }

  @Test
  void aPauseEndsTheSessionBeforeTheRunIsFrozen() throws Exception {
    Fixture fixture = startFrozenRun(cluster);
    Process gdb = fixture.startGdb("break run_iteration if index < 0", "continue");
    try {
      fixture.probe().waitForHeartbeats("loop");
      assertThat(cluster.getCli().run("status", fixture.run().id()).stdout())
          .contains("stepping loop", "released to gdb");

      fixture.run().pause();

      fixture.probe().expectNoHeartbeats("loop", "bystander");
      waitUntil("the client has exited", () -> !gdb.isAlive());
    } finally {
      gdb.destroyForcibly();
    }
    assertThat(fixture.finishRun()).isEqualTo("0");
  }

  /** A gdb that the worker has to kill after a continuation discards the attempt. */
  @Test
  void aPauseEndsTheShellCommandsOfGdbAndKeepsTheAttempt() throws Exception {
    Fixture fixture = startFrozenRun(cluster);
    Process gdb =
        fixture.startGdb(
            "break run_iteration",
            "continue",
            "shell " + fixture.probe().createCommand("echo yes >$PROBE/shell; sleep 1000; true"),
            "shell sleep 1000");
    try {
      fixture.probe().waitForLines("shell", 1);

      fixture.run().pause();

      waitUntil("the client has exited", () -> !gdb.isAlive());
    } finally {
      gdb.destroyForcibly();
    }
    assertThat(fixture.finishRun()).isEqualTo("0");
    assertThat(fixture.probe().listStartedAttempts("loop")).containsExactly(1);
  }

  @Test
  void theLossOfTheClientFreezesTheTaskAgainWithoutBreakpoints() throws Exception {
    Fixture fixture = startFrozenRun(cluster);
    Process gdb = fixture.startGdb("break run_iteration if index < 0", "continue");
    try {
      fixture.probe().waitForHeartbeats("loop");
    } finally {
      gdb.destroyForcibly();
    }

    fixture.run().waitUntilFrozen();

    fixture.probe().expectNoHeartbeats("loop", "bystander");
    assertThat(fixture.finishRun()).isEqualTo("0");
  }

  @Test
  void aCrashAtTheBreakpointOfAKilledGdbIsNoResult() {
    Fixture fixture = startFrozenRun(cluster);

    fixture.runGdb(
        "break run_iteration",
        "continue",
        "python import os",
        "python class Killer(gdb.Breakpoint): stop = lambda _: os.kill(os.getpid(), 9)",
        "python Killer('getchar')",
        "continue");

    fixture.run().waitUntilFrozen();
    assertThat(fixture.finishRun()).isEqualTo("0");
    assertThat(fixture.probe().listStartedAttempts("loop")).containsExactly(1, 2);
  }

  /** gdb makes the same call if it gets SIGTERM or Ctrl-C while it attaches. */
  @Test
  void anInterruptOfAStoppedProcessDoesNotOutlastTheSession() {
    Fixture fixture = startFrozenRun(cluster);

    fixture.runGdb("python import os", "python os.kill(gdb.selected_inferior().pid, 2)");

    fixture.run().waitUntilFrozen();
    assertThat(fixture.finishRun()).isEqualTo("0");
    assertThat(fixture.probe().listStartedAttempts("loop")).containsExactly(1);
  }

  @Test
  void anInterruptStopsAnExecutingProcess() {
    Fixture fixture = startFrozenRun(cluster);

    CommandResult result =
        fixture.runGdb(
            "python import os",
            "python class Interrupter(gdb.Breakpoint):"
                + " stop = lambda _: os.kill(gdb.selected_inferior().pid, 2)",
            "python Interrupter('run_iteration')",
            "continue");

    assertThat(result.stdout()).contains("received signal SIGINT");
    assertThat(fixture.finishRun()).isEqualTo("0");
  }

  @Test
  void aRefusalChangesNothing() throws Exception {
    Fixture fixture = startFrozenRun(cluster);
    long epoch = fixture.run().getStatus().path("epoch").asLong();

    assertThat(cluster.getCli().run("gdb", fixture.run().id(), "loop").stderr())
        .contains("select one with --pid", fixture.pid() + " (./tool)");
    assertThat(cluster.getCli().run("gdb", fixture.run().id(), "loop", "--epoch", 1).stderr())
        .contains("expected epoch 1");

    assertThat(fixture.run().getStatus().path("epoch").asLong()).isEqualTo(epoch);
    fixture.run().resume();
    assertThat(fixture.runGdb().stderr()).contains("is not frozen");
    fixture.probe().openGate("end");
    fixture.run().waitUntilSucceeded();
    assertThat(fixture.probe().listStartedAttempts("loop")).containsExactly(1);
  }

  private static Fixture startFrozenRun(TestCluster target) {
    TaskProbe probe = target.createProbe();
    TestWorkflow workflow = target.createWorkflow();
    workflow
        .addTask(
            "loop",
            probe.createCommand(
                """
                cat >tool.cpp <<'EOF'
                %sEOF
                c++ -std=c++17 -g tool.cpp -o tool
                while echo; do write_heartbeat; sleep 0.02; done | ./tool || echo crashed >answer"""
                    .formatted(PROGRAM)))
        .outputs("answer");
    workflow.addTask("bystander", probe.createCommand("write_heartbeats_until end"));
    TestRun run = workflow.submit();
    probe.waitForLines("started", 1);
    probe.waitForHeartbeats("bystander");
    run.pause();
    String pid =
        run.runJson("inspect", "loop")
            .path("processes")
            .valueStream()
            .filter(process -> process.path("command").asText().equals("./tool"))
            .findFirst()
            .orElseThrow()
            .path("pid")
            .asText();
    return new Fixture(target, probe, run, pid);
  }
}
