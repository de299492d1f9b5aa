package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.PublishedVersions;
import dev.freezeframe.ninja.state.RestrictedOutputs;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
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
  private final List<Path> logFiles;
  private final SubmittedFiles submitted;
  private final PublishedVersions published;
  private final FileDigests digests;
  private final Predicate<String> isDeclaredOutput;

  private final Map<Integer, StagedResult> resultsByTask = new HashMap<>();
  private final LocalChanges acceptedChanges = new LocalChanges();
  private final Set<String> conflicts = new TreeSet<>();

  private final Set<String> unorderedPaths = new TreeSet<>();

  private final Set<String> undonePaths = new TreeSet<>();
  private final DirectoryModes directoryModes =
      new DirectoryModes(task -> findAncestors(requireNonNull(resultsByTask.get(task)).result()));
  private boolean trustsFileDigests;

  /**
   * @param logFiles as in {@link NinjaState#listLogFiles}
   * @param isDeclaredOutput takes a path as a plan writes it
   */
  public OutputPublisher(
      BuildWorkspace workspace,
      Path stateDirectory,
      List<Path> logFiles,
      PublishedVersions published,
      SubmittedFiles submitted,
      FileDigests digests,
      Predicate<String> isDeclaredOutput) {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.roots = workspace.getRootsList().stream().map(root -> Path.of(root.getPath())).toList();
    this.stateDirectory = stateDirectory;
    this.logFiles = logFiles;
    this.submitted = submitted;
    this.published = published;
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

  /**
   * Writes nothing. Call it once, with each of {@code results} after its dependencies.
   *
   * @param isPartial the results lack outputs, so nothing of an earlier publication is undone
   */
  void selectChanges(List<StagedResult> results, List<FileEntry> sourceOverrides, boolean isPartial)
      throws IOException {
    Set<String> overriddenPaths =
        sourceOverrides.stream().map(this::resolvePath).collect(Collectors.toSet());
    LocalChanges changes = collectChanges(results);
    // Only attempts that have been superseded since an earlier publication have changed these.
    for (String path : published.listRunPaths()) {
      if (!isPartial
          && changes.findChange(path).isEmpty()
          && !overriddenPaths.contains(path)
          && !logFiles.contains(Path.of(path))) {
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
  void writeChanges(long submissionTimeMs) throws IOException {
    List<LocalChange> writes = clampTimes(stageSubmittedFiles(), submissionTimeMs);
    try (RestrictedOutputs restricted = new RestrictedOutputs(stateDirectory)) {
      restricted.recordChanges(writes.stream().map(LocalChange::entry).toList());
      saveVersions();
      writeAccessibleFiles(writes, restricted);
    }
  }

  private List<LocalChange> clampTimes(List<LocalChange> writes, long submissionTimeMs)
      throws IOException {
    // An output is compared only with files that its task has looked at.
    List<Integer> writers =
        writes.stream()
            .map(LocalChange::task)
            .filter(resultsByTask::containsKey)
            .distinct()
            .toList();
    OutputTimes times =
        new OutputTimes(writes, findFirstEditTime(submissionTimeMs, selectReadPaths(writers)));
    List<LocalChange> clamped = new ArrayList<>();
    for (LocalChange write : writes) {
      LocalChange change = write;
      // A revised log makes its edge run again, so an edit of an unrelated file must not count.
      if (write.entry().hasFile()
          && write.getFile().endsWith(logFiles.getFirst().getFileName())
          && resultsByTask.containsKey(write.task())
          && findFirstEditTime(submissionTimeMs, selectReadPaths(List.of(write.task())))
              .isPresent()) {
        change = times.clampLoggedTimes(write);
        acceptedChanges.addChange(change);
      }
      clamped.add(times.clampModifiedTime(change));
    }
    return clamped;
  }

  private Predicate<String> selectReadPaths(List<Integer> tasks) {
    Set<String> paths = new HashSet<>();
    for (int task : tasks) {
      Optional<List<Observation>> reads = requireNonNull(resultsByTask.get(task)).observations();
      if (reads.isEmpty()) {
        return _ -> true;
      }
      reads.get().forEach(read -> paths.add(read.getPath()));
    }
    return paths::contains;
  }

  private OptionalLong findFirstEditTime(long submissionTimeMs, Predicate<String> isSelected) {
    return digests.findFirstEditTime(
        TimeUnit.MILLISECONDS.toNanos(submissionTimeMs),
        isSelected.and(
            path ->
                acceptedChanges.findChange(path).isEmpty()
                    && !logFiles.contains(Path.of(path))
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

  public void reportWithheldFiles(Consumer<String> printLine) {
    if (!unorderedPaths.isEmpty()) {
      printLine.accept(
          "These files lack the changes of a failed task, because an independent task has written them too: "
              + formatPaths(unorderedPaths));
    }
  }

  /** Throws if an output was left out to preserve a local file. */
  public void checkConflicts() throws IOException {
    if (hasConflicts()) {
      throw new IOException(
          "the build changed files that were also changed on this machine meanwhile, or were not uploaded, and the local versions were kept: %s. Their edges run again in the next build"
              .formatted(formatPaths(conflicts)));
    }
  }

  /** Returns the paths that lack the version which a selected result has written. */
  Set<String> listConflicts() {
    return conflicts;
  }

  /** Returns whether this machine has {@code files}, whose paths are absolute. */
  boolean hasLocalVersions(List<FileEntry> files) throws IOException {
    ConflictCheck check = new ConflictCheck(digests, new LocalChanges());
    try {
      for (FileEntry file : files) {
        if (!check.isReplaceable(LocalChange.fromEntry(file), List.of(file))) {
          return false;
        }
      }
      return true;
    } catch (AccessDeniedException _) {
      // Only the selection of the changes grants access to a restricted output.
      return false;
    }
  }

  /** Returns the paths that lose the change of an earlier publication of the run. */
  Set<String> getUndonePaths() {
    return undonePaths;
  }

  private LocalChanges collectChanges(List<StagedResult> results) throws IOException {
    LocalChanges changes = new LocalChanges();
    results.forEach(staged -> resultsByTask.put(staged.result().getTask(), staged));
    // No result depends on a failed one.
    for (StagedResult staged :
        results.stream()
            .sorted(Comparator.comparing(staged -> staged.result().getFailed()))
            .toList()) {
      EdgeResult result = staged.result();
      BitSet ancestors = result.getFailed() ? findAncestors(result) : new BitSet();
      for (int index = 0; index < result.getOutputsCount(); index++) {
        FileEntry output = result.getOutputs(index);
        String path = resolvePath(output);
        if (output.equals(StagedResult.OMITTED_OUTPUT)
            || StagedResult.isDiscardedDepfile(output, result.getEdge())) {
          continue;
        }
        if (roots.stream().noneMatch(Path.of(path)::startsWith)) {
          throw new InvalidTreeException(
              "output " + path + " is outside the source and build directories");
        }
        if (result.getFailed()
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
            selectDirectoryMode(entry, changes.findChange(path), staged);
            if (output.hasMode()) {
              directoryModes.addReport(path, result.getTask(), output.getMode());
            }
          }
          changes.addChange(
              new LocalChange(
                  entry.build(), Optional.of(staged.getOutputFile(index)), result.getTask()));
        }
      }
    }
    return changes;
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

  /** The staging directory has the mode that this machine gives a new directory. */
  private void selectDirectoryMode(
      FileEntry.Builder entry, Optional<LocalChange> previous, StagedResult staged)
      throws IOException {
    String path = entry.getPath();
    if (submitted.getVersion(path).getDeleted()
        && published.listRunVersions(path).isEmpty()
        && Files.isDirectory(Path.of(path), NOFOLLOW_LINKS)) {
      // No task has seen this directory.
      entry.clearMode();
    } else if (!entry.hasMode() && previous.isPresent()) {
      if (!previous.get().entry().hasDirectory()) {
        entry.setMode(
            FileMetadata.readMode(staged.stagingDirectory()) & FileMetadata.PERMISSION_BITS);
      } else if (previous.get().entry().hasMode()) {
        entry.setMode(previous.get().entry().getMode());
      }
    } else if (previous.isPresent() && !entry.getCreated()) {
      FileEntry earlier = previous.get().entry();
      if (earlier.hasDirectory()
          && earlier.hasMode()
          && earlier.getMode() != entry.getMode()
          && directoryModes.hasInheritedMode(
              path, staged.result().getTask(), entry.getMode(), submitted.getVersion(path))) {
        entry.setMode(earlier.getMode());
      }
    }
  }

  /** A path that one task has created and another has deleted is unchanged. */
  private boolean hasEffect(LocalChange deletion, ConflictCheck check) throws IOException {
    String path = deletion.entry().getPath();
    return check.findStatus(deletion.getFile()).isPresent()
        && !(submitted.getVersion(path).getDeleted() && published.listRunVersions(path).isEmpty());
  }

  private boolean admitChange(LocalChange change, ConflictCheck check) throws IOException {
    // A publication revises the logs, which therefore differ from every recorded version.
    boolean isReplaceable =
        (change.entry().hasFile() && logFiles.contains(change.getFile()))
            || check.isReplaceable(change, listReplaceableVersions(change));
    if (!isReplaceable) {
      conflicts.add(change.entry().getPath());
    }
    return isReplaceable;
  }

  private List<FileEntry> listReplaceableVersions(LocalChange change) throws IOException {
    String path = change.entry().getPath();
    FileEntry original = submitted.getVersion(path);
    List<FileEntry> versions = new ArrayList<>(List.of(change.entry(), original));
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
    if (trustsFileDigests && (isDeclared || isInBuildDirectory || original.hasFile())) {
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
    published.saveVersions(versions);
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
