package dev.freezeframe.worker.observation;

import static dev.freezeframe.protocol.Observation.Kind.ENTRY;
import static dev.freezeframe.protocol.Observation.Kind.LISTING;
import static dev.freezeframe.protocol.Observation.Kind.TIMESTAMP;

import dev.freezeframe.action.Observations;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.observation.AccessResolver.Resolution;
import dev.freezeframe.worker.observation.FileAccess.Lookup;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** Turns the accesses of a task that has ended into observations of the files it started with. */
final class ObservationCollector {

  /**
   * What the accesses say about a question.
   *
   * @param hasChanged the host's present answer may not be the one that the task got
   * @param dependsOnAnswer the task has read content. Otherwise the question may be only the
   *     preparation of a write, and a write to a host file is no part of the result.
   */
  private record Evidence(boolean hasChanged, boolean dependsOnAnswer) {
    static final Evidence CERTAIN = new Evidence(false, true);

    Evidence mergeWith(Evidence other) {
      return new Evidence(hasChanged || other.hasChanged, dependsOnAnswer || other.dependsOnAnswer);
    }
  }

  private final InitialFiles files;
  private final HostChanges hostChanges;
  private final ReplacedFiles replacedFiles;
  private final HiddenReads hiddenReads;
  private final Map<Observation.Kind, Map<String, Evidence>> questions =
      new EnumMap<>(Observation.Kind.class);

  private final Set<String> executedPaths = new HashSet<>();
  private final Set<String> crossedDirectories = new HashSet<>();

  ObservationCollector(InitialFiles files, Instant startTime) {
    this.files = files;
    this.hostChanges = new HostChanges(files.getHost(), startTime);
    this.replacedFiles = new ReplacedFiles(files);
    this.hiddenReads = new HiddenReads(files);
  }

  /** Returns one of the {@link HiddenReads} among the accesses that have been collected. */
  Optional<String> findHiddenRead() {
    return hiddenReads.findPath();
  }

  /** Returns the {@link ReplacedFiles} that {@link #collectObservations} has found. */
  Set<String> getReplacedPaths() {
    return replacedFiles.getPaths();
  }

  /** Returns the directories that a lookup has left by "..", or has entered by another name. */
  Set<String> getCrossedDirectories() {
    return crossedDirectories;
  }

  /** Returns the resolved paths of the programs that the task has executed. */
  Set<String> getExecutedPaths() {
    return executedPaths;
  }

  /** Returns the observations sorted by path, so that equal reads give equal bytes. */
  List<Observation> collectObservations(SequencedMap<FileAccess, Lookup> accesses)
      throws IOException {
    CreatedPaths created = CreatedPaths.collectPaths(accesses.keySet(), files);
    includeDeclaredInputs(new AccessResolver(files, created));
    var resolver = new AccessResolver(files, created);
    for (Map.Entry<FileAccess, Lookup> entry : accesses.entrySet()) {
      FileAccess access = entry.getKey();
      var resolution = resolver.resolvePath(access.path(), access.followsLink());
      addAccess(access, entry.getValue(), resolution);
      if (access.operation() == FileAccess.Operation.EXECUTE) {
        executedPaths.addAll(resolution.getPaths());
      }
    }
    crossedDirectories.addAll(resolver.getTraversedPaths());
    crossedDirectories.addAll(resolver.getIndirectPaths());
    for (String input : files.getScope().declaredInputs()) {
      for (String path : resolver.resolvePath(input, /* followsLink= */ true).getPaths()) {
        addTree(path);
      }
    }
    return answerQuestions(resolver);
  }

  /** Like {@link #collectObservations}, but omits the accesses that cannot be resolved. */
  List<Observation> collectPartialObservations(SequencedMap<FileAccess, Lookup> accesses)
      throws IOException {
    CreatedPaths created;
    try {
      created = CreatedPaths.collectPaths(accesses.keySet(), files);
    } catch (UnobservableException _) {
      created = CreatedPaths.collectPaths(List.of(), files);
    }
    var resolver = new AccessResolver(files, created);
    for (Map.Entry<FileAccess, Lookup> entry : accesses.entrySet()) {
      FileAccess access = entry.getKey();
      try {
        addAccess(
            access, entry.getValue(), resolver.resolvePath(access.path(), access.followsLink()));
      } catch (UnobservableException _) {
        // The other accesses do not depend on this one.
      }
    }
    return answerQuestions(resolver);
  }

  private List<Observation> answerQuestions(AccessResolver resolver) throws IOException {
    for (String path : resolver.getTraversedPaths()) {
      addTraversal(path);
    }
    List<Observation> observations = new ArrayList<>();
    for (Map.Entry<Observation.Kind, Map<String, Evidence>> group : questions.entrySet()) {
      for (Map.Entry<String, Evidence> entry : group.getValue().entrySet()) {
        answerQuestion(entry.getKey(), group.getKey(), entry.getValue(), observations);
      }
    }
    Stream.concat(
            hostChanges.findLastingWrite().stream(), replacedFiles.listUpdatedFiles().stream())
        .forEach(
            path ->
                observations.add(
                    Observation.newBuilder()
                        .setPath(path)
                        .setKind(Observation.Kind.WRITE)
                        .build()));
    observations.sort(ObservationCollector::compareQuestions);
    return observations;
  }

  /** No omission applies to a declared input, or to a link on the way to it. */
  private void includeDeclaredInputs(AccessResolver resolver) throws IOException {
    for (String input : files.getScope().declaredInputs()) {
      for (String path : resolver.resolvePath(input, /* followsLink= */ true).getPaths()) {
        if (!files.isHostPath(path) || !HostPaths.isKernelFile(path)) {
          files.includeTree(path);
        } else if (!path.equals("/dev/null")) {
          throw new UnobservableException("its declared input " + path + " has no stable content");
        }
      }
    }
    for (String path : resolver.getTraversedPaths()) {
      if (files.findLinkTarget(path).isPresent() && !HostPaths.isKernelFile(path)) {
        files.includeTree(path);
      }
    }
  }

  private static int compareQuestions(Observation first, Observation second) {
    int order = first.getPath().compareTo(second.getPath());
    return order != 0 ? order : first.getKind().compareTo(second.getKind());
  }

  private void addAccess(FileAccess access, Lookup lookup, Resolution resolution)
      throws IOException {
    boolean foundFile = lookup.version().isPresent() || lookup.isSkipped();
    if (resolution.getPaths().isEmpty() && lookup.version().isPresent()) {
      throw new UnobservableException("a directory of " + access.path() + " has disappeared");
    }
    for (String path : resolution.getPaths()) {
      replacedFiles.addAccess(access.operation(), path);
      hiddenReads.addAccess(access.operation(), path);
      switch (access.operation()) {
        case START_EMPTY, START_EMPTY_AFTER_TEST -> {}
        case INSPECT -> addRead(path, ENTRY, lookup, resolution, /* readsContent= */ false);
        case READ, EXECUTE -> addRead(path, ENTRY, lookup, resolution, foundFile);
        case LIST -> addRead(path, LISTING, lookup, resolution, /* readsContent= */ false);
        case READ_TREE -> {
          addRead(path, ENTRY, lookup, resolution, foundFile);
          if (!files.isHostPath(path)) {
            addTree(path);
          }
        }
        case DELETE -> {
          addRead(path, ENTRY, lookup, resolution, /* readsContent= */ false);
          hostChanges.addDeletion(path);
        }
        case MODIFY, CREATE_DIRECTORY, CREATE_LINK ->
            addWrite(path, lookup, /* replacesContent= */ false);
        case OVERWRITE, MOVE -> addWrite(path, lookup, /* replacesContent= */ true);
      }
    }
  }

  private void addRead(
      String path,
      Observation.Kind kind,
      Lookup lookup,
      Resolution resolution,
      boolean readsContent)
      throws IOException {
    if (!needsAnswer(path)) {
      return;
    }
    if (!files.isHostPath(path)) {
      addQuestion(path, kind, Evidence.CERTAIN);
      return;
    }
    boolean isUnchanged =
        resolution.dependsOnChanges()
            ? hostChanges.isUnchangedSinceStart(path, kind)
            : !lookup.isSkipped() && hostChanges.matchesLookup(path, kind, lookup);
    addQuestion(path, kind, new Evidence(!isUnchanged, readsContent));
  }

  /** What a write keeps of a file becomes part of an output, unless the file is the host's. */
  private void addWrite(String path, Lookup lookup, boolean replacesContent) throws IOException {
    if (!files.isHostPath(path)) {
      if (needsAnswer(path) && !replacesContent) {
        addQuestion(path, ENTRY, Evidence.CERTAIN);
      }
      // A path is absent with or without its parent, which its creation needs.
      if (needsAnswer(path)
          && (replacesContent || files.selectView(path).findEntry(path).isEmpty())) {
        addQuestion(AccessResolver.getParent(path), ENTRY, Evidence.CERTAIN);
      }
    } else if (!files.isOmitted(path)) {
      hostChanges.addWrite(path, lookup, replacesContent);
    }
  }

  private void addTree(String root) throws IOException {
    if (!needsAnswer(root)) {
      return;
    }
    for (String path : files.listTree(root)) {
      if (needsAnswer(path)) {
        addQuestion(path, files.isDirectory(path) ? LISTING : ENTRY, Evidence.CERTAIN);
      }
    }
  }

  private void addTraversal(String path) throws IOException {
    if (needsAnswer(path)) {
      boolean hasChanged =
          files.isHostPath(path)
              && files.findLinkTarget(path).isPresent()
              && !hostChanges.isUnchangedSinceStart(path, ENTRY);
      addQuestion(path, ENTRY, new Evidence(hasChanged, /* dependsOnAnswer= */ true));
    }
  }

  private boolean needsAnswer(String path) throws IOException {
    return !files.isOmitted(path)
        && !(files.isHostPath(path) && hostChanges.isOwnPath(path))
        && !files.isBelowLink(path);
  }

  private void addQuestion(String path, Observation.Kind kind, Evidence evidence)
      throws IOException {
    if (kind != ENTRY || !files.isPreparedDirectory(path)) {
      questions
          .computeIfAbsent(kind, _ -> new HashMap<>())
          .merge(path, evidence, Evidence::mergeWith);
    }
  }

  private void answerQuestion(
      String path, Observation.Kind kind, Evidence evidence, List<Observation> answers)
      throws IOException {

    if (!evidence.dependsOnAnswer() && hostChanges.isWritten(path, kind)) {
      return;
    }
    if (evidence.hasChanged()) {
      answers.add(Observation.newBuilder().setPath(path).setKind(kind).build());
      return;
    }
    Observation answer = Observations.observePath(files.selectView(path), path, kind);
    answers.add(answer);
    boolean isFile =
        answer.getType() == Observation.Type.FILE
            || answer.getType() == Observation.Type.EXECUTABLE;
    if (isFile && files.getScope().observesTimestamps() && evidence.dependsOnAnswer()) {
      answers.add(Observations.observePath(files.selectView(path), path, TIMESTAMP));
    }
  }
}
