package dev.freezeframe.ninja.result;

import static dev.freezeframe.ninja.result.ResultRecorder.isWithinAny;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.protocol.EdgeRecordOrBuilder;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What one edge has created or changed among the sources, such as an extracted archive. As with
 * Ninja, the user may edit those files without making the edge outdated, which would overwrite the
 * edits. Declared inputs and outputs always count, and so do the inputs in its depfile. In the
 * build directory, these are only the files of an ancestor that the edge has patched, and the
 * directories in which it has once undone an edit.
 */
final class SourceTreeOutputs {
  /** Lists the real paths of the edge's declared and depfile inputs, and the links to them. */
  interface DeclaredInputs {
    Set<String> listPaths() throws IOException;
  }

  /** A build directory with one of these is also the source directory. */
  private static final List<String> SOURCE_MARKERS = List.of(".git", "CMakeLists.txt");

  /** None is below another. */
  private final Set<String> paths = new TreeSet<>();

  /** The files that the edge has read and then changed. */
  private final Set<String> rewrittenPaths = new TreeSet<>();

  private final Set<String> directories = new HashSet<>();
  private final Set<String> inputs;

  /**
   * @param outputs with absolute paths, each after its ancestors
   * @param earlierPaths the {@link #listPaths} of the edge's last execution, and the files that it
   *     rewrites after an ancestor has created them, and the directories above an edit that it has
   *     undone
   */
  SourceTreeOutputs(
      BuildEdge edge,
      DeclaredInputs declaredInputs,
      Path buildDirectory,
      FileView files,
      List<FileEntry> outputs,
      List<Observation> observations,
      Collection<String> earlierPaths)
      throws IOException {
    boolean isInSourceBuild = isInSourceBuild(buildDirectory, files);
    Set<String> declaredOutputs = resolvePaths(edge.outputs(), buildDirectory);
    Set<String> earlier = new HashSet<>(earlierPaths);
    Set<String> observedFiles = null;
    Map<String, ByteString> readDigests = Map.of();
    for (FileEntry output : outputs) {
      String path = output.getPath();
      if (output.getDeleted()
          || (!output.hasDirectory() && declaredOutputs.contains(path))
          || isWithinAny(path, paths)) {
        continue;
      }
      boolean isAmongSources =
          isInSourceBuild
              || !Path.of(path).startsWith(buildDirectory)
              || (output.hasDirectory() && earlier.contains(path));
      if (!isAmongSources && (!output.hasFile() || output.getCreated())) {
        continue;
      }
      if (observedFiles == null) {
        observedFiles = listExistingPaths(observations);
        readDigests = collectFileDigests(observations);
      }
      ByteString digest = output.getFile().getSha256();
      boolean hasChangedContent = !readDigests.getOrDefault(path, digest).equals(digest);
      if (!isAmongSources) {
        if (earlier.contains(path)) {
          paths.add(path);
        } else if (hasChangedContent) {
          rewrittenPaths.add(path);
        }
      } else if (output.hasDirectory()
          ? output.getCreated()
          : output.getCreated()
              || !observedFiles.contains(path)
              || isWithinAny(path, earlier)
              || files.findEntry(path).filter(found -> isOlderVersion(output, found)).isPresent()) {
        paths.add(path);
        if (output.hasDirectory()) {
          directories.add(path);
        }
      } else if (!output.hasDirectory()) {
        rewrittenPaths.add(path);
        // A patch must not follow an edit. With only another mode or time, the file is an input.
        if (hasChangedContent) {
          paths.add(path);
        }
      }
    }
    this.inputs = paths.isEmpty() ? Set.of() : declaredInputs.listPaths();
  }

  /** Returns those paths of {@code record} whose content its edge has not taken from elsewhere. */
  static Set<String> listCreatedPaths(EdgeRecordOrBuilder record) {
    Set<String> created = new HashSet<>(record.getSourceTreeOutputsList());
    record.getPatchedSourcesList().forEach(created::remove);
    record.getRewrittenSourcesList().forEach(created::remove);
    return created;
  }

  static boolean isInSourceBuild(Path buildDirectory, FileView files) throws IOException {
    for (String marker : SOURCE_MARKERS) {
      if (files.findEntry(buildDirectory.resolve(marker).toString()).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Such an output was unpacked or copied over {@code found}, and not computed from it. */
  static boolean isOlderVersion(FileEntry output, FileEntry found) {
    return output.hasFile()
        && found.hasFile()
        && !output.getFile().equals(found.getFile())
        && output.getModifiedTimeNs() < found.getModifiedTimeNs();
  }

  List<String> listRewrittenPaths() {
    return List.copyOf(rewrittenPaths);
  }

  List<String> listPaths() {
    return List.copyOf(paths);
  }

  /**
   * Returns false for the existence of a created directory, whose absence leaves no edit to lose.
   */
  boolean isEditable(Observation observation) {
    String path = observation.getPath();
    return !paths.isEmpty()
        && isWithinAny(path, paths)
        && !isDeclaredInput(observation)
        && !(observation.getKind() == Observation.Kind.ENTRY && directories.contains(path));
  }

  /** Is false for every observation if the edge has no {@link #listPaths}. */
  boolean isDeclaredInput(Observation observation) {
    return isWithinAny(observation.getPath(), inputs);
  }

  private static Map<String, ByteString> collectFileDigests(List<Observation> observations) {
    return observations.stream()
        .filter(observation -> observation.getKind() == Observation.Kind.ENTRY)
        .filter(
            observation ->
                observation.getType() == Observation.Type.FILE
                    || observation.getType() == Observation.Type.EXECUTABLE)
        .collect(
            Collectors.toMap(Observation::getPath, Observation::getDetail, (first, _) -> first));
  }

  private static Set<String> listExistingPaths(List<Observation> observations) {
    return observations.stream()
        .filter(observation -> observation.getType() != Observation.Type.ABSENT)
        .map(Observation::getPath)
        .collect(Collectors.toSet());
  }

  private static Set<String> resolvePaths(List<String> paths, Path buildDirectory) {
    return paths.stream()
        .map(path -> buildDirectory.resolve(path).normalize().toString())
        .collect(Collectors.toSet());
  }
}
