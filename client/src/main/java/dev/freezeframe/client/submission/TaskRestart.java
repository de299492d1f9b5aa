package dev.freezeframe.client.submission;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A restart, and what it changes.
 *
 * @param task a task ID or, if {@code scope} is not {@link Scope#ONE}, a glob
 * @param sources maps the path of a source in the workflow to the local file that replaces it
 * @param inputs the paths that the task gains as inputs. One that the run lacks is uploaded from
 *     the working directory.
 */
public record TaskRestart(
    String task,
    Scope scope,
    @Nullable String command,
    Map<String, String> environment,
    Map<String, Path> sources,
    List<String> inputs,
    boolean rerunConsumers,
    boolean dryRun) {
  /** Which tasks are restarted. */
  public enum Scope {
    ONE,
    ALL_MATCHING,
    LOST_MATCHING
  }

  /**
   * Creates a restart that adds no inputs, and does not rerun the consumers of identical outputs.
   */
  public TaskRestart(
      String task,
      @Nullable String command,
      Map<String, String> environment,
      Map<String, Path> sources,
      boolean dryRun) {
    this(task, Scope.ONE, command, environment, sources, List.of(), false, dryRun);
  }

  /** Uploads the sources and sends the restart with the epoch and timeout of {@code request}. */
  public RunStatus send(FreezeframeClient client, String run, CommandRequest.Builder request)
      throws IOException, InterruptedException {
    if (scope == Scope.ONE) {
      request.setTask(task);
    } else if (command == null && sources.isEmpty() && inputs.isEmpty()) {
      request.setSelection(task, scope == Scope.LOST_MATCHING);
    } else {
      throw new ClientException(
          ClientException.Kind.REFUSED, "--all and --lost take no --command, --source or --input");
    }
    request
        .setCommand(command)
        .setEnv(environment)
        .setInputs(inputs)
        .setRerunConsumers(rerunConsumers)
        .setDryRun(dryRun);
    Map<String, Path> files = new LinkedHashMap<>();
    sources.forEach((path, file) -> files.put(FileTrees.canonicalizePath(path), file));
    List<String> uploadedInputs = new ArrayList<>();
    for (String input : inputs) {
      String path = FileTrees.canonicalizePath(input);
      if (Files.exists(Path.of(input))
          && !hasInput(client, run, input)
          && files.putIfAbsent(path, Path.of(input)) == null) {
        uploadedInputs.add(path);
      }
    }
    if (!files.isEmpty()) {
      request
          .setSources(uploadSources(client, files))
          .setUploadedInputs(uploadedInputs)
          .setLocalCopies(listLocalCopies());
    }
    return client.restartTask(run, request.build());
  }

  /** Returns each replacement, and the local file at its path if that has the same content. */
  private List<String> listLocalCopies() throws IOException {
    List<String> realPaths = new ArrayList<>();
    for (Map.Entry<String, Path> source : sources.entrySet()) {
      realPaths.add(source.getValue().toRealPath().toString());
      Path original = Path.of(source.getKey());
      if (Files.isRegularFile(original)
          && Files.isReadable(original)
          && Files.mismatch(original, source.getValue()) < 0) {
        realPaths.add(original.toRealPath().toString());
      }
    }
    return realPaths;
  }

  /** Returns whether {@code path} is a source of the run or an output of one of its tasks. */
  private boolean hasInput(FreezeframeClient client, String run, String path) {
    try {
      client.restartTask(
          run,
          CommandRequest.newBuilder()
              .setTask(task)
              .setInputs(List.of(path))
              .setDryRun(true)
              .build());
      return true;
    } catch (ClientException e) {
      if (e.getError().hasCode(ErrorCode.NOT_FOUND)) {
        return false;
      }
      // The restart's other inputs may make this one valid. Otherwise it is refused in the same
      // way.
      if (e.getError().hasCode(ErrorCode.INVALID_REQUEST)) {
        return true;
      }
      throw e;
    }
  }

  private static String uploadSources(FreezeframeClient client, Map<String, Path> files)
      throws IOException, InterruptedException {
    ScannedBlobs blobs = new ScannedBlobs();
    Path directory = Path.of("").toAbsolutePath();
    // The user has named each file, and a scan applies the filter only inside directories.
    CredentialFilter filter = new CredentialFilter(directory, _ -> false);
    TreeScanner scanner = new TreeScanner(blobs, filter::acceptEntry);
    List<FileEntry> entries = new ArrayList<>();
    for (Map.Entry<String, Path> source : files.entrySet()) {
      filter.checkNamedPath(source.getValue());
      Path file = source.getValue().toRealPath();
      long timeNanos =
          Math.max(
              Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS),
              TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
      entries.add(
          scanner.scanFile(file, source.getKey()).toBuilder().setModifiedTimeNs(timeNanos).build());
    }
    return new UploadClient(client.getConnection()).uploadSources(entries, blobs, directory);
  }
}
