package dev.freezeframe.ninja.plan;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.SourceReplacements;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a file among the sources that something else has overwritten or deleted, after which a
 * declared source of its creator got a new time. That happens if another build directory builds
 * another branch, and {@code ninja} then writes the file again. Not thread-safe.
 */
public final class TouchedInputs {
  private final BuildGraph graph;
  private final Path stateDirectory;
  private final FileView localFiles;
  private @Nullable List<FileEntry> publishedFiles;

  public TouchedInputs(BuildGraph graph, Path stateDirectory, FileView localFiles) {
    this.graph = graph;
    this.stateDirectory = stateDirectory;
    this.localFiles = localFiles;
  }

  /** Returns the inputs whose times matter if {@code edge} writes among the sources. */
  public static List<String> listSources(BuildGraph graph, BuildEdge edge) {
    return edge.inputs().stream().filter(input -> graph.findProducer(input).isEmpty()).toList();
  }

  /** Returns whether {@code ninja} would run {@code edge} after the last change of {@code file}. */
  public static boolean isTouchedAfter(BuildGraph graph, BuildEdge edge, Path file)
      throws IOException {
    Optional<Long> touchTimeNanos = findTouchTime(graph, edge);
    return touchTimeNanos.isPresent() && hasChangedBefore(file, touchTimeNanos.get());
  }

  Optional<String> findOverwrittenFile(BuildEdge edge, EdgeRecord record) throws IOException {
    List<String> paths = record.getSourceTreeOutputsList();
    // The patch of an ancestor's file follows that ancestor.
    if (paths.isEmpty() || record.getPatchedSourcesCount() > 0) {
      return Optional.empty();
    }
    Optional<Long> touchTimeNanos = findTouchTime(graph, edge);
    if (touchTimeNanos.isEmpty()) {
      return Optional.empty();
    }
    if (publishedFiles == null) {
      publishedFiles = PublishedVersions.listWrittenFiles(stateDirectory);
    }
    Set<String> createdPaths = Set.copyOf(paths);
    for (FileEntry published : publishedFiles) {
      String path = published.getPath();
      if (Stream.iterate(Path.of(path), Objects::nonNull, Path::getParent)
              .map(Path::toString)
              .anyMatch(createdPaths::contains)
          && isOverwritten(published, touchTimeNanos.get())) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  private boolean isOverwritten(FileEntry published, long touchTimeNanos) throws IOException {
    Optional<FileEntry> found = localFiles.findEntry(published.getPath());
    return found.isEmpty()
        || (hasChangedBefore(Path.of(published.getPath()), touchTimeNanos)
            && !SourceReplacements.hasSameContent(found.get(), published));
  }

  /** Returns the time of the newest source, if that is newer than all outputs. */
  private static Optional<Long> findTouchTime(BuildGraph graph, BuildEdge edge) throws IOException {
    long timeNanos = readNewestTime(graph, listSources(graph, edge));
    // A time in the future does not tell when the file was touched.
    return timeNanos > readNewestTime(graph, edge.outputs())
            && timeNanos <= FileMetadata.getCurrentTimeNanos()
        ? Optional.of(timeNanos)
        : Optional.empty();
  }

  private static long readNewestTime(BuildGraph graph, List<String> paths) throws IOException {
    long timeNanos = Long.MIN_VALUE;
    for (String path : paths) {
      Path file = graph.getBuildDirectory().resolve(path);
      if (Files.isRegularFile(file)) {
        timeNanos = Math.max(timeNanos, Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS));
      }
    }
    return timeNanos;
  }

  /** An edit that is copied or moved into place can have any modification time. */
  private static boolean hasChangedBefore(Path file, long timeNanos) throws IOException {
    return Files.isRegularFile(file, NOFOLLOW_LINKS)
        && FileStatus.readStatus(file).changeTimeNanos() < timeNanos;
  }
}
