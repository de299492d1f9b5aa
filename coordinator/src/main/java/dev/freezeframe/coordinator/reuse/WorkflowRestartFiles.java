package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SourceReplacement;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.WorkflowPaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** In a workflow, the declared inputs say exactly which tasks read a file. */
final class WorkflowRestartFiles implements RestartFiles {
  private final RunView run;
  private final BundleReader bundles;

  /** The present version of every source of every task, and of every replaced file. */
  private final NavigableMap<String, SavedEntry> sourcesByPath = new TreeMap<>();

  WorkflowRestartFiles(RunView run, BundleReader bundles) {
    this.run = run;
    this.bundles = bundles;
    TaskPlan.Builder union = TaskPlan.newBuilder();
    for (TaskPlan plan : run.graph().getPlan().getTasksList()) {
      union
          .addAllSources(plan.getSourcesList())
          .putAllSourceBundleIds(plan.getSourceBundleIdsMap());
    }
    PrivateInputs.listSources(run, union.build())
        .forEach(source -> sourcesByPath.put(source.path(), source));
  }

  @Override
  public String locateSource(String path) throws IOException {
    // The task of such a source is no reader of the path, so it would keep the old file.
    Optional<SavedEntry> inner = listSourcesBelow(path).findFirst();
    if (inner.isPresent()) {
      throw ApiException.createInvalidRequest(
          "\"%s\" is a directory; replace a file in it, such as \"%s\""
              .formatted(path, inner.get().path()));
    }
    checkParents(path);
    if (findSource(path).filter(source -> !source.entry().hasFile()).isPresent()) {
      throw ApiException.createInvalidRequest(
          "\"%s\" is a directory or a symbolic link; name the regular file to replace"
              .formatted(path));
    }
    return path;
  }

  /** Writing {@code path} would replace a parent that is a file or a link with a directory. */
  private void checkParents(String path) throws IOException {
    for (int end = path.indexOf('/'); end > 0; end = path.indexOf('/', end + 1)) {
      String parent = path.substring(0, end);
      if (findSource(parent).filter(source -> !source.entry().hasDirectory()).isPresent()) {
        throw ApiException.createInvalidRequest(
            "\"%s\" is below \"%s\", which is a file or a symbolic link; name its real path"
                .formatted(path, parent));
      }
    }
  }

  @Override
  public List<FileEntry> stampReplacements(List<FileEntry> replacements) {
    return replacements.stream()
        .map(entry -> entry.toBuilder().clearModifiedTimeNs().build())
        .toList();
  }

  @Override
  public List<Integer> findReaders(SourceReplacement replacement, AddedInputs added) {
    Set<Integer> readers = new LinkedHashSet<>();
    for (FileEntry source : replacement.getSaved().getBundle().getEntriesList()) {
      if (replacement.getInputPathsList().contains(source.getPath())) {
        continue;
      }
      List<Integer> sourceReaders =
          IntStream.range(0, run.tasks().size())
              .filter(
                  task -> PrivateInputs.readsSource(run.graph().getTask(task), source.getPath()))
              .boxed()
              .toList();
      if (sourceReaders.isEmpty()
          && added.getSourcesList().stream()
              .noneMatch(input -> FileTrees.isWithin(source.getPath(), input.getPath()))) {
        throw ApiException.createInvalidRequest(
            "no task of the run has the source \"" + source.getPath() + "\"");
      }
      readers.addAll(sourceReaders);
    }
    return List.copyOf(readers);
  }

  @Override
  public boolean hasPrivateInputs() {
    return true;
  }

  @Override
  public AddedInputs resolveSource(int task, String givenPath, SavedBundle upload)
      throws IOException {
    String path = unifyPath(givenPath);
    if (path.equals(".")) {
      throw ApiException.createInvalidRequest(
          "an added input must name a file or directory inside the workflow's directory");
    }
    checkParents(path);
    SavedEntry source =
        findSource(path)
            .or(
                () ->
                    upload.getBundle().getEntriesList().stream()
                        .filter(entry -> entry.getPath().equals(path))
                        .findFirst()
                        .map(entry -> SavedEntry.of(entry, upload)))
            .orElseThrow(() -> RestartFiles.createInputRefusal(path));
    // The versions that the run has of files in a directory take precedence over uploaded ones.
    List<SavedEntry> sources = new ArrayList<>(List.of(source));
    listSourcesBelow(path).forEach(sources::add);
    if (findSource(path).isEmpty()) {
      // A directory of the run replaces the uploaded one, which may have further files.
      TreeView uploaded = new TreeView(List.of(source.entry()), bundles.openBundle(upload));
      NavigableMap<String, SavedEntry> newFiles = new TreeMap<>();
      for (SavedEntry inner : listSourcesBelow(path).toList()) {
        collectNewFiles(inner, uploaded, upload, newFiles);
      }
      sources.addAll(newFiles.values());
    }
    Set<String> ownPaths =
        run.graph().getTask(task).getSourcesList().stream()
            .map(FileEntry::getPath)
            .collect(Collectors.toSet());
    AddedInputs.Builder added = AddedInputs.newBuilder();
    for (SavedEntry saved : sources) {
      if (!ownPaths.contains(saved.path())) {
        added.addSources(saved.entry());
        String bundleId = saved.saved().getBundle().getId();
        if (saved.saved().equals(upload)
            || run.header().getSourceBundlesList().indexOf(saved.saved()) != 0) {
          added.putSourceBundleIds(saved.path(), bundleId);
        }
      }
    }
    return added.build();
  }

  /** Adds the entries that {@code uploaded} has below {@code source}, and that the run lacks. */
  private void collectNewFiles(
      SavedEntry source, TreeView uploaded, SavedBundle upload, Map<String, SavedEntry> newFiles)
      throws IOException {
    if (!source.entry().hasDirectory()
        || uploaded.findEntry(source.path()).filter(FileEntry::hasDirectory).isEmpty()) {
      return;
    }
    for (FileEntry child : uploaded.listEntries(source.path())) {
      String path = source.path() + "/" + child.getPath();
      Optional<SavedEntry> known = findSource(path);
      if (known.isPresent()) {
        collectNewFiles(known.get(), uploaded, upload, newFiles);
      } else {
        newFiles.put(path, SavedEntry.of(uploaded.findEntry(path).orElseThrow(), upload));
      }
    }
  }

  /** Refuses, as a submission does, a directory with a local copy of an unlisted output. */
  @Override
  public void checkAddedInputs(int task, AddedInputs added, SavedBundle upload) throws IOException {
    Set<String> artifactPaths =
        Stream.concat(
                run.graph().getTask(task).getArtifactInputsList().stream(),
                added.getArtifactInputsList().stream())
            .map(ArtifactInput::getPath)
            .collect(Collectors.toSet());
    for (FileEntry directory :
        added.getSourcesList().stream().filter(FileEntry::hasDirectory).toList()) {
      SavedBundle saved = findSource(directory.getPath()).map(SavedEntry::saved).orElse(upload);
      TreeView tree = new TreeView(List.of(directory), bundles.openBundle(saved));
      for (int producer = 0; producer < run.graph().getTaskCount(); producer++) {
        for (String output : run.graph().getTask(producer).getOutputsList()) {
          if (producer != task
              && !artifactPaths.contains(output)
              && tree.findEntry(output).isPresent()) {
            throw ApiException.createInvalidRequest(
                "input directory \"%s\" contains an old copy of output \"%s\" of task \"%s\"; add that output as an input too"
                    .formatted(directory.getPath(), output, run.graph().getTaskName(producer)));
          }
        }
      }
    }
  }

  /** A workflow's commands often name scratch files, which must not turn into inputs. */
  @Override
  public AddedInputs findNamedOutputs(int task, String command) {
    return AddedInputs.getDefaultInstance();
  }

  /** Returns the entry at exactly {@code path} in the innermost source that encloses it. */
  private Optional<SavedEntry> findSource(String path) throws IOException {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      SavedEntry enclosing = sourcesByPath.get(path.substring(0, end));
      if (enclosing != null) {
        return new TreeView(List.of(enclosing.entry()), bundles.openBundle(enclosing.saved()))
            .findEntry(path)
            .filter(entry -> entry.getPath().equals(path))
            .map(entry -> SavedEntry.of(entry, enclosing.saved()));
      }
    }
    return Optional.empty();
  }

  private Stream<SavedEntry> listSourcesBelow(String path) {
    return sourcesByPath.tailMap(path + "/").values().stream()
        .takeWhile(source -> source.path().startsWith(path + "/"));
  }

  @Override
  public OptionalInt findProducer(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      OptionalInt producer = run.graph().findProducer(path.substring(0, end));
      if (producer.isPresent()) {
        return producer;
      }
    }
    return OptionalInt.empty();
  }

  /**
   * An input cannot be removed again, so a path in an output directory must be known to exist. If
   * the producer has no result yet, the task gets the whole directory.
   */
  @Override
  public String resolveOutput(int producer, String path) throws IOException {
    Optional<SavedEntry> output =
        new ArtifactIndex(run)
            .findArtifact(ArtifactInput.newBuilder().setProducer(producer).setPath(path).build());
    if (output.isEmpty()) {
      return WorkflowPaths.findEnclosing(
              path, Set.copyOf(run.graph().getTask(producer).getOutputsList()))
          .orElseThrow();
    }
    if (new TreeView(List.of(output.get().entry()), bundles.openBundle(output.get().saved()))
        .findEntry(path)
        .isEmpty()) {
      throw ApiException.createInvalidRequest(
          "output \"%s\" of task \"%s\" does not contain \"%s\""
              .formatted(output.get().entry().getPath(), run.graph().getTaskName(producer), path));
    }
    return path;
  }

  @Override
  public String unifyPath(String path) {
    try {
      return WorkflowPaths.normalizePath(path);
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    }
  }
}
