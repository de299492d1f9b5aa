package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code profile} on a real cluster. */
class ProfileIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 1);

  @Test
  void profileNamesTheCriticalPathAndLeavesOutAPause() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("short", "true");
    workflow.addTask("long", "sleep 1; head -c 8000000 /dev/urandom > data").outputs("data");
    workflow.addTask("link", "true").inputs("data").needs("short");
    TestRun run = workflow.submit("--paused");
    run.runJson("break", "long", "--at", "after");
    long startNanos = System.nanoTime();
    run.resumeThroughApi();
    run.waitUntilFrozen();
    long runningNanos = System.nanoTime() - startNanos;
    Thread.sleep(Duration.ofSeconds(1));
    assertThat(formatRows(run.runJson("profile").path("critical_path"), "task", "outcome"))
        .containsExactly("long running");
    startNanos = System.nanoTime();
    run.resumeThroughApi();
    run.waitUntilSucceeded();
    runningNanos += System.nanoTime() - startNanos;

    Path traceFile = cluster.createDirectory("profile").resolve("trace.json");
    JsonNode path = run.runJson("profile", "--trace", traceFile).path("critical_path");

    assertThat(formatRows(path, "task")).containsExactly("long", "link");
    assertThat(path.at("/0/execution_ms").asLong()).isGreaterThan(500);
    assertThat(path.at("/0/save_ms").asLong()).isPositive();
    assertThat(path.at("/1/input_ms").asLong()).isPositive();
    assertThat(
            Stream.of("queue_ms", "input_ms", "execution_ms", "save_ms")
                .flatMap(phase -> path.findValues(phase).stream())
                .mapToLong(JsonNode::asLong)
                .sum())
        .isBetween(
            run.getStatus().path("elapsed_ms").asLong(),
            TimeUnit.NANOSECONDS.toMillis(runningNanos));
    assertThat(
            formatRows(
                Json.getMapper().readTree(traceFile.toFile()).path("traceEvents"), "ph", "name"))
        .containsOnlyOnce(
            "X short", "X long", "X link", "X critical: long", "X epoch 3: breakpoint");
  }

  @Test
  void machineProfileNamesTheLastMachineAndHasTheWorkersSamples() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("part/short", "true");
    workflow.addTask("part/long", "timeout 2 sh -c 'while :; do :; done' || true");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    JsonNode profile = run.runJson("profile", "--machines");

    assertThat(formatRows(profile.path("phases"), "name", "attempt_count"))
        .containsExactly("part 2");
    assertThat(formatRows(profile.path("last_machines"), "task", "cause"))
        .containsExactly("part/long execution");
    assertThat(profile.at("/usage/task_cpu_ms").asLong()).isPositive();
    assertThat(cluster.getCli().run("profile", run.id(), "--machines").expectSuccess().stdout())
        .contains("tasks and other processes", "part/long");
  }

  /** The trace event format requires the complete events of one thread to nest. */
  @Test
  void tasksOfOneTrackAreDisjointAndContainTheirPhases() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < 40; index++) {
      workflow.addTask("task" + index, "sleep 0.0" + index % 10);
    }
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    Path traceFile = cluster.createDirectory("profile").resolve("trace.json");
    run.runJson("profile", "--trace", traceFile);

    Map<Integer, List<JsonNode>> slicesByThread =
        Json.getMapper()
            .readTree(traceFile.toFile())
            .path("traceEvents")
            .valueStream()
            .filter(event -> event.path("ph").asText().equals("X"))
            .sorted(Comparator.comparingLong(event -> event.required("ts").asLong()))
            .collect(Collectors.groupingBy(event -> event.required("tid").asInt()));

    for (List<JsonNode> slices : slicesByThread.values()) {
      long parentEndMicros = 0;
      for (JsonNode slice : slices) {
        long startMicros = slice.required("ts").asLong();
        long endMicros = startMicros + slice.required("dur").asLong();
        if (slice.path("cat").asText().equals("phase")) {
          assertThat(endMicros).as("%s", slice).isBetween(startMicros, parentEndMicros);
        } else if (endMicros != startMicros) {
          assertThat(startMicros).as("%s", slice).isBetween(parentEndMicros, endMicros);
          parentEndMicros = endMicros;
        }
      }
    }
  }

  @Test
  void secondRunStartsTheTaskThatTookLongestFirst() {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < 6; index++) {
      workflow.addTask("quick-" + index, "true");
    }
    TestWorkflow.TaskBuilder slow = workflow.addTask("slow", "sleep $DURATION").env("DURATION", 3);

    assertThat(findStartRank(workflow.submit(), "slow")).isGreaterThan(1);
    slow.env("DURATION", 0);
    assertThat(findStartRank(workflow.submit(), "slow")).isBetween(0, 1);
  }

  private static int findStartRank(TestRun run, String task) {
    run.waitUntilSucceeded();
    var timeline =
        new InspectionClient(cluster.getClient().getConnection())
            .getProfile(run.id(), true)
            .timeline();
    return timeline.attempts().task().indexOf(timeline.tasks().indexOf(task));
  }
}
