package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a log collector and Prometheus get from a cluster. */
class MonitoringIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 3)
          .withEnvironment("FREEZEFRAME_LOG_FORMAT", "json");

  @Test
  void jsonLogsNameTheRunAndEpochOfEachTransition() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("idle", "sleep 600");
    TestRun run = workflow.submit();

    String epoch = run.pause().path("epoch").asText();

    for (ClusterNode worker : cluster.listWorkers()) {
      assertThat(parseLog(worker.id())).isNotEmpty();
    }
    waitForValue(
        "the freeze is logged",
        () -> parseLog("coordinator-1"),
        events ->
            events.stream()
                .anyMatch(
                    event ->
                        event.findPath("run").asText().equals(run.id())
                            && event.findPath("epoch").asText().equals(epoch)
                            && event.path("formattedMessage").asText().contains("-> FROZEN")));
    cluster.getClient().cancelRun(run.id());
  }

  @Test
  void workerMetricsShowStoredBlobsAndADeadWorker() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("write", "head -c 1000000 /dev/urandom > out").outputs("out");
    workflow.submit().waitUntilSucceeded();

    Map<String, Double> metrics =
        waitForValue(
            "worker-2 answers", () -> scrapeWorker("worker-2"), values -> values.get("up") == 1);

    assertThat(metrics).containsEntry("slots", 3.0).containsKey("attempts");
    assertThat(metrics.get("blob_bytes")).isBetween(1e6, 1.1e6);
    assertThat(metrics.get("resident_memory_bytes")).isBetween(1e7, 1e9);
    assertThat(metrics)
        .extractingByKeys("blob_quota_bytes", "disk_free_bytes", "cpu_seconds_total")
        .allMatch(value -> value > 0);

    cluster.killNode("worker-2");
    assertThat(scrapeWorker("worker-2")).isEqualTo(Map.of("up", 0.0, "slots", 3.0));

    cluster.getClient().startDrain("machine-2");
    assertThat(cluster.getClient().getConnection().send(ApiCall.get("/metrics")))
        .asString(UTF_8)
        .as("a drained machine that is down raises no alert")
        .contains(
            "freezeframe_workers{state=\"draining\"} 1",
            "freezeframe_workers{state=\"unreachable\"} 0",
            "freezeframe_workers{state=\"fenced\"} 0");
    cluster.runJson("drain", "machine-2", "--undo");
    cluster.start();
  }

  private static List<JsonNode> parseLog(String nodeId) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    String log = cluster.readNodeLog(nodeId);
    List<JsonNode> events = new ArrayList<>();
    for (String line : log.substring(0, log.lastIndexOf('\n') + 1).lines().toList()) {
      events.add(mapper.readTree(line));
    }
    return events;
  }

  private static Map<String, Double> scrapeWorker(String workerId) {
    byte[] body = cluster.getClient().getConnection().send(ApiCall.get("/metrics/workers"));
    return Pattern.compile("freezeframe_worker_(\\w+)\\{.*worker=\"" + workerId + "\"} (.*)")
        .matcher(new String(body, UTF_8))
        .results()
        .collect(
            Collectors.toMap(match -> match.group(1), match -> Double.valueOf(match.group(2))));
  }
}
