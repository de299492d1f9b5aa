package dev.freezeframe.ninja.result;

import static dev.freezeframe.action.SourceReplacements.hasSameContent;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.files.Digests;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the files that an edge has patched a second time although {@code ninja} would not have run
 * it. Any result of such a run may have been built from them, so none is written. Not thread-safe.
 */
public final class RepeatedPatches {
  private static final long MAX_TEXT_BYTES = 32 << 20;

  /** As in Git, a file with a NUL among so many leading bytes is binary. */
  private static final int BINARY_PROBE_BYTES = 8000;

  /** A second {@code patch --batch} removes the change of the first, prints this and succeeds. */
  private static final String REVERSAL_MESSAGE =
      "Reversed (or previously applied) patch detected!  Assuming -R.";

  private static final int MAX_REPORTED_PATH_COUNT = 10;

  /** Nothing has been written or recorded, as if the run had never been submitted. */
  public static final class RefusedRunException extends IOException {
    private static final long serialVersionUID = 1;

    private RefusedRunException(String message) {
      super(message);
    }
  }

  private record Write(StagedResult staged, int outputIndex) {
    String getWriter() {
      return staged.result().getTaskName();
    }

    FileEntry getOutput() {
      return staged.result().getOutputs(outputIndex);
    }
  }

  private final BuildGraph graph;
  private final BuildHistory history;
  private final FileView submitted;
  private final SourceGuard guard;
  private final List<StagedResult> results;
  private final Map<String, Set<String>> patchedPathsByEdge = new HashMap<>();
  private final Map<String, Boolean> reversalsByEdge = new HashMap<>();

  /** Each of {@code results} must follow its dependencies, and not be in {@code history} yet. */
  public RepeatedPatches(
      BuildGraph graph,
      BuildHistory history,
      FileView submitted,
      SourceGuard guard,
      List<StagedResult> results) {
    this.graph = graph;
    this.history = history;
    this.submitted = submitted;
    this.guard = guard;
    this.results = results;
  }

  /**
   * Throws {@link RefusedRunException} if the results must not be written.
   *
   * @param publisher has selected its changes, and has written none
   */
  public void checkResults(OutputPublisher publisher, Path stateDirectory) throws IOException {
    Map<String, List<Write>> writesByPath = groupWrites();
    // The publisher keeps these files, and fails with its own advice.
    writesByPath.keySet().removeAll(publisher.listStalePaths());
    writesByPath.keySet().removeAll(publisher.listRevertedPaths());
    SortedMap<String, Write> repetitions = new TreeMap<>();
    for (Map.Entry<String, List<Write>> file : writesByPath.entrySet()) {
      findRepetition(file.getKey(), file.getValue())
          .ifPresent(write -> repetitions.put(file.getKey(), write));
    }
    if (!repetitions.isEmpty()) {
      // The first application of a patch may duplicate a line too, in a file that was restored.
      for (FileEntry published : PublishedVersions.listWrittenFiles(stateDirectory)) {
        repetitions.computeIfPresent(
            published.getPath(),
            (_, write) -> hasSameContent(write.getOutput(), published) ? null : write);
      }
    }
    if (repetitions.isEmpty()) {
      return;
    }
    throw new RefusedRunException(
        "edges that ninja would not have run have applied a patch a second time, so no output of the run was written: %s. Make each command skip a file that has its change, or restore the unpatched file, and repeat this command. If that edge creates the file, delete it; if an earlier edge extracts it, use --rebuild. To accept the second change, delete the output that names the edge"
            .formatted(
                repetitions.entrySet().stream()
                    .limit(MAX_REPORTED_PATH_COUNT)
                    .map(file -> file.getKey() + " by the edge " + file.getValue().getWriter())
                    .toList()));
  }

  private Map<String, List<Write>> groupWrites() {
    Map<String, List<Write>> writesByPath = new HashMap<>();
    for (StagedResult staged : results) {
      for (int index = 0; index < staged.result().getOutputsCount(); index++) {
        FileEntry output = staged.result().getOutputs(index);
        if (output.hasFile()
            && !output.getPath().equals(staged.result().getEdge().getDepfile())
            && !isOwnDeclaredOutput(staged, output)) {
          writesByPath
              .computeIfAbsent(
                  graph.getBuildDirectory().resolve(output.getPath()).normalize().toString(),
                  _ -> new ArrayList<>())
              .add(new Write(staged, index));
        }
      }
    }
    return writesByPath;
  }

  /** A generator reads its output in order to write it only if it differs. */
  private boolean isOwnDeclaredOutput(StagedResult staged, FileEntry output) {
    return graph
        .findProducer(graph.unifyPath(output.getPath()))
        .filter(producer -> producer.getName().equals(staged.result().getTaskName()))
        .isPresent();
  }

  /** {@code writes} are in the order of their execution. */
  private Optional<Write> findRepetition(String path, List<Write> writes) throws IOException {
    if (writes.getFirst().getOutput().getCreated()) {
      return Optional.empty();
    }
    Optional<FileEntry> original = submitted.findEntry(path).filter(FileEntry::hasFile);
    if (original.isEmpty()) {
      return Optional.empty();
    }
    for (Write write : writes) {
      FileEntry output = write.getOutput();
      if (output.getCreated()) {
        break;
      }
      if (!hasSameContent(output, original.get()) && isRepetition(path, original.get(), write)) {
        return guard.wouldNinjaRun(write.getWriter(), path) ? Optional.empty() : Optional.of(write);
      }
    }
    return Optional.empty();
  }

  private boolean isRepetition(String path, FileEntry original, Write write) throws IOException {
    Optional<String> after =
        readText(write.staged().getOutputFile(write.outputIndex()), write.getOutput());
    Optional<String> before = after.isEmpty() ? after : readText(Path.of(path), original);
    if (after.isEmpty() || before.isEmpty()) {
      return false;
    }
    if (hasReversedPatch(write.staged())) {
      return true;
    }
    boolean isKnownPatch =
        patchedPathsByEdge
            .computeIfAbsent(write.getWriter(), this::listPatchedPaths)
            .contains(path);
    DuplicatedText duplication = new DuplicatedText(before.get(), after.get());
    if (after.get().startsWith(before.get())) {
      // Otherwise it is a log, whose entries may be equal.
      return isKnownPatch && duplication.explainsWholeChange() && hasReader(path) && !isCopy(write);
    }
    // Among the many hunks of a generated file, one can be a duplication by chance.
    return (duplication.explainsWholeChange() || (isKnownPatch && duplication.explainsAnyHunk()))
        && !isCopy(write);
  }

  private boolean hasReversedPatch(StagedResult staged) throws IOException {
    Boolean hasReversed = reversalsByEdge.get(staged.result().getTaskName());
    if (hasReversed == null) {
      hasReversed = false;
      if (staged.result().getLogSizeBytes() > 0) {
        try (Stream<String> lines = Files.lines(staged.getLogFile(), ISO_8859_1)) {
          hasReversed = lines.anyMatch(REVERSAL_MESSAGE::equals);
        }
      }
      reversalsByEdge.put(staged.result().getTaskName(), hasReversed);
    }
    return hasReversed;
  }

  /** Returns the files that the last execution of {@code edge} has changed and not created. */
  private Set<String> listPatchedPaths(String edge) {
    EdgeRecord record = history.findRecord(edge).orElse(EdgeRecord.getDefaultInstance());
    Set<String> paths = new HashSet<>(record.getRewrittenSourcesList());
    paths.addAll(record.getPatchedSourcesList());
    return paths;
  }

  /** Returns whether the writer has read another file with the content that it has written. */
  private static boolean isCopy(Write write) {
    ByteString digest = write.getOutput().getFile().getSha256();
    return write.staged().knownReads().stream().anyMatch(read -> read.getDetail().equals(digest));
  }

  /** Returns whether a task has observed {@code path} without writing it. */
  private boolean hasReader(String path) {
    return results.stream()
        .filter(
            staged -> staged.knownReads().stream().map(Observation::getPath).anyMatch(path::equals))
        .anyMatch(
            staged ->
                staged.result().getOutputsList().stream()
                    .map(output -> graph.getBuildDirectory().resolve(output.getPath()).normalize())
                    .noneMatch(Path.of(path)::equals));
  }

  /** Returns nothing if {@code file} is binary, is too large or is not {@code version}. */
  private static Optional<String> readText(Path file, FileEntry version) {
    if (version.getFile().getSizeBytes() > MAX_TEXT_BYTES || !Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (InputStream input = Files.newInputStream(file)) {
      ByteString prefix = ByteString.copyFrom(input.readNBytes(BINARY_PROBE_BYTES));
      if (prefix.toString(ISO_8859_1).indexOf('\0') >= 0) {
        return Optional.empty();
      }
      return Optional.of(prefix.concat(ByteString.copyFrom(input.readNBytes((int) MAX_TEXT_BYTES))))
          .filter(content -> Digests.computeDigest(content).equals(version.getFile()))
          .map(content -> content.toString(ISO_8859_1));
    } catch (IOException _) {
      // Its mode forbids reading, or it has been deleted, which the publisher reports.
      return Optional.empty();
    }
  }
}
