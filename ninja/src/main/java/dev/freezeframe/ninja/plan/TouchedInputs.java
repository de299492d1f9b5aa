package dev.freezeframe.ninja.plan;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.SourceReplacements;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a file among the sources that something else has overwritten or deleted, after which a
 * source of its creator got a new time. That happens if another build directory builds another
 * branch, and {@code ninja} then writes the file again. Not thread-safe.
 */
public final class TouchedInputs {
  private final TouchTimes touchTimes;
  private final Path stateDirectory;
  private final FileView localFiles;
  private @Nullable NavigableMap<String, FileEntry> publishedByPath;

  public TouchedInputs(TouchTimes touchTimes, Path stateDirectory, FileView localFiles) {
    this.touchTimes = touchTimes;
    this.stateDirectory = stateDirectory;
    this.localFiles = localFiles;
  }

  Optional<String> findOverwrittenFile(BuildEdge edge, EdgeRecord record) throws IOException {
    // The patch of an ancestor's file follows that ancestor.
    if (record.getPatchedSourcesCount() > 0) {
      return Optional.empty();
    }
    for (String createdPath : record.getSourceTreeOutputsList()) {
      for (FileEntry published : listPublishedFiles(createdPath)) {
        if (isOverwritten(edge, published)) {
          return Optional.of(published.getPath());
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the published versions of {@code path} and the paths below it. */
  private List<FileEntry> listPublishedFiles(String path) throws IOException {
    if (publishedByPath == null) {
      publishedByPath = new TreeMap<>();
      for (FileEntry published : PublishedVersions.listWrittenFiles(stateDirectory)) {
        publishedByPath.put(published.getPath(), published);
      }
    }
    // "0" follows "/".
    return Stream.concat(
            Stream.ofNullable(publishedByPath.get(path)),
            publishedByPath.subMap(path + "/", path + "0").values().stream())
        .toList();
  }

  private boolean isOverwritten(BuildEdge edge, FileEntry published) throws IOException {
    Optional<FileEntry> found = localFiles.findEntry(published.getPath());
    return found.isEmpty()
        ? touchTimes.findTouchTime(edge).isPresent()
        : !SourceReplacements.hasSameContent(found.get(), published)
            && touchTimes.isTouchedAfter(edge, Path.of(published.getPath()));
  }
}
