package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each benchmark runs at a small scale, passes its checks and reports its main figures. */
class BenchmarksIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  @Test
  void allLiveMeasuresEveryKindOfFreeze() throws IOException {
    JsonNode figures =
        runBenchmark(
            "all-live --scale 0.001 --idle-s 1 --pauses 5 --breakpoints 2 --cycles 3 --queued-messages 5000 --many-runs 2");

    assertThat(figures.requiredAt("/pause/freeze_ms/count").asInt()).isEqualTo(5);
    assertThat(figures.requiredAt("/pause/missed_freezes").asInt()).isZero();
    assertThat(figures.requiredAt("/breakpoint/freeze_ms/count").asInt()).isEqualTo(2);
    assertThat(figures.requiredAt("/cycle/total_ms/count").asInt()).isEqualTo(3);
    assertThat(figures.requiredAt("/many_runs/total_ms/count").asInt()).isGreaterThanOrEqualTo(2);
    assertThat(figures.requiredAt("/load/hot_receiver_queue_depth").asInt()).isGreaterThan(4_000);
    assertThat(figures.requiredAt("/load/rerun_tasks").asInt()).isEqualTo(1);
  }

  @Test
  void allLiveWithFlinkTrafficRerunsNoTask() throws IOException {
    JsonNode figures =
        runBenchmark("all-live --scale 0.001 --idle-s 1 --pauses 2 --traffic flink_cut");

    assertThat(figures.requiredAt("/load/messages_per_s").asDouble()).isPositive();
    assertThat(figures.requiredAt("/load/rerun_tasks").asInt()).isZero();
  }

  @Test
  void nightlyRestartsOneLinkOnTheWay() throws IOException {
    JsonNode figures =
        runBenchmark("nightly --scale 0.004 --size-scale 0.001 --time-scale 0.02 --debug-link");

    assertThat(figures.requiredAt("/nightly/wall_over_lower_bound").asDouble()).isGreaterThan(1);
    assertThat(figures.requiredAt("/load/rerun_tasks").asInt()).isEqualTo(1);
  }

  @Test
  void restartSupersedesEveryConsumer() throws IOException {
    JsonNode figures = runBenchmark("restart --scale 0.01 --restarts 2");

    assertThat(figures.requiredAt("/restart/superseded_attempts/p50").asInt()).isEqualTo(21);
  }

  @Test
  void fanOutTimesEveryConsumer() throws IOException {
    JsonNode figures = runBenchmark("fan-out --scale 0.003 --size-mb 5");

    assertThat(figures.requiredAt("/fan_out/producer_exit_to_start_ms/count").asInt()).isEqualTo(6);
    assertThat(figures.requiredAt("/fan_out/consumer_workers").asInt()).isEqualTo(3);
  }

  @Test
  void submitTimesTheFirstStart() throws IOException {
    JsonNode figures = runBenchmark("submit --scale 0.01 --submissions 1");

    assertThat(figures.requiredAt("/submit_to_first_start_ms/p50").asDouble()).isPositive();
  }

  /** A run succeeds only if the simulated workers answer every call that the leader makes. */
  @Test
  void coordinatorFinishesABuildOnSimulatedWorkers() throws IOException {
    String commandLine =
        "--simulated-workers 4 -- %s coordinator --scale 0.002 --pauses 1 --builds 1 --cycles 0"
            .formatted(CommandRunner.findRepositoryRoot().resolve("benchmarks/run"));
    CommandResult result =
        CommandRunner.forLauncher("benchmarks/with-cluster")
            .run((Object[]) commandLine.split(" ", -1))
            .expectSuccess();

    assertThat(result.stdout()).contains("\"checks\":\"passed\"");
  }

  private static JsonNode runBenchmark(String commandLine) throws IOException {
    Object[] arguments = (commandLine + " --clock-tolerance-ms 0").split(" ", -1);
    CommandResult result =
        CommandRunner.forLauncher("benchmarks/run")
            .withEnvironment("FREEZEFRAME_CONFIG", cluster.getClientConfigFile())
            .run(arguments)
            .expectSuccess();
    JsonNode figures = new ObjectMapper().readTree(result.stdout().lines().toList().getLast());
    assertThat(figures.path("checks").asText()).isEqualTo("passed");
    return figures;
  }
}
