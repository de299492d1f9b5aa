package dev.freezeframe.ninja.run;

import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.files.ChangedFileException;
import dev.freezeframe.ninja.scan.WorkspaceScanner;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Uploads the scanned directories and the tables of the history. Not thread-safe. */
final class SourceUpload {
  /** With more edges, the upload has to announce them, so that workers prepare their files. */
  private static final int MAX_UNANNOUNCED_EDGE_COUNT = 64;

  private final WorkspaceScanner.Scan scan;
  private final BuildHistory history;
  private final Path buildDirectory;
  private Optional<BackgroundTask<String>> earlyUpload = Optional.empty();

  SourceUpload(WorkspaceScanner.Scan scan, BuildHistory history, Path buildDirectory) {
    this.scan = scan;
    this.history = history;
    this.buildDirectory = buildDirectory;
  }

  /** Starts the upload before the outdated edges are known. */
  void startUpload(FreezeframeClient client) {
    earlyUpload =
        Optional.of(new BackgroundTask<>("uploader", () -> sendFiles(client, /* edgeCount= */ 0)));
  }

  /** Returns the ID of the upload, for a run that may execute {@code edgeCount} edges. */
  String finishUpload(FreezeframeClient client, int edgeCount)
      throws IOException, InterruptedException {
    try {
      if (earlyUpload.isPresent()) {
        String uploadId = earlyUpload.get().awaitValue();
        if (edgeCount <= MAX_UNANNOUNCED_EDGE_COUNT) {
          return uploadId;
        }
      }
      return sendFiles(client, edgeCount);
    } catch (IOException | RuntimeException e) {
      Optional<Throwable> change = ChangedFileException.findCause(e);
      if (change.isPresent()) {
        throw new PlannedRun.OutdatedScanException(change.get());
      }
      throw e;
    }
  }

  private String sendFiles(FreezeframeClient client, int edgeCount)
      throws IOException, InterruptedException {
    List<FileEntry> entries = new ArrayList<>(scan.roots());
    Set<Digest> digests = new HashSet<>(scan.digests());
    for (FileEntry table : history.addTables(scan.blobs())) {
      entries.add(table);
      digests.add(table.getFile());
    }
    return new UploadClient(client.getConnection())
        .uploadSources(entries, scan.blobs(), digests, buildDirectory, edgeCount);
  }
}
