package dev.freezeframe.ninja.result;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** The files that {@code run} was submitted with. The cluster has their content. */
public record SubmittedFiles(FileView view, DownloadClient client, String run) {
  private static final int MAX_PATHS_PER_REQUEST = 1000;

  /** Returns a deletion if {@code path} was absent, not uploaded or behind a symbolic link. */
  FileEntry getVersion(String path) throws IOException {
    return view.findEntry(path)
        .filter(entry -> entry.getPath().equals(path))
        .orElse(LocalChange.createDeletion(path));
  }

  /** Downloads the regular {@code files} below {@code directory}, and returns them by path. */
  Map<String, Path> downloadFiles(List<FileEntry> files, Path directory) throws IOException {
    Map<Digest, List<FileEntry>> filesByBlob =
        files.stream().collect(Collectors.groupingBy(SubmittedFiles::getBlob));
    Map<String, Path> stagedFiles = new HashMap<>();
    TreeWriter writer = new TreeWriter(Files.createDirectories(directory));
    for (List<String> paths :
        filesByBlob.values().stream()
            .map(group -> group.getFirst().getPath())
            .gather(Gatherers.windowFixed(MAX_PATHS_PER_REQUEST))
            .toList()) {
      client.downloadBuildResults(
          run,
          BuildResultRequest.newBuilder().addAllSubmittedPaths(paths).build(),
          (blob, source) -> {
            List<FileEntry> group = filesByBlob.getOrDefault(blob.getFile(), List.of());
            // A file with a blob of its own may be too large for memory.
            boolean isPack = group.stream().anyMatch(FileEntry::hasPacked);
            ByteString pack = isPack ? source.readContent(blob.getFile()) : ByteString.EMPTY;
            for (FileEntry file : group) {
              FileEntry staged = file.toBuilder().setPath(file.getPath().substring(1)).build();
              writer.writeEntry(
                  staged,
                  (digest, output) -> {
                    if (isPack) {
                      int offset = (int) file.getPacked().getOffsetBytes();
                      pack.substring(offset, offset + (int) digest.getSizeBytes()).writeTo(output);
                    } else if (file.equals(group.getFirst())) {
                      source.copyBlob(digest, output);
                    } else {
                      Files.copy(
                          directory.resolve(group.getFirst().getPath().substring(1)), output);
                    }
                  });
              stagedFiles.put(file.getPath(), directory.resolve(staged.getPath()));
            }
          });
    }
    return stagedFiles;
  }

  private static Digest getBlob(FileEntry file) {
    return FileTrees.findBlob(file).orElseThrow();
  }
}
