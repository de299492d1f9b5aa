package dev.freezeframe.ninja.run;

import dev.freezeframe.action.ObservationReader;
import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ParallelCalls;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.text.TaskOutputText;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.EdgeRecipe;
import dev.freezeframe.ninja.result.ReceivedFiles;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.BuildResults;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Downloads the results of a run to a staging directory while it is still running, so that little
 * is left to do at its end. Not thread-safe.
 */
final class ResultDownloader {
  private static final Duration MAX_DOWNLOAD_DELAY = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_RETRIES = 5;
  private static final int LINES_PER_WRITE = 1024;

  /** One thread decrypts, hashes and writes about 200 MB/s, and a build often ends with links. */
  private static final int SHARD_COUNT = 4;

  private record KnownResult(int attemptNumber, StagedResult staged) {}

  private record Download(BuildResults results, List<StagedResult> stagedResults) {}

  private final DownloadClient client;
  private final String run;
  private final BuildGraph graph;
  private final Path stagingDirectory;
  private final Optional<OutputGlobs> selection;
  private final boolean printsCommands;
  private final ObservationReader observationReader;
  private final BuildConsole console;
  private final SortedMap<Integer, KnownResult> resultsByTask = new TreeMap<>();

  private BuildResults latest = BuildResults.getDefaultInstance();

  ResultDownloader(
      DownloadClient client,
      String run,
      BuildGraph graph,
      Path stagingDirectory,
      Optional<OutputGlobs> selection,
      boolean printsCommands,
      Consumer<Observation> onNewObservation,
      BuildConsole console) {
    this.observationReader = new ObservationReader(onNewObservation);
    this.client = client;
    this.run = run;
    this.graph = graph;
    this.stagingDirectory = stagingDirectory;
    this.selection = selection;
    this.printsCommands = printsCommands;
    this.console = console;
  }

  /** Downloads in the background until {@code follower} returns, and then the remaining results. */
  RunStatus downloadWhileWaiting(RunFollower follower) throws IOException, InterruptedException {
    DownloadPacer pacer = new DownloadPacer(MAX_DOWNLOAD_DELAY);
    Thread prefetcher =
        Thread.ofPlatform().daemon().name("result-prefetcher").start(() -> prefetchResults(pacer));
    RunStatus status;
    try {
      status =
          follower.followRun(
              progress ->
                  pacer.recordProgress(
                      progress.countTasks(TaskStatus.SUCCEEDED), progress.countAllTasks()));
    } finally {
      pacer.markFinished();
      prefetcher.join();
    }
    if (status.countTasks(TaskStatus.SUCCEEDED) - resultsByTask.size() >= 2 * SHARD_COUNT) {
      prefetchShards();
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
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Returns the results that were current at the last download, each after its dependencies. */
  List<StagedResult> listResults() {
    List<StagedResult> sorted = new ArrayList<>();
    Map<Integer, Integer> pendingCounts = new HashMap<>();
    Map<Integer, List<StagedResult>> dependentsByTask = new HashMap<>();
    for (KnownResult known : resultsByTask.values()) {
      EdgeResult result = known.staged().result();
      for (int dependency : result.getDependenciesList()) {
        if (resultsByTask.containsKey(dependency)) {
          pendingCounts.merge(result.getTask(), 1, Integer::sum);
          dependentsByTask.computeIfAbsent(dependency, _ -> new ArrayList<>()).add(known.staged());
        }
      }
      if (!pendingCounts.containsKey(result.getTask())) {
        sorted.add(known.staged());
      }
    }
    for (int index = 0; index < sorted.size(); index++) {
      for (StagedResult dependent :
          dependentsByTask.getOrDefault(sorted.get(index).result().getTask(), List.of())) {
        if (pendingCounts.merge(dependent.result().getTask(), -1, Integer::sum) == 0) {
          sorted.add(dependent);
        }
      }
    }
    return sorted;
  }

  BuildWorkspace getWorkspace() {
    return latest.getWorkspace();
  }

  List<FileEntry> getSourceOverrides() {
    return latest.getSourceOverridesList();
  }

  private void prefetchResults(DownloadPacer pacer) {
    try {
      while (pacer.awaitDownload()) {
        try {
          downloadNewResults();
        } catch (IOException | UncheckedIOException | ClientException _) {
          // The last download repeats this one, and reports a failure that persists.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void prefetchShards() throws InterruptedException {
    List<Callable<Download>> downloads = new ArrayList<>();
    for (int index = 0; index < SHARD_COUNT; index++) {
      BuildResultRequest request =
          createRequest().setShardIndex(index).setShardCount(SHARD_COUNT).build();
      downloads.add(() -> downloadResults(request));
    }
    for (Future<Download> shard : ParallelCalls.runAll(downloads)) {
      try {
        addResults(shard.get());
      } catch (ExecutionException | IOException _) {
        // The last download repeats this one, and reports a failure that persists.
      }
    }
  }

  private BuildResultRequest.Builder createRequest() {
    BuildResultRequest.Builder request = BuildResultRequest.newBuilder();
    selection.ifPresent(present -> request.getOutputGlobsBuilder().addAllPaths(present.globs()));
    int taskCount = resultsByTask.isEmpty() ? 0 : resultsByTask.lastKey() + 1;
    request.addAllKnownAttempts(Collections.nCopies(taskCount, 0));
    resultsByTask.forEach((task, result) -> request.setKnownAttempts(task, result.attemptNumber()));
    return request;
  }

  private void downloadNewResults() throws IOException {
    Download download = downloadResults(createRequest().build());
    resultsByTask.keySet().removeIf(task -> download.results().getSucceededAttempts(task) == 0);
    for (EdgeResult current : download.results().getKnownResultsList()) {
      resultsByTask.computeIfPresent(
          current.getTask(),
          (_, known) ->
              new KnownResult(
                  known.attemptNumber(),
                  known.staged().replaceDependencies(current.getDependenciesList())));
    }
    addResults(download);
    latest = download.results();
  }

  private Download downloadResults(BuildResultRequest request) throws IOException {
    ReceivedFiles files = new ReceivedFiles(stagingDirectory);
    BuildResults results = client.downloadBuildResults(run, request, files);
    return new Download(
        results,
        results.getResultsList().parallelStream()
            .map(result -> stageResult(result, files))
            .toList());
  }

  private StagedResult stageResult(EdgeResult result, ReceivedFiles files) {
    try {
      return StagedResult.stageResult(result, files, graph, observationReader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addResults(Download download) throws IOException {
    for (StagedResult staged : download.stagedResults()) {
      EdgeResult result = staged.result();
      resultsByTask.put(
          result.getTask(),
          new KnownResult(download.results().getSucceededAttempts(result.getTask()), staged));
      if (printsCommands && !result.getSkipped() && graph.isGenerated(result.getTaskName())) {
        printCommand(result);
      }
      if (result.getLogSizeBytes() > 0 && graph.isGenerated(result.getTaskName())) {
        printLog(staged);
      }
    }
  }

  private void printCommand(EdgeResult result) {
    String command =
        EdgeRecipe.expandRecipe(graph.findProducer(result.getTaskName()).orElseThrow()).command();
    console.printLine(result.getOverridden() ? command + " # changed by a restart" : command);
  }

  private void printLog(StagedResult staged) throws IOException {
    List<String> lines =
        new ArrayList<>(List.of("Output of " + staged.result().getTaskName() + ":"));
    TaskOutputText.printLines(
        Files.newInputStream(staged.getLogFile()),
        line -> {
          lines.add(StagedResult.relocateText(line, staged.result()));
          if (lines.size() == LINES_PER_WRITE) {
            console.printLines(lines);
            lines.clear();
          }
        });
    console.printLines(lines);
  }
}
