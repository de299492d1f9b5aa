package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.ninja.state.RestrictedOutputs;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which of the changes that tasks have made reach this machine. A path is replaced or
 * deleted only while it has the version that was submitted or that a publication has written.
 */
public final class OutputPublisher {
  private static final int MAX_REPORTED_PATH_COUNT = 10;

  private final Path buildDirectory;
  private final List<Path> roots;
  private final Path stateDirectory;
  private final Path logFile;
  private final SubmittedFiles submitted;
  private final PublishedVersions published;
  private final FileDigests digests;
  private final Predicate<String> isDeclaredOutput;

  private final Map<Integer, StagedResult> resultsByTask = new HashMap<>();
  private final LocalChanges acceptedChanges = new LocalChanges();
  private final Set<String> conflicts = new TreeSet<>();
  private final Set<String> execDependentPaths = new TreeSet<>();
  private final Set<String> unorderedPaths = new TreeSet<>();
  private final Set<String> changedOverrides = new TreeSet<>();
  private final Map<String, SourceGuard.Objection> objections = new HashMap<>();
  private final Set<String> editedPaths = new TreeSet<>();
  private final Set<String> undonePaths = new TreeSet<>();
  private boolean trustsFileDigests;

  /**
   * The possible nested builds that {@code exec} or a restart has changed, and the writers of
   * {@link #execDependentPaths}.
   */
  private final List<StagedResult> irregularBuilds = new ArrayList<>();

  /**
   * @param logFile that of {@link NinjaLog}
   * @param runKey differs from that of every other run that has been published from {@code
   *     stateDirectory}
   * @param isDeclaredOutput takes a path as a plan writes it
   */
  public OutputPublisher(
      BuildWorkspace workspace,
      Path stateDirectory,
      Path logFile,
      String runKey,
      SubmittedFiles submitted,
      FileDigests digests,
      Predicate<String> isDeclaredOutput)
      throws IOException {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.roots = workspace.getRootsList().stream().map(root -> Path.of(root.getPath())).toList();
    this.stateDirectory = stateDirectory;
    this.logFile = logFile.normalize();
    this.submitted = submitted;
    this.published = new PublishedVersions(stateDirectory, runKey);
    this.digests = digests;
    this.isDeclaredOutput = isDeclaredOutput;
  }

  /**
   * Declares that the run has been published before. An earlier release has recorded what it wrote
   * only in the digests of the files.
   */
  public void assumeEarlierPublication() {
    trustsFileDigests = !published.hasRecordOfRun();
  }

  /** Writes nothing. Call it once, with each of {@code results} after its dependencies. */
  public void selectChanges(
      List<StagedResult> results, List<FileEntry> sourceOverrides, SourceGuard guard)
      throws IOException {
    Set<String> overriddenPaths =
        sourceOverrides.stream().map(this::resolvePath).collect(Collectors.toSet());
    LocalChanges changes = collectChanges(results, overriddenPaths);
    for (LocalChange change : changes.listChanges()) {
      String path = change.entry().getPath();
      FileEntry earlier =
          published.listEarlierVersions(path).stream()
              .findFirst()
              .orElse(LocalChange.createDeletion(path));
      guard
          .findObjection(submitted.getVersion(path), change.entry(), earlier)
          .ifPresent(objection -> objections.put(path, objection));
      if (guard.keepsEdit(submitted.getVersion(path), earlier)) {
        editedPaths.add(path);
      }
    }
    // Only attempts that have been superseded since an earlier publication have changed these.
    for (String path : published.listRunPaths()) {
      if (changes.findChange(path).isEmpty() && !overriddenPaths.contains(path)) {
        undonePaths.add(path);
        changes.addChange(
            LocalChange.fromEntry(
                changes.hasFileOrLinkAbove(path)
                    ? LocalChange.createDeletion(path)
                    : submitted.getVersion(path)));
      }
    }
    try (var _ = new RestrictedOutputs(stateDirectory)) {
      acceptChanges(changes);
    }
  }

  private void acceptChanges(LocalChanges changes) throws IOException {
    ConflictCheck check = new ConflictCheck(digests, acceptedChanges);
    for (LocalChange change : changes.listDeletions()) {
      if (hasEffect(change, check) && admitChange(change, check)) {
        acceptedChanges.addChange(change);
      }
    }
    for (LocalChange change : changes.listWrites()) {
      if (admitChange(change, check)) {
        acceptedChanges.addChange(change);
      }
    }
  }

  public boolean hasConflicts() {
    return !conflicts.isEmpty();
  }

  /** Applies the selected changes. Deletions come last, so a failure loses no moved file. */
  public void writeChanges(long submissionTimeMs) throws IOException {
    List<LocalChange> writes = clampTimes(stageSubmittedFiles(), submissionTimeMs);
    try (RestrictedOutputs restricted = new RestrictedOutputs(stateDirectory)) {
      restricted.recordChanges(writes.stream().map(LocalChange::entry).toList());
      saveVersions();
      writeAccessibleFiles(writes, restricted);
    }
  }

  private List<LocalChange> clampTimes(List<LocalChange> writes, long submissionTimeMs)
      throws IOException {
    OutputTimes times = new OutputTimes(writes, findFirstEditTime(submissionTimeMs, _ -> true));
    List<LocalChange> clamped = new ArrayList<>();
    for (LocalChange write : writes) {
      LocalChange change = write;
      // A revised log makes its edge run again, so an edit of an unrelated file must not count.
      if (write.entry().hasFile()
          && write.getFile().endsWith(logFile.getFileName())
          && resultsByTask.containsKey(write.task())
          && findFirstEditTime(submissionTimeMs, selectReadPaths(write.task())).isPresent()) {
        change = times.clampLoggedTimes(write);
        acceptedChanges.addChange(change);
      }
      clamped.add(times.clampModifiedTime(change));
    }
    return clamped;
  }

  private Predicate<String> selectReadPaths(int task) {
    Optional<Set<String>> readPaths =
        requireNonNull(resultsByTask.get(task))
            .observations()
            .map(reads -> reads.stream().map(Observation::getPath).collect(Collectors.toSet()));
    return path -> readPaths.isEmpty() || readPaths.get().contains(path);
  }

  private OptionalLong findFirstEditTime(long submissionTimeMs, Predicate<String> isSelected) {
    return digests.findFirstEditTime(
        TimeUnit.MILLISECONDS.toNanos(submissionTimeMs),
        isSelected.and(
            path ->
                acceptedChanges.findChange(path).isEmpty()
                    && !Path.of(path).equals(logFile)
                    && !path.contains("/.git/")));
  }

  private void writeAccessibleFiles(List<LocalChange> writes, RestrictedOutputs restricted)
      throws IOException {
    Map<Boolean, List<LocalChange>> deletions =
        acceptedChanges.listDeletions().stream()
            .collect(Collectors.partitioningBy(this::isPrerequisite));
    try (ChangeWriter writer = new ChangeWriter(digests, restricted)) {
      applyChanges(deletions.getOrDefault(true, List.of()), writer);
      applyChanges(writes, writer);
      applyChanges(deletions.getOrDefault(false, List.of()), writer);
      for (LocalChange change : writes) {
        if (change.entry().hasDirectory() && !acceptedChanges.hasOtherWriterBelow(change)) {
          writer.applyModifiedTime(change);
        }
      }
    }
  }

  /**
   * Returns a test for the files that the {@link #irregularBuilds} may have read. Call it before
   * the run is recorded in {@code history}.
   */
  public Predicate<String> selectIrregularReads(BuildHistory history) throws IOException {
    Set<String> readPaths = new HashSet<>(execDependentPaths);
    boolean hasUnknownReads = false;
    BitSet ancestors = new BitSet();
    for (StagedResult staged : irregularBuilds) {
      staged.knownReads().forEach(read -> readPaths.add(read.getPath()));
      if (staged.observations().isEmpty() && hasWrittenSeveralFiles(staged.result())) {
        hasUnknownReads = true;
        ancestors.or(findAncestors(staged.result()));
      }
    }
    if (!hasUnknownReads) {
      return readPaths::contains;
    }
    AncestorOutputs ancestorOutputs =
        new AncestorOutputs(
            resultsByTask.values().stream()
                .map(StagedResult::result)
                .filter(result -> ancestors.get(result.getTask()))
                .toList(),
            history,
            buildDirectory);
    // All sources are advanced, and an edited output must stay newer than its own.
    for (String path : published.listEarlierPaths()) {
      if (!Path.of(path).startsWith(buildDirectory) && isEdited(path)) {
        readPaths.add(path);
      }
    }
    // Any other output may be outdated, and must not seem newer than it is.
    return path ->
        readPaths.contains(path)
            || ancestorOutputs.containsPath(path)
            || (!Path.of(path).startsWith(buildDirectory) && !isPublished(path));
  }

  /**
   * Keeps a nested build from reusing what {@code exec} or a restart's override has caused. Call it
   * after the digests of the outputs have been confirmed.
   *
   * @param isRead from {@link #selectIrregularReads}
   */
  public void markIrregularFiles(Predicate<String> isRead) throws IOException {
    if (irregularBuilds.isEmpty()) {
      return;
    }
    Set<String> writtenPaths = new HashSet<>();
    for (StagedResult staged : irregularBuilds) {
      staged.result().getOutputsList().forEach(output -> writtenPaths.add(resolvePath(output)));
    }
    writtenPaths.removeAll(execDependentPaths);
    digests.advanceTimes(isRead.and(path -> !writtenPaths.contains(path)));
    // An ancestor can write its files again with old times, which ends their advance. Only a new
    // file may become older, because no earlier output has been made from another version of it.
    Set<String> newPaths = new HashSet<>();
    for (String path : writtenPaths) {
      if (Path.of(path).startsWith(buildDirectory)
          && !isDeclared(path)
          && acceptedChanges.findChange(path).isPresent()
          && submitted.getVersion(path).getDeleted()
          && published.listEarlierVersions(path).isEmpty()) {
        newPaths.add(path);
      }
    }
    digests.backdateTimes(newPaths::contains);
  }

  /** Returns whether the submitted file is not the one that an earlier run has published. */
  private boolean isEdited(String path) throws IOException {
    for (FileEntry earlier : published.listEarlierVersions(path)) {
      FileEntry original = submitted.getVersion(path);
      if (original.hasFile() && !original.getFile().equals(earlier.getFile())) {
        return true;
      }
    }
    return false;
  }

  private boolean isPublished(String path) {
    return !published.listEarlierVersions(path).isEmpty()
        || !published.listRunVersions(path).isEmpty();
  }

  public void reportWithheldFiles(Consumer<String> printLine) {
    if (!execDependentPaths.isEmpty()) {
      printLine.accept(
          "These files were left as they are, because their changes may come from exec: "
              + formatPaths(execDependentPaths));
    }
    if (!unorderedPaths.isEmpty()) {
      printLine.accept(
          "These files lack the changes of a failed task, because an independent task has written them too: "
              + formatPaths(unorderedPaths));
    }
    if (!changedOverrides.isEmpty()) {
      printLine.accept(
          "These files were left as they are, because the tasks changed a restart's replacement: "
              + formatPaths(changedOverrides));
    }
  }

  /** Throws if an output was left out to preserve a local file. */
  public void checkConflicts() throws IOException {
    Set<String> changedPaths = new TreeSet<>(conflicts);
    changedPaths.removeAll(objections.keySet());
    Set<String> repatchedPaths = listConflicts(SourceGuard.Objection.REPEATED_PATCH);
    Set<String> discardedPaths = listConflicts(SourceGuard.Objection.DISCARDED_EDIT);
    Set<String> revertedPaths = listRevertedPaths();
    List<String> messages = new ArrayList<>();
    addMessage(
        messages,
        changedPaths,
        "the build changed files that were also changed on this machine meanwhile, or were not uploaded, and the local versions were kept: %s. Their edges run again in the next build");
    addMessage(
        messages,
        discardedPaths,
        "edges that ninja would not have run have replaced or deleted edited sources, and the edits were kept: %s. Move these files away to build");
    addMessage(
        messages,
        revertedPaths,
        "edges that ninja would not have run have undone edits of sources or repeated a change of them, and the local versions were kept: %s. Build again to use them");
    addMessage(
        messages,
        repatchedPaths,
        "edges that ninja would not have run have patched sources a second time, and the local versions were kept: %s. The next build first runs the edges that create them. If those keep existing files, delete these");
    if (!messages.isEmpty()) {
      throw new IOException(String.join("; ", messages));
    }
  }

  /** Returns the edited files that are kept, and of which the run has no new version. */
  public Set<String> listRevertedPaths() {
    return listConflicts(SourceGuard.Objection.REVERTED_EDIT);
  }

  /** Returns whether a file lacks the version that a recorded execution has written. */
  public boolean hasOmittedChanges() {
    return hasConflicts() || !listWithheldPaths().isEmpty() || !undonePaths.isEmpty();
  }

  /** Returns the paths whose changes are left out because of {@code exec} or a restart. */
  Set<String> listWithheldPaths() {
    Set<String> paths = new TreeSet<>(execDependentPaths);
    paths.addAll(changedOverrides);
    return paths;
  }

  /** Returns the paths that lose the change of an earlier publication of the run. */
  Set<String> getUndonePaths() {
    return undonePaths;
  }

  /** Returns the paths whose new versions have been left out. */
  Set<String> listStalePaths() {
    Set<String> paths = new TreeSet<>(conflicts);
    paths.removeAll(listRevertedPaths());
    return paths;
  }

  Set<String> listConflicts(SourceGuard.Objection objection) {
    return conflicts.stream()
        .filter(path -> objections.get(path) == objection)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static void addMessage(List<String> messages, Set<String> paths, String template) {
    if (!paths.isEmpty()) {
      messages.add(template.formatted(formatPaths(paths)));
    }
  }

  private LocalChanges collectChanges(List<StagedResult> results, Set<String> overriddenPaths)
      throws IOException {
    LocalChanges changes = new LocalChanges();
    // The tasks in whose sandboxes exec has run, and their descendants.
    BitSet execDependentTasks = new BitSet();
    results.forEach(staged -> resultsByTask.put(staged.result().getTask(), staged));
    // No result depends on a failed one.
    for (StagedResult staged :
        results.stream()
            .sorted(Comparator.comparing(staged -> staged.result().getFailed()))
            .toList()) {
      EdgeResult result = staged.result();
      boolean dependsOnExec =
          result.getTouchedByExec()
              || result.getDependenciesList().stream().anyMatch(execDependentTasks::get);
      execDependentTasks.set(result.getTask(), dependsOnExec);
      boolean isIrregular =
          (result.getTouchedByExec() || result.getOverridden()) && mayBeNestedBuild(staged);
      // Its edge runs again, and must then find its other sources unpatched too.
      boolean withholdsPatches =
          !overriddenPaths.isEmpty()
              && result.getOutputsList().stream()
                  .anyMatch(output -> overriddenPaths.contains(resolvePath(output)))
              && hasOnlyPatchesAndStamp(result, overriddenPaths);
      BitSet ancestors = result.getFailed() ? findAncestors(result) : new BitSet();
      for (int index = 0; index < result.getOutputsCount(); index++) {
        FileEntry output = result.getOutputs(index);
        String path = resolvePath(output);
        if (StagedResult.isDiscardedDepfile(output, result.getEdge())) {
          continue;
        }
        if (roots.stream().noneMatch(Path.of(path)::startsWith)) {
          throw new InvalidTreeException(
              "output " + path + " is outside the source and build directories");
        }
        if (overriddenPaths.contains(path) || (withholdsPatches && isSourcePatch(output))) {
          changedOverrides.add(path);
        } else if (dependsOnExec && mayChangeSource(output)) {
          execDependentPaths.add(path);
          isIrregular = true;
        } else if (result.getFailed()
            && changes
                .findChange(path)
                .filter(earlier -> isUnseenVersion(earlier, result, ancestors))
                .isPresent()) {
          if (!changes.findChange(path).orElseThrow().entry().getFile().equals(output.getFile())) {
            unorderedPaths.add(path);
          }
        } else {
          FileEntry.Builder entry = output.toBuilder().setPath(path);
          if (output.hasDirectory()) {
            selectDirectoryMode(entry, changes.findChange(path), staged.stagingDirectory());
          }
          changes.addChange(
              new LocalChange(
                  entry.build(), Optional.of(staged.getOutputFile(index)), result.getTask()));
        }
      }
      if (isIrregular) {
        irregularBuilds.add(staged);
      }
    }
    return changes;
  }

  private static boolean hasWrittenSeveralFiles(EdgeResult result) {
    return result.getOutputsList().stream()
            .filter(
                output ->
                    output.hasFile() && !output.getPath().equals(result.getEdge().getDepfile()))
            .count()
        > 1;
  }

  /** A nested build with one target has looked that up. So has a compile, which has a depfile. */
  private boolean mayBeNestedBuild(StagedResult staged) {
    EdgeResult result = staged.result();
    if (hasWrittenSeveralFiles(result)) {
      return true;
    }
    Set<String> paths =
        result.getOutputsList().stream()
            .filter(FileEntry::hasFile)
            .map(this::resolvePath)
            .collect(Collectors.toSet());
    return result.getEdge().getDepfile().isEmpty()
        && staged.observations().orElse(List.of()).stream()
            .anyMatch(read -> paths.contains(read.getPath()));
  }

  /** Any other file of {@code result} may be a marker that makes its next execution do nothing. */
  private boolean hasOnlyPatchesAndStamp(EdgeResult result, Set<String> overriddenPaths)
      throws IOException {
    int stampCount = 0;
    for (FileEntry output : result.getOutputsList()) {
      String path = resolvePath(output);
      if ((output.hasDirectory() && !output.getCreated())
          || overriddenPaths.contains(path)
          || isSourcePatch(output)) {
        continue;
      }
      if (!isDeclared(path)) {
        return false;
      }
      stampCount++;
    }
    return stampCount <= 1;
  }

  /** Returns whether {@code output} has changed an undeclared source in place. */
  private boolean isSourcePatch(FileEntry output) throws IOException {
    String path = resolvePath(output);
    return output.hasFile()
        && !output.getCreated()
        && !Path.of(path).startsWith(buildDirectory)
        && !isDeclared(path)
        && submitted.getVersion(path).hasFile();
  }

  private boolean isDeclared(String path) {
    return isDeclaredOutput.test(path)
        || isDeclaredOutput.test(buildDirectory.relativize(Path.of(path)).toString());
  }

  private BitSet findAncestors(EdgeResult result) {
    BitSet ancestors = new BitSet();
    Deque<Integer> pending = new ArrayDeque<>(result.getDependenciesList());
    while (!pending.isEmpty()) {
      int task = pending.remove();
      if (!ancestors.get(task)) {
        ancestors.set(task);
        Optional.ofNullable(resultsByTask.get(task))
            .ifPresent(staged -> pending.addAll(staged.result().getDependenciesList()));
      }
    }
    return ancestors;
  }

  /** The leader cannot order two failed writers, or one whose failure has ended the run. */
  private static boolean isUnseenVersion(LocalChange earlier, EdgeResult result, BitSet ancestors) {
    return earlier.isFileOrLink()
        && earlier.task() != result.getTask()
        && !ancestors.get(earlier.task());
  }

  /** {@code stagingDirectory} has the mode that this machine gives a new directory. */
  private void selectDirectoryMode(
      FileEntry.Builder entry, Optional<LocalChange> previous, Path stagingDirectory)
      throws IOException {
    String path = entry.getPath();
    if (submitted.getVersion(path).getDeleted()
        && published.listRunVersions(path).isEmpty()
        && Files.isDirectory(Path.of(path), NOFOLLOW_LINKS)) {
      // No task has seen this directory.
      entry.clearMode();
    } else if (!entry.hasMode() && previous.isPresent()) {
      if (!previous.get().entry().hasDirectory()) {
        entry.setMode(FileMetadata.readMode(stagingDirectory) & FileMetadata.PERMISSION_BITS);
      } else if (previous.get().entry().hasMode()) {
        entry.setMode(previous.get().entry().getMode());
      }
    }
  }

  /** Any other path than a declared output or a new one in the build directory may be a source. */
  private boolean mayChangeSource(FileEntry output) throws IOException {
    String path = output.getPath();
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (isDeclaredOutput.test(path.substring(0, end))) {
        return false;
      }
    }
    FileEntry original = submitted.getVersion(resolvePath(output));
    return !(original.getDeleted() && Path.of(original.getPath()).startsWith(buildDirectory))
        && !(output.hasDirectory() && original.hasDirectory());
  }

  /** A path that one task has created and another has deleted is unchanged. */
  private boolean hasEffect(LocalChange deletion, ConflictCheck check) throws IOException {
    String path = deletion.entry().getPath();
    return check.findStatus(deletion.getFile()).isPresent()
        && !(submitted.getVersion(path).getDeleted() && published.listRunVersions(path).isEmpty());
  }

  private boolean admitChange(LocalChange change, ConflictCheck check) throws IOException {
    // NinjaLog revises the published log, which therefore differs from every recorded version.
    boolean isReplaceable =
        (change.entry().hasFile() && change.getFile().equals(logFile))
            || check.isReplaceable(change, listReplaceableVersions(change));
    if (!isReplaceable) {
      conflicts.add(change.entry().getPath());
    }
    return isReplaceable;
  }

  private List<FileEntry> listReplaceableVersions(LocalChange change) throws IOException {
    String path = change.entry().getPath();
    FileEntry original = submitted.getVersion(path);
    List<FileEntry> versions = new ArrayList<>(List.of(change.entry()));
    if (!objections.containsKey(path)) {
      versions.add(original);
    }
    versions.addAll(published.listRunVersions(path));
    boolean isInBuildDirectory = change.getFile().startsWith(buildDirectory);
    boolean isDeclared = isDeclared(path);
    if (isDeclared || (original.hasDirectory() && change.entry().hasDirectory())) {
      // Ninja also writes a declared output again, and the directories above any output.
      versions.add(LocalChange.createDeletion(path));
    }
    boolean ignoresContent = change.entry().hasFile() && change.entry().getCreated();
    if (original.getDeleted() && (isDeclared || isInBuildDirectory || ignoresContent)) {
      // An output of an earlier build that was not uploaded, such as a generated key. In any other
      // case the task may have meant to append to it.
      versions.addAll(published.listEarlierVersions(path));
    }
    if (trustsFileDigests
        && !objections.containsKey(path)
        && (isDeclared || isInBuildDirectory || original.hasFile())) {
      for (Digest digest : digests.findDigest(change.getFile()).stream().toList()) {
        FileEntry.Builder file = FileEntry.newBuilder().setFile(digest);
        versions.addAll(List.of(file.build(), file.setExecutable(true).build()));
      }
    }
    return versions;
  }

  private List<LocalChange> stageSubmittedFiles() throws IOException {
    List<LocalChange> writes = acceptedChanges.listWrites();
    Map<String, Path> stagedFiles =
        submitted.downloadFiles(
            writes.stream()
                .filter(change -> change.entry().hasFile() && change.stagedFile().isEmpty())
                .map(LocalChange::entry)
                .toList(),
            stateDirectory.resolve("staging", "submitted"));
    return writes.stream()
        .map(
            change ->
                new LocalChange(
                    change.entry(),
                    change
                        .stagedFile()
                        .or(() -> Optional.ofNullable(stagedFiles.get(change.entry().getPath()))),
                    change.task()))
        .toList();
  }

  private void saveVersions() throws IOException {
    ConflictCheck check = new ConflictCheck(digests, acceptedChanges);
    List<FileEntry> versions = new ArrayList<>();
    for (LocalChange change : acceptedChanges.listChanges()) {
      // A directory that exists already may be the user's, which no later publication may delete.
      if (!change.entry().hasDirectory()
          || check.findStatus(change.getFile()).filter(FileStatus::isDirectory).isEmpty()) {
        versions.add(change.entry());
      }
    }
    published.saveVersions(versions, editedPaths);
  }

  private boolean isPrerequisite(LocalChange deletion) {
    String path = deletion.entry().getPath();
    return acceptedChanges.hasFileOrLinkAbove(path) || acceptedChanges.hasWriteBelow(path);
  }

  /** Checks each path again, since it may have been edited while the others were written. */
  private void applyChanges(List<LocalChange> changes, ChangeWriter writer) throws IOException {
    ConflictCheck check = new ConflictCheck(digests, new LocalChanges());
    for (LocalChange change : changes) {
      if ((!change.isDeletion() || hasEffect(change, check)) && admitChange(change, check)) {
        writer.writeChange(change);
      }
    }
  }

  private String resolvePath(FileEntry entry) {
    return buildDirectory.resolve(entry.getPath()).normalize().toString();
  }

  private static String formatPaths(Set<String> paths) {
    return paths.stream().limit(MAX_REPORTED_PATH_COUNT).toList().toString();
  }
}
