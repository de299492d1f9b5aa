package dev.freezeframe.client.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.run.ArtifactList;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.BuildResults;
import dev.freezeframe.protocol.DownloadFrame;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Downloads the saved outputs of a run's current attempts. */
public final class DownloadClient {
  private static final Duration SERVER_WAIT = Duration.ofMinutes(2);
  private static final int MAX_RETRIES = 5;

  private final ClusterConnection connection;

  public DownloadClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /**
   * Returns the results of a Ninja build that {@code request} lacks, and passes their files to
   * {@code receiver}.
   */
  public BuildResults downloadBuildResults(
      String run, BuildResultRequest request, EntryReceiver receiver) throws IOException {
    ApiCall call =
        ApiCall.post("/v1/runs/{run}/build-results", run)
            .withBody(
                MediaTypes.PROTOBUF,
                request.toBuilder().setAcceptsIrregularResults(true).build().toByteArray())
            .withServerWait(SERVER_WAIT);
    try (InputStream input = connection.openStream(call)) {
      return new DownloadReader(input).readEntries(receiver).getBuildResults();
    }
  }

  /**
   * Writes {@code paths}, or all outputs if there are none, below {@code outputDirectory}. No file
   * appears there unless all were received and their attempts were still current afterwards. Each
   * replaces what is at its path as a whole. A failover starts the download again.
   */
  public DownloadResult downloadOutputs(String run, List<String> paths, Path outputDirectory)
      throws IOException {
    return downloadIfCurrent(run, paths, outputDirectory, () -> true).orElseThrow();
  }

  /**
   * Like {@link #downloadOutputs}, for all outputs of the finished run in {@code status}. Returns
   * nothing, and writes nothing, if the run has left that status meanwhile.
   */
  public Optional<DownloadResult> downloadFinalOutputs(RunStatus status, Path outputDirectory)
      throws IOException {
    BooleanSupplier isCurrent =
        () -> {
          RunStatus current =
              connection.send(ApiCall.get("/v1/runs/{run}", status.run()), RunStatus.class);
          return current.epoch() == status.epoch() && current.state() == status.state();
        };
    try {
      return downloadIfCurrent(status.run(), List.of(), outputDirectory, isCurrent);
    } catch (ClientException e) {
      if (e.getError().hasCode(ErrorCode.CONFLICT) && !isCurrent.getAsBoolean()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Optional<DownloadResult> downloadIfCurrent(
      String run, List<String> paths, Path outputDirectory, BooleanSupplier isCurrent)
      throws IOException {
    try (OutputDirectory target = new OutputDirectory(outputDirectory, locateRecordDirectory())) {
      try {
        return receiveOutputs(run, paths, target, isCurrent, /* clientVerifies= */ true);
      } catch (CorruptBlobException _) {
        // The leader now finds the corrupt copy, has it discarded and reads another one.
        return receiveOutputs(run, paths, target, isCurrent, /* clientVerifies= */ false);
      }
    }
  }

  private Optional<DownloadResult> receiveOutputs(
      String run,
      List<String> paths,
      OutputDirectory target,
      BooleanSupplier isCurrent,
      boolean clientVerifies)
      throws IOException {
    boolean defersLargeFiles = clientVerifies && connection.getFollowers().hasFollowers();
    for (int retryCount = 0; ; retryCount++) {
      // Read first, so that no output is recorded with a later version than it has.
      Optional<OutputVersions> listedVersions =
          paths.isEmpty() ? Optional.empty() : Optional.of(listVersions(run));
      ApiCall call =
          ApiCall.post("/v1/runs/{run}/download", run)
              .withQuery("client_verifies", clientVerifies)
              .withQuery("defers_large_files", defersLargeFiles)
              .withJson(new DownloadRequest(paths))
              .withServerWait(SERVER_WAIT);
      try (InputStream input = connection.openStream(call);
          StagingDirectory staging = target.createStagingDirectory()) {
        DownloadReader reader = new DownloadReader(input);
        Supplier<TreeWriter> writers = () -> new TreeWriter(staging.getPath(), target.getAliases());
        DownloadFrame lastFrame = reader.readEntries(writers.get()::writeEntry);
        if (lastFrame.hasDeferred()
            && !reader.tryWriteDeferredFiles(
                lastFrame.getDeferred(), connection.getFollowers()::tryCall, writers)) {
          defersLargeFiles = false;
          continue;
        }
        if (!isCurrent.getAsBoolean()) {
          return Optional.empty();
        }
        return Optional.of(
            reader.createResult(
                target.publishOutputs(
                    run,
                    staging,
                    reader.listOutputPaths(),
                    paths.isEmpty(),
                    listedVersions.orElseGet(reader::getVersions))));
      } catch (ClientException e) {
        if (retryCount >= MAX_RETRIES || !e.getError().hasCode(ErrorCode.NO_LEADER)) {
          throw e;
        }
      }
    }
  }

  private OutputVersions listVersions(String run) {
    return OutputVersions.fromArtifacts(
        connection.send(ApiCall.get("/v1/runs/{run}/artifacts", run), ArtifactList.class));
  }

  private static Path locateRecordDirectory() {
    String defaultDirectory = System.getProperty("user.home") + "/.cache";
    return Path.of(
        System.getenv().getOrDefault("XDG_CACHE_HOME", defaultDirectory),
        "freezeframe",
        "downloads");
  }
}
