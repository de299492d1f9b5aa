package dev.freezeframe.client.submission;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.files.ScannedBlobs;
import dev.freezeframe.protocol.files.TreeScanner;
import dev.freezeframe.workflow.ninja.NinjaPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A restart of one task, and what it changes.
 *
 * @param sources maps the path of a source in the workflow to the local file that replaces it
 */
public record TaskRestart(
    String task,
    @Nullable String command,
    Map<String, String> environment,
    Map<String, Path> sources,
    boolean dryRun) {

  /** Uploads the sources and sends the restart with the epoch and timeout of {@code request}. */
  public RunStatus send(FreezeframeClient client, String run, CommandRequest.Builder request)
      throws IOException, InterruptedException {
    request.setTask(task).setCommand(command).setEnv(environment).setDryRun(dryRun);
    if (!sources.isEmpty()) {
      request.setSources(uploadSources(client));
    }
    return client.restartTask(run, request.build());
  }

  private String uploadSources(FreezeframeClient client) throws IOException, InterruptedException {
    ScannedBlobs blobs = new ScannedBlobs();
    Path directory = Path.of("").toAbsolutePath();
    CredentialFilter filter = new CredentialFilter(directory);
    TreeScanner scanner = new TreeScanner(blobs, filter::acceptEntry);
    List<FileEntry> entries = new ArrayList<>();
    for (Map.Entry<String, Path> source : sources.entrySet()) {
      filter.checkNamedPath(source.getValue());
      entries.add(
          scanner.scanFile(
              source.getValue().toRealPath(), NinjaPaths.canonicalizePath(source.getKey())));
    }
    return new UploadClient(client.getConnection()).uploadSources(entries, blobs, directory);
  }
}
