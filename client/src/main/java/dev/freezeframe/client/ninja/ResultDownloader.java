package dev.freezeframe.client.ninja;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.BuildResults;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Downloads the results of a run to a staging directory while it is still running, so that little
 * is left to do at its end. Not thread-safe.
 */
final class ResultDownloader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_RETRIES = 5;

  private final DownloadClient client;
  private final String run;
  private final BuildGraph graph;
  private final Path stagingDirectory;
  private final Consumer<String> printLine;
  private final Map<Integer, StagedResult> resultsByTask = new TreeMap<>();
  private BuildResults latest = BuildResults.getDefaultInstance();

  ResultDownloader(
      DownloadClient client,
      String run,
      BuildGraph graph,
      Path stagingDirectory,
      Consumer<String> printLine) {
    this.client = client;
    this.run = run;
    this.graph = graph;
    this.stagingDirectory = stagingDirectory;
    this.printLine = printLine;
  }

  /**
   * Downloads in the background until {@code waitForRun} returns, and then the remaining results.
   */
  RunStatus downloadWhileWaiting(Supplier<RunStatus> waitForRun)
      throws IOException, InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    Thread prefetcher =
        Thread.ofPlatform()
            .daemon()
            .name("result-prefetcher")
            .start(() -> prefetchResults(finished));
    RunStatus status;
    try {
      status = waitForRun.get();
    } finally {
      finished.countDown();
      prefetcher.join();
    }
    for (int retryCount = 0; ; retryCount++) {
      try {
        downloadNewResults();
        return status;
      } catch (ClientException e) {
        if (retryCount == MAX_RETRIES
            || Stream.of(ErrorCode.NO_LEADER, ErrorCode.CONFLICT, ErrorCode.WORKER_UNAVAILABLE)
                .noneMatch(e.getError()::hasCode)) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns the results that were current at the last download, each after its dependencies. */
  List<StagedResult> listResults() {
    return List.copyOf(resultsByTask.values());
  }

  BuildWorkspace getWorkspace() {
    return latest.getWorkspace();
  }

  List<FileEntry> getSourceOverrides() {
    return latest.getSourceOverridesList();
  }

  private void prefetchResults(CountDownLatch finished) {
    try {
      while (!finished.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        try {
          downloadNewResults();
        } catch (IOException | ClientException _) {
          // The last download repeats this one, and reports a failure that persists.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void downloadNewResults() throws IOException {
    BuildResults results =
        client.downloadBuildResults(
            run,
            BuildResultRequest.newBuilder()
                .addAllKnownAttempts(latest.getSucceededAttemptsList())
                .build(),
            stagingDirectory);
    resultsByTask.keySet().removeIf(task -> results.getSucceededAttempts(task) == 0);
    for (EdgeResult result : results.getResultsList()) {
      StagedResult staged = StagedResult.readResult(result, stagingDirectory, graph);
      resultsByTask.put(result.getTask(), staged);
      if (result.getLogSizeBytes() > 0 && graph.isGenerated(result.getTaskName())) {
        printLog(staged);
      }
    }
    latest = results;
  }

  private void printLog(StagedResult staged) throws IOException {
    printLine.accept("Output of " + staged.result().getTaskName() + ":");
    try (BufferedReader log =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(staged.getLogFile()), UTF_8))) {
      log.lines().forEach(printLine);
    }
  }
}
