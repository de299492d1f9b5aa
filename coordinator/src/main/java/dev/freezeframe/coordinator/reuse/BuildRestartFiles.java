package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.Observations;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.applier.RestartManager;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.PathList;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SourceReplacement;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** In a Ninja build every task sees every source, and its observations say which it has read. */
final class BuildRestartFiles implements RestartFiles {
  /** Separates the words of a shell command, and the parts of options such as -Wl,a,b. */
  private static final Pattern WORD_SEPARATOR = Pattern.compile("[\\s\"'`;&|<>(),=]+");

  private final RunView run;
  private final BundleReader bundles;
  private final BuildWorkspace workspace;
  private final BuildView sources;

  BuildRestartFiles(RunView run, BundleReader bundles) {
    this.run = run;
    this.bundles = bundles;
    this.workspace = run.graph().getPlan().getSettings().getWorkspace();
    this.sources = new RunFiles(run, bundles).createSourceView();
  }

  @Override
  public String locateSource(String path) throws IOException {
    Optional<Path> existing = findSource(path);
    Path located =
        (existing.isPresent() ? existing : findNewFile(path))
            .orElseThrow(
                () ->
                    ApiException.createInvalidRequest(
                        "the build has no source file \"" + path + "\""));
    String unified = unifyPath(located.toString());

    if (workspace.hasReusedSources()) {
      checkNotReused(unified);
    }
    return unified;
  }

  @Override
  public List<Integer> findReaders(SourceReplacement replacement, AddedInputs added)
      throws IOException, InterruptedException {
    RunView replaced =
        new RunView(
            RestartManager.replaceSources(run.header(), replacement).build(),
            run.graph(),
            run.tasks(),
            run.history());
    RunFiles files = new RunFiles(replaced, bundles);
    Set<String> affectedPaths = listAffectedPaths(replacement.getSaved());
    // A regenerated manifest brings a plan with all edges.
    if (!run.graph().hasManifestInput(replacement.getSaved().getBundle().getEntriesList())) {
      checkOmittedEdges(files, affectedPaths);
    }
    Queue<Integer> readers = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAll(
        IntStream.range(0, run.tasks().size()).boxed().toList(),
        RevalidationService.MAX_CONCURRENT_TASKS,
        task -> {
          if (!hasValidResult(files, task, affectedPaths)
              || extendsGraphFrom(task, affectedPaths)) {
            readers.add(task);
          }
        });
    return readers.stream().sorted().toList();
  }

  /** Refuses a replacement that an edge without a task would have to read. */
  private void checkOmittedEdges(RunFiles files, Set<String> affectedPaths) throws IOException {
    BuildView replaced = files.createSourceView();
    for (Observation recorded : files.loadOmittedObservations()) {
      String path = recorded.getPath();
      if (affectedPaths.contains(path)
          && replaced.covers(path)
          && !Observations.observePath(replaced, path, recorded.getKind())
              .equals(Observations.observePath(sources, path, recorded.getKind()))) {
        throw ApiException.createInvalidRequest(
            "the replacement changes \"%s\", which one of the %d up-to-date edges that this run omits has read. Edit the file and build again, or submit the build with --all-edges"
                .formatted(path, workspace.getOmittedEdgeCount()));
      }
    }
  }

  /** The leader reads a dyndep file, so that file is not among the task's observations. */
  private boolean extendsGraphFrom(int task, Set<String> affectedPaths) {
    EdgePlan edge = run.graph().getTask(task).getEdge();
    return edge.hasDyndep()
        && affectedPaths.contains(
            Path.of(workspace.getBuildDirectory())
                .resolve(edge.getDyndep())
                .normalize()
                .toString());
  }

  @Override
  public String resolveOutput(int producer, String path) {
    return path;
  }

  @Override
  public boolean hasPrivateInputs() {
    return false;
  }

  /**
   * A replacement is newer than every file of the run, as an edit would be, and has the same time
   * on every worker. It arrives with the time of the client's clock, which has dated the sources.
   */
  @Override
  public List<FileEntry> stampReplacements(List<FileEntry> replacements) {
    Instant now = Instant.now();
    long maxTimeNanos =
        ChronoUnit.NANOS.between(Instant.EPOCH, now.plus(FileMetadata.MAX_CLOCK_SKEW));
    Stream<FileEntry> outputs =
        run.tasks().stream()
            .flatMap(
                task ->
                    TaskStates.getLatestAttempt(task)
                        .getResult()
                        .getSaved()
                        .getBundle()
                        .getEntriesList()
                        .stream());
    long newestTimeNanos =
        Stream.of(replacements.stream(), run.header().getSourceOverridesList().stream(), outputs)
            .flatMap(entries -> entries)
            .mapToLong(FileEntry::getModifiedTimeNs)
            .filter(timeNanos -> timeNanos <= maxTimeNanos)
            .reduce(ChronoUnit.NANOS.between(Instant.EPOCH, now), Math::max);
    return replacements.stream()
        .map(entry -> entry.toBuilder().setModifiedTimeNs(newestTimeNanos + 1).build())
        .toList();
  }

  /** An existing file in the build directory may be an undeclared output of the previous build. */
  @Override
  public void checkAddedInputs(int task, AddedInputs added, SavedBundle upload) {
    for (FileEntry source : added.getSourcesList()) {
      if (!source.getPath().startsWith("/")
          && upload.getBundle().getEntriesList().stream()
              .noneMatch(entry -> entry.getPath().equals(source.getPath()))) {
        throw ApiException.createInvalidRequest(
            "\"%s\" is in the build directory, but no finished task has written it. If it is generated, add a declared output of its task instead. Every task sees the sources without --input"
                .formatted(source.getPath()));
      }
    }
  }

  @Override
  public AddedInputs resolveSource(int task, String path, SavedBundle upload) throws IOException {

    String source =
        findSource(path)
            .map(found -> unifyPath(found.toString()))
            .or(
                () ->
                    upload.getBundle().getEntriesList().stream()
                        .map(FileEntry::getPath)
                        .filter(unifyPath(path)::equals)
                        .findFirst())
            .orElseThrow(() -> RestartFiles.createInputRefusal(path));
    return AddedInputs.newBuilder().addSources(FileEntry.newBuilder().setPath(source)).build();
  }

  /** Also finds the libraries that {@code -lNAME} selects from the directories of {@code -L}. */
  @Override
  public AddedInputs findNamedOutputs(int task, String command) {
    List<String> words =
        WORD_SEPARATOR.splitAsStream(command).filter(word -> !word.isEmpty()).toList();
    List<String> paths = new ArrayList<>(words);
    for (String directory : listOptionValues(words, "-L")) {
      for (String library : listOptionValues(words, "-l")) {
        paths.add(directory + "/lib" + library + ".so");
        paths.add(directory + "/lib" + library + ".a");
      }
    }
    BitSet downstream = run.graph().findDownstreamTasks(task);
    AddedInputs.Builder added = AddedInputs.newBuilder();
    for (String path : paths.stream().map(this::unifyPath).distinct().toList()) {
      run.graph().findProducer(path).stream()
          .filter(producer -> !downstream.get(producer))
          .filter(producer -> !run.graph().getTask(producer).getEdge().getPhony())
          .forEach(producer -> added.mergeFrom(RestartFiles.createArtifactInput(producer, path)));
    }
    return added.build();
  }

  private static List<String> listOptionValues(List<String> words, String option) {
    return IntStream.range(0, words.size())
        .filter(index -> words.get(index).startsWith(option))
        .mapToObj(
            index ->
                words.get(index).equals(option) && index + 1 < words.size()
                    ? words.get(index + 1)
                    : words.get(index).substring(option.length()))
        .toList();
  }

  /** Returns the replaced files and their directories, whose listings may gain a name. */
  private Set<String> listAffectedPaths(SavedBundle replacements) {
    Set<String> paths = new HashSet<>();
    for (FileEntry entry : replacements.getBundle().getEntriesList()) {
      Path file = Path.of(workspace.getBuildDirectory()).resolve(entry.getPath()).normalize();
      Stream.iterate(file, Objects::nonNull, Path::getParent)
          .forEach(path -> paths.add(path.toString()));
    }
    return paths;
  }

  private static boolean hasValidResult(RunFiles files, int task, Set<String> affectedPaths) {
    TaskState state = files.getRun().tasks().get(task);
    AttemptResult result = state.getCurrent().getResult();
    try {
      if (state.getPhase() != TaskState.Phase.SUCCEEDED || !result.hasObservations()) {
        return false;
      }
      List<Observation> affected =
          files.loadObservations(result).stream()
              .filter(observation -> affectedPaths.contains(observation.getPath()))
              .toList();
      return affected.isEmpty()
          || Observations.findDifference(affected, files.createView(task)).isEmpty();
    } catch (IOException _) {
      // Observations that cannot be read prove nothing.
      return false;
    }
  }

  /** The path may be relative to the build directory or to a source directory. */
  private Optional<Path> findSource(String path) throws IOException {
    List<String> directories = new ArrayList<>(List.of(workspace.getBuildDirectory()));
    workspace.getRootsList().forEach(root -> directories.add(root.getPath()));
    for (String directory : directories) {
      Optional<SavedEntry> file = sources.findFile(Path.of(directory).resolve(path));
      if (file.isPresent()) {
        return Optional.of(Path.of(file.get().path()));
      }
    }
    return Optional.empty();
  }

  /** Only an absolute path says in which directory a new file belongs. */
  private Optional<Path> findNewFile(String path) throws IOException {
    if (!path.startsWith("/")) {
      return Optional.empty();
    }
    Path file = sources.resolveLinks(Path.of(path));
    boolean isNew =
        sources.findEntry(file.toString()).isEmpty()
            && sources
                .findEntry(file.resolve("..").normalize().toString())
                .filter(FileEntry::hasDirectory)
                .isPresent();
    return isNew ? Optional.of(file) : Optional.empty();
  }

  /** A run of the first release has no tasks for the edges that were up to date. */
  private void checkNotReused(String path) throws IOException {
    ByteString content =
        bundles
            .openBundle(run.header().getSourceBundles(0))
            .readContent(workspace.getReusedSources());
    if (!PathList.parseFrom(content).getPathsList().isEmpty()) {
      throw ApiException.createInvalidRequest(
          "cannot replace \"%s\": this run does not know what its reused outputs were made from. Edit the file and build again, or submit the build with --rebuild"
              .formatted(path));
    }
  }

  /** Finds declared outputs, and the undeclared ones of tasks that have succeeded. */
  @Override
  public OptionalInt findProducer(String path) {
    OptionalInt declared = run.graph().findProducer(path);
    return declared.isPresent()
        ? declared
        : IntStream.range(0, run.tasks().size())
            .filter(task -> run.tasks().get(task).getPhase() == TaskState.Phase.SUCCEEDED)
            .filter(
                task ->
                    RunFiles.listChanges(run, task).anyMatch(change -> change.path().equals(path)))
            .findFirst();
  }

  @Override
  public String unifyPath(String path) {
    return NinjaPaths.unifyPath(workspace.getBuildDirectory(), path);
  }
}
