package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.BlobCollection;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A finished run that is kept while nodes fail and other runs are collected, and is then collected
 * itself. No task reads its outputs, so no worker keeps them as cached inputs.
 */
public final class RetainedRun {
  private static final Pattern BLOB_BYTES_SAMPLE =
      Pattern.compile("freezeframe_worker_blob_bytes\\{.*worker=\"([^\"]+)\".*} (\\S+)");

  /** Longer than a pass of the leader's storage maintenance. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(2);

  private final Driver driver;
  private final RecordedRun run;
  private long freedBytes;

  /** Submits the run and waits for its success. */
  public RetainedRun(Driver driver) throws IOException, InterruptedException {
    this.driver = driver;
    run = driver.submitRun(Workloads.createLargeOutputs());
    run.recordCompletion(run.getArtifactReader()::downloadAllArtifacts);
  }

  /** Reads the outputs and logs again, deletes the run, and records how much space that frees. */
  public void recordCollection() {
    List<Artifact> artifacts = Driver.retryRequest(run.getArtifactReader()::downloadAllArtifacts);
    run.getArtifactReader().recordLogs(run.getTasks());
    long storedBytes = computeMinStoredBytes();
    Map<String, Long> initialSizes =
        Driver.waitForValue("stable blob stores", this::findStableStoreSizes);
    run.requestDeletion();
    try {
      Driver.waitUntil(
          storedBytes + " bytes of " + run.getId() + " are collected",
          () -> {
            freedBytes =
                readStoreSizes().entrySet().stream()
                    .mapToLong(
                        size ->
                            initialSizes.getOrDefault(size.getKey(), size.getValue())
                                - size.getValue())
                    .sum();
            return freedBytes >= storedBytes;
          });
    } finally {
      driver
          .getLog()
          .appendEvent(new BlobCollection(run.getId(), artifacts, storedBytes, freedBytes));
    }
    driver.recordRunListing();
  }

  /** Counts two copies of each output, less those of one machine, which may await their repair. */
  private long computeMinStoredBytes() {
    long totalBytes = 0;
    Map<String, Long> bytesByMachine = new HashMap<>();
    for (ArtifactInfo artifact :
        Driver.retryRequest(() -> driver.getClient().listArtifacts(run.getId())).artifacts()) {
      totalBytes += 2 * artifact.size();
      artifact
          .machines()
          .forEach(machine -> bytesByMachine.merge(machine, artifact.size(), Long::sum));
    }
    return totalBytes - Collections.max(bytesByMachine.values());
  }

  /** Returns nothing while earlier runs are being collected, or a ready worker does not answer. */
  private Optional<Map<String, Long>> findStableStoreSizes() throws InterruptedException {
    List<String> readyWorkers =
        driver.listNodes().stream()
            .filter(
                node -> node.role() == NodeInfo.Role.WORKER && node.state() == NodeInfo.State.READY)
            .map(NodeInfo::id)
            .toList();
    Map<String, Long> sizes = readStoreSizes();
    Thread.sleep(STABLE_DURATION);
    return sizes.keySet().containsAll(readyWorkers) && sizes.equals(readStoreSizes())
        ? Optional.of(sizes)
        : Optional.empty();
  }

  /** Returns the bytes in the blob store of each worker that answers. */
  private Map<String, Long> readStoreSizes() {
    // A follower answers with no metrics instead of a redirect.
    driver.findLeader();
    byte[] metrics =
        Driver.retryRequest(
            () -> driver.getClient().getConnection().send(ApiCall.get("/metrics/workers")));
    return BLOB_BYTES_SAMPLE
        .matcher(new String(metrics, UTF_8))
        .results()
        .collect(
            toMap(sample -> sample.group(1), sample -> (long) Double.parseDouble(sample.group(2))));
  }
}
