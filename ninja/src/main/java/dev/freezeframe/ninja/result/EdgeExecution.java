package dev.freezeframe.ninja.result;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one execution of an edge has done with each file. All paths are absolute. */
final class EdgeExecution {
  private final StagedResult staged;
  private final FileView submitted;
  private final BuildEdge edge;
  private final boolean hasRecord;
  private final Set<String> declaredPaths = new LinkedHashSet<>();
  private final Set<String> ownPaths = new LinkedHashSet<>();
  private final Map<String, FileEntry> outputsByPath = new LinkedHashMap<>();
  private @Nullable Set<String> observedPaths;

  /** The files that it has read or written, by their SHA-256. */
  private @Nullable Map<ByteString, Set<String>> pathsByContent;

  /** {@code edge} includes the paths of its dyndep file. */
  EdgeExecution(RunContext context, StagedResult staged, BuildEdge edge) {
    this.staged = staged;
    this.edge = edge;
    this.submitted = context.submitted();
    Optional<EdgeRecord> record = context.history().findRecord(edge.getName());
    this.hasRecord = record.isPresent();
    edge.outputs().forEach(output -> declaredPaths.add(context.resolvePath(output)));
    if (staged.result().getEdge().hasDepfile()) {
      declaredPaths.add(context.resolvePath(staged.result().getEdge().getDepfile()));
    }
    ownPaths.addAll(declaredPaths);
    record.ifPresent(present -> ownPaths.addAll(present.getOwnFilesList()));
    context.listOutputs(staged).forEach(output -> outputsByPath.put(output.getPath(), output));
  }

  /** Ignores times and modes, and the entries of directories. */
  static boolean hasSameContent(FileEntry first, FileEntry second) {
    return first.getContentCase() == second.getContentCase()
        && first.getFile().equals(second.getFile())
        && first.getSymlinkTarget().equals(second.getSymlinkTarget());
  }

  StagedResult getStaged() {
    return staged;
  }

  EdgeResult getResult() {
    return staged.result();
  }

  BuildEdge getEdge() {
    return edge;
  }

  boolean hasRecord() {
    return hasRecord;
  }

  Collection<FileEntry> listOutputs() {
    return outputsByPath.values();
  }

  Optional<FileEntry> findOutput(String path) {
    return Optional.ofNullable(outputsByPath.get(path));
  }

  /** Returns the declared outputs and the depfile. */
  Set<String> getDeclaredPaths() {
    return declaredPaths;
  }

  /** Returns the declared paths, and the other files that earlier executions have created. */
  Set<String> listOwnPaths() {
    return ownPaths;
  }

  /** Returns whether {@code path} is declared, or is below a declared directory. */
  boolean declaresTree(String path) {
    return ResultRecorder.isWithinAny(path, declaredPaths);
  }

  boolean ownsPath(String path) {
    return ownPaths.contains(path) || declaresTree(path);
  }

  /** A compiler or its wrapper may look at its earlier files, but writes the same either way. */
  boolean isCompilation() {
    return getResult().getEdge().hasDepfile() || getResult().getEdge().getReplacesOutputs();
  }

  /** Returns a host file that it has written in place of a result in the project. */
  Optional<String> findExternalEffect() {
    boolean hasProduct =
        declaredPaths.stream()
            .flatMap(path -> findOutput(path).stream())
            .anyMatch(output -> output.getFile().getSizeBytes() > 0 || output.hasDirectory());
    return hasProduct || isCompilation()
        ? Optional.empty()
        : streamWrites().filter(path -> !submitted.covers(path)).findFirst();
  }

  /** Returns the project's files that it has read and has not written. */
  List<String> listReadFiles() {
    return staged.knownReads().stream()
        .filter(read -> read.getType() != Observation.Type.DIRECTORY)
        .filter(read -> read.getType() != Observation.Type.ABSENT)
        .map(Observation::getPath)
        .filter(path -> submitted.covers(path) && !outputsByPath.containsKey(path))
        .toList();
  }

  /**
   * Returns whether it has derived {@code output} from the different file or link {@code before},
   * or has removed one that is not its own.
   *
   * @param hasSameInputs a function would have written {@code before} again
   */
  boolean modifiesFile(FileEntry before, FileEntry output, boolean hasSameInputs) {
    String path = output.getPath();
    if (output.getDeleted() || output.hasDirectory()) {
      return !ownsPath(path);
    }
    // Without observations, a replacement cannot be told from an update.
    boolean isAssumedReplacement =
        staged.observations().isEmpty()
            && (declaresTree(path) || (getResult().getFailed() && ownsPath(path)));
    return before.hasFile()
        && output.hasFile()
        && !output.getCreated()
        && !isAssumedReplacement
        && (hasSameInputs || streamWrites().anyMatch(path::equals) || !onlyComparesFile(output));
  }

  /** Returns whether it has looked at its own file {@code earlier}, and has kept the content. */
  boolean reusesFile(FileEntry earlier) {
    Optional<FileEntry> output = findOutput(earlier.getPath());
    // That is a stamp, or it is not known how the file was written.
    boolean isRewritten =
        output.isPresent()
            && (earlier.getFile().getSizeBytes() == 0 || staged.observations().isEmpty());
    return output.filter(file -> file.getCreated() || !hasSameContent(file, earlier)).isEmpty()
        && !isRewritten
        && hasObserved(earlier.getPath())
        && !onlyComparesFile(earlier);
  }

  /** Returns whether it has looked for an earlier version of {@code output} before writing it. */
  boolean consultsFile(FileEntry output) {
    return !isCompilation()
        && staged.observations().isPresent()
        && output.getFile().getSizeBytes() > 0
        && !output.getCreated()
        && hasObserved(output.getPath());
  }

  /**
   * Returns whether it has read an earlier version of {@code file} only to skip a needless write.
   * That is what {@code restat} declares, and it shows if the file equals another one of the task.
   */
  private boolean onlyComparesFile(FileEntry file) {
    String path = file.getPath();
    return (edge.hasRestat() && declaredPaths.contains(path))
        || (isCompilation() && ownsPath(path))
        || (file.getFile().getSizeBytes() > 0
            && getPathsByContent().getOrDefault(file.getFile().getSha256(), Set.of()).stream()
                .anyMatch(other -> isOriginal(other, file)));
  }

  /** Two files that it has kept, or has patched alike, are no copies of each other. */
  private boolean isOriginal(String path, FileEntry copy) {
    return !path.equals(copy.getPath())
        && findOutput(path).map(FileEntry::getCreated).orElse(!ownPaths.contains(path));
  }

  private Stream<String> streamWrites() {
    return staged.knownReads().stream()
        .filter(observation -> observation.getKind() == Observation.Kind.WRITE)
        .map(Observation::getPath);
  }

  private boolean hasObserved(String path) {
    if (observedPaths == null) {
      observedPaths =
          new HashSet<>(staged.knownReads().stream().map(Observation::getPath).toList());
    }
    return observedPaths.contains(path);
  }

  private Map<ByteString, Set<String>> getPathsByContent() {
    if (pathsByContent == null) {
      Map<ByteString, Set<String>> paths = new HashMap<>();
      for (Observation read : staged.observations().orElse(List.of())) {
        if (!outputsByPath.containsKey(read.getPath())) {
          paths.computeIfAbsent(read.getDetail(), _ -> new HashSet<>()).add(read.getPath());
        }
      }
      for (FileEntry output : listOutputs()) {
        paths
            .computeIfAbsent(output.getFile().getSha256(), _ -> new HashSet<>())
            .add(output.getPath());
      }
      pathsByContent = paths;
    }
    return pathsByContent;
  }
}
