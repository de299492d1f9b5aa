package dev.freezeframe.ninja.result;

import static dev.freezeframe.action.SourceReplacements.hasSameContent;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.SourceReplacements;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.DyndepFiles;
import dev.freezeframe.ninja.plan.TouchTimes;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Protects the files among the sources from edges that {@code ninja} would not have run, such as
 * one whose tool has changed. Those may neither discard an edit nor repeat a patch. Not
 * thread-safe.
 */
public final class SourceGuard {
  /** Why the submitted version of a file must stay. */
  enum Objection {
    /**
     * The run has only written the version that the user has edited, or has repeated a change that
     * {@code ninja} has made.
     */
    REVERTED_EDIT,
    /** The file is edited, and the run has a new version without the edit, or every run would. */
    DISCARDED_EDIT,
    /** An edge has changed its own earlier patch of a file, which no ancestor had replaced. */
    REPEATED_PATCH
  }

  /** Linux advances the clock of modification times at least this often. */
  private static final Duration FILE_CLOCK_TICK = Duration.ofMillis(10);

  /** A slow command may have written its output at its very end, just before an edit. */
  private static final long MAX_WRITE_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** The first bytes of an ELF file and of an archive of those. */
  private static final List<String> COMPILED_FILE_PREFIXES = List.of("\177ELF", "!<ar");

  /** {@code output} has an absolute path. */
  private record Write(StagedResult staged, FileEntry output) {
    String getWriter() {
      return staged.result().getTaskName();
    }
  }

  /** The paths of one edge's record, and those that its execution has observed. */
  private record WriterPaths(Set<String> created, Set<String> patched, Set<String> observed) {}

  private final BuildGraph graph;
  private final DyndepFiles dyndepFiles;
  private final BuildHistory history;
  private final FileView submitted;
  private final List<StagedResult> results;
  private final DeclaredChanges declaredChanges;
  private final TouchTimes touchTimes;
  private final Map<String, List<Write>> writesByPath = new HashMap<>();
  private final Map<String, List<Write>> declaredWritesByPath = new HashMap<>();
  private final Map<String, WriterPaths> pathsByWriter = new HashMap<>();
  private @Nullable Set<String> changedEdges;
  private @Nullable Map<String, Duration> ninjaDurations;
  private @Nullable Map<String, Long> ninjaEndTimesNanos;

  /** Each of {@code results} must follow its dependencies, and not be in {@code history} yet. */
  public SourceGuard(
      BuildGraph graph,
      DyndepFiles dyndepFiles,
      BuildHistory history,
      FileView submitted,
      FileDigests digests,
      List<StagedResult> results)
      throws IOException {
    this.graph = graph;
    this.dyndepFiles = dyndepFiles;
    this.history = history;
    this.submitted = submitted;
    this.results = results;
    this.touchTimes = new TouchTimes(graph, history);
    this.declaredChanges =
        new DeclaredChanges(
            graph,
            dyndepFiles,
            history,
            new BuildView(submitted, new LocalFileView(new DigestCache())),
            digests);
    Path buildDirectory = graph.getBuildDirectory();
    boolean isInSourceBuild = SourceTreeOutputs.isInSourceBuild(buildDirectory, submitted);
    // An edge that replaces a whole directory usually extracts sources, even in the build
    // directory.
    Set<String> replacedDirectories = new HashSet<>();
    for (StagedResult staged : results) {
      for (FileEntry output : staged.result().getOutputsList()) {
        Path file = buildDirectory.resolve(output.getPath()).normalize();
        String path = graph.unifyPath(output.getPath());
        if (output.hasDirectory() && output.getCreated()) {
          replacedDirectories.add(file.toString());
        }
        // It is a compiler's module, which nobody edits.
        if (dyndepFiles.isImplicitOutput(path)) {
          continue;
        }
        boolean isDeclared = graph.isGenerated(path);
        if (isInSourceBuild
            || !file.startsWith(buildDirectory)
            || (!isDeclared && ResultRecorder.isWithinAny(file.toString(), replacedDirectories))) {
          (isDeclared ? declaredWritesByPath : writesByPath)
              .computeIfAbsent(file.toString(), _ -> new ArrayList<>())
              .add(new Write(staged, output.toBuilder().setPath(file.toString()).build()));
        }
      }
    }
  }

  /**
   * @param original the submitted version of the path
   * @param change the version that the run has left
   * @param published the version that the last of the earlier runs has written, or a deletion
   */
  Optional<Objection> findObjection(FileEntry original, FileEntry change, FileEntry published)
      throws IOException {
    if (declaredWritesByPath.containsKey(change.getPath())) {
      return findObjectionToDeclaredOutput(original, change, published);
    }
    List<Write> writes = writesByPath.getOrDefault(change.getPath(), List.of());
    if (writes.isEmpty()
        || original.getDeleted()
        || original.hasDirectory()
        || hasSameContent(original, change)
        || change.getPath().contains("/__pycache__/")) {
      return Optional.empty();
    }
    List<Write> replacements = new ArrayList<>();
    for (Write write : writes) {
      if (discardsContent(write, original)) {
        replacements.add(write);
      }
    }
    if (!hasSameContent(original, published)) {
      // A formatter has used the edit, unless its result is the same as without the edit.
      boolean isReverted = hasSameContent(change, published);
      List<Write> discarding =
          replacements.isEmpty() && isReverted ? writes.subList(0, 1) : replacements;
      if (!discarding.isEmpty()
          && !(!isReverted && published.hasFile() && change.hasFile() && isCompiledFile(original))
          && !wouldNinjaRunAny(discarding)
          && !mayBeOutputOfOtherBuild(original, writes)) {
        // An unobservable edge executes in the next build too, so that one cannot use the edit.
        return Optional.of(
            isReverted && areObserved(writes) ? Objection.REVERTED_EDIT : Objection.DISCARDED_EDIT);
      }
    }
    if (replacements.isEmpty()) {
      for (Write write : writes) {
        if (getPaths(write).patched().contains(change.getPath())
            && !wouldNinjaRunAny(List.of(write))
            && !hasRebuiltOwnFiles(write)) {
          return Optional.of(Objection.REPEATED_PATCH);
        }
        if (history.findRecord(write.getWriter()).isEmpty()
            && getNinjaDurations().containsKey(write.getWriter())
            && !wouldNinjaRunAny(List.of(write))) {
          return Optional.of(Objection.REVERTED_EDIT);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Replaces a changed output if {@code ninja} would, and uses it if {@code ninja} would and the
   * run has nothing new. Otherwise it may be either an edit or outdated, and the user has to
   * decide.
   */
  private Optional<Objection> findObjectionToDeclaredOutput(
      FileEntry original, FileEntry change, FileEntry published) throws IOException {
    List<Write> writes = declaredWritesByPath.getOrDefault(change.getPath(), List.of());
    if (!original.hasFile()
        || hasSameContent(original, change)
        || hasSameContent(original, published)
        || isCompiledFile(original)
        || wouldNinjaRunAny(writes)) {
      return Optional.empty();
    }
    StagedResult staged = writes.getFirst().staged();
    BuildEdge edge = graph.findProducer(staged.result().getTaskName()).orElseThrow();
    EdgeRecord record = history.findRecord(edge.getName()).orElse(EdgeRecord.getDefaultInstance());
    Long ninjaTimeNanos = getNinjaEndTimes().get(graph.unifyPath(original.getPath()));
    boolean isReplaceable =
        ninjaTimeNanos != null
            ? original.getModifiedTimeNs() <= ninjaTimeNanos + MAX_WRITE_DELAY_NANOS
                || declaredChanges.hasChangedInput(staged, ninjaTimeNanos)
            : record.getRecipeHash().isEmpty()
                || (record.hasObservations()
                    && declaredChanges.hasChangedInput(staged, Long.MIN_VALUE));
    if (isReplaceable) {
      return Optional.empty();
    }
    boolean hasNothingNew =
        ninjaTimeNanos != null
            || (record.getExecutionReason().isEmpty()
                && (hasSameContent(change, published)
                    || hasReadRecordedFiles(staged, record, original)));
    boolean isUntouched =
        touchTimes.readNewestSourceTime(dyndepFiles.completeEdge(edge), staged.depfileInputs())
            <= Objects.requireNonNullElse(ninjaTimeNanos, record.getRecordedTimeNs());
    return Optional.of(
        hasNothingNew && isUntouched && areObserved(writes)
            ? Objection.REVERTED_EDIT
            : Objection.DISCARDED_EDIT);
  }

  /** A generator that writes the date has a new result without a new input. */
  private boolean hasReadRecordedFiles(StagedResult staged, EdgeRecord record, FileEntry output) {
    Set<Observation> recorded =
        new HashSet<>(record.hasObservations() ? history.listObservations(record) : List.of());
    Set<String> recordedPaths =
        recorded.stream().map(Observation::getPath).collect(Collectors.toSet());
    return staged.observations().orElse(List.of()).stream()
        .filter(read -> !read.getPath().equals(output.getPath()))
        // A temporary file has another name in each execution.
        .filter(
            read ->
                read.getType() != Observation.Type.ABSENT || recordedPaths.contains(read.getPath()))
        .allMatch(recorded::contains);
  }

  private Map<String, Long> getNinjaEndTimes() throws IOException {
    if (ninjaEndTimesNanos == null) {
      ninjaEndTimesNanos = new NinjaLog(graph).readEndTimes();
    }
    return ninjaEndTimesNanos;
  }

  private static boolean areObserved(List<Write> writes) {
    return writes.stream().allMatch(write -> write.staged().observations().isPresent());
  }

  /**
   * Returns whether the run has only rewritten an edit of {@code published}, as a formatter does.
   */
  boolean keepsEdit(FileEntry original, FileEntry published) throws IOException {
    List<Write> writes = writesByPath.getOrDefault(original.getPath(), List.of());
    if (writes.isEmpty()
        || !original.hasFile()
        || published.getDeleted()
        || hasSameContent(original, published)) {
      return false;
    }
    for (Write write : writes) {
      if (discardsContent(write, original)) {
        return false;
      }
    }
    return true;
  }

  /** So does a nested build, which also updates the state files that its configuration has left. */
  private boolean hasRebuiltOwnFiles(Write write) throws IOException {
    for (FileEntry output : write.staged().result().getOutputsList()) {
      String path = graph.getBuildDirectory().resolve(output.getPath()).normalize().toString();
      if (output.hasFile()
          && ResultRecorder.isWithinAny(path, getPaths(write).created())
          && submitted.findEntry(path).filter(found -> hasSameContent(found, output)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** An edge whose reads are unknown may have discarded it. */
  private boolean discardsContent(Write write, FileEntry original) throws IOException {
    FileEntry output = write.output();
    WriterPaths paths = getPaths(write);
    String path = output.getPath();
    return SourceReplacements.isReplacement(output, submitted)
        && (!output.hasFile()
            || output.getCreated()
            || !paths.observed().contains(path)
            || SourceTreeOutputs.isOlderVersion(output, original)
            || ResultRecorder.isWithinAny(path, paths.created()));
  }

  /**
   * Another build has written such a version of an output, such as {@code make} in its directory.
   */
  private static boolean isCompiledFile(FileEntry original) {
    if (!original.hasFile()) {
      return false;
    }
    try (InputStream input = Files.newInputStream(Path.of(original.getPath()))) {
      return COMPILED_FILE_PREFIXES.contains(
          new String(input.readNBytes(Integer.BYTES), ISO_8859_1));
    } catch (IOException _) {
      return false;
    }
  }

  private Map<String, Duration> getNinjaDurations() throws IOException {
    if (ninjaDurations == null) {
      ninjaDurations = new NinjaLog(graph).readDurations();
    }
    return ninjaDurations;
  }

  private WriterPaths getPaths(Write write) {
    return pathsByWriter.computeIfAbsent(
        write.getWriter(),
        name -> {
          EdgeRecord record = history.findRecord(name).orElse(EdgeRecord.getDefaultInstance());
          return new WriterPaths(
              SourceTreeOutputs.listCreatedPaths(record),
              new HashSet<>(record.getPatchedSourcesList()),
              write.staged().observations().orElse(List.of()).stream()
                  .map(Observation::getPath)
                  .collect(Collectors.toSet()));
        });
  }

  private boolean wouldNinjaRunAny(List<Write> writes) throws IOException {
    for (Write write : writes) {
      if (wouldNinjaRun(write.getWriter(), write.output().getPath())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code ninja} would have run the task {@code writer} on {@code path} too. */
  boolean wouldNinjaRun(String writer, String path) throws IOException {
    if (changedEdges == null) {
      changedEdges = declaredChanges.findChangedEdges(results);
    }
    return changedEdges.contains(writer)
        || touchTimes.isTouchedAfter(graph.findProducer(writer).orElseThrow(), Path.of(path));
  }

  /**
   * If {@code ninja} has run a writer last, or its record is lost, no record has the version that
   * it left. A file is then an edit only if it has changed after that execution.
   */
  private boolean mayBeOutputOfOtherBuild(FileEntry original, List<Write> writes)
      throws IOException {
    Map<String, Duration> durations = getNinjaDurations();
    for (Write write : writes) {
      String name = write.getWriter();
      Optional<BuildEdge> edge = graph.findProducer(name);
      if (edge.isEmpty()
          || (!durations.containsKey(name) && history.findRecord(name).isPresent())) {
        continue;
      }
      Duration duration =
          durations.getOrDefault(name, Duration.ofMillis(write.staged().result().getElapsedMs()));
      for (String output : edge.get().outputs()) {
        if (declaredChanges
            .findSubmitted(output)
            .map(found -> original.getModifiedTimeNs() - found.getModifiedTimeNs())
            .filter(
                delayNanos ->
                    delayNanos
                        <= Math.min(
                            duration.plus(FILE_CLOCK_TICK).toNanos(), MAX_WRITE_DELAY_NANOS))
            .isPresent()) {
          return true;
        }
      }
    }
    return false;
  }
}
